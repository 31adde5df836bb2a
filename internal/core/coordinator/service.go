package coordinator

import (
	"math"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/latency"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/work"
	"github.com/cuvane/cuvane/internal/crypto/dkls"
)

// maxQueuedOpenings is the number of queued payments from which no further opening starts.
const maxQueuedOpenings = 1 << 16

// ServiceConfig holds all that a Service uses.
type ServiceConfig struct {
	Self cluster.NodeID
	// MinDirectRoundTrip is that of shard.Tuning.
	MinDirectRoundTrip time.Duration
	Peers              *peers.Table
	Network            peers.Network
	Pool               *Pool
	Bans               *peers.Bans
	Alarms             *alarm.List
	// FindAwaitedSigners returns the operators for which this node's signer waits in an interactive round, if known.
	FindAwaitedSigners func(cluster.Shard, *peerproto.SignRequest) cluster.OperatorSet
	// GetStock returns the IDs of the ECDSA nonces that signers store for this node, or nil.
	GetStock func() *dkls.Stock
	// Notify is called when a queue stops being empty.
	Notify func()
}

// Service is what the coordinators of one node's shards share. It is safe for concurrent use.
type Service struct {
	StageLatencies [StageCount]latency.Histogram
	// Openings holds the seals that have enough mask shares to be opened and verified.
	Openings *work.FairQueue[*opening]
	// DiskReads holds the submissions whose prechecks need the disk.
	DiskReads *work.Queue[diskRead]
	// Answers has no bound of its own, because the intake bounds the unanswered submissions.
	Answers *work.Queue[answer]
	// Counters count payments since the node started.
	// Of the members of DirectRounds, DirectSeals have needed a Seal of the leader's sum, and DirectCloses a Close.
	Counters struct{ Rounds, Hedges, Abstentions, Signatures, DirectRounds, DirectSeals, DirectCloses atomic.Uint64 }

	config       ServiceConfig
	protocols    [scheme.Count]protocol
	hedgeBudgets [scheme.Count]hedgeBudget
	suspects     suspectTracker
	// chunkDelayEnd is the monotonic time until which GetChunkDelay is positive.
	chunkDelayEnd atomic.Int64
	slowLog       slowLog
	unmaskMeter   unmaskMeter
}

// NewService returns a node's Service.
func NewService(config ServiceConfig) *Service {
	service := &Service{config: config, protocols: [...]protocol{scheme.FROST: frostScheme{config.Pool}, scheme.ECDSA: ecdsaScheme{config.GetStock}}}
	service.Openings = work.NewBlockQueue(math.MaxInt, config.Notify, func(job *opening) int { return len(job.members) }, service.openSeals)
	service.DiskReads = work.NewQueue(maxQueuedDiskReads, config.Notify, runDiskReads)
	service.Answers = work.NewQueue(math.MaxInt, config.Notify, sendAnswers)
	return service
}

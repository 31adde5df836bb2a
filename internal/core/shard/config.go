package shard

import (
	"io"
	"iter"
	"log/slog"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/checkpoint"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history"
	"github.com/cuvane/cuvane/internal/core/keyepoch"
	"github.com/cuvane/cuvane/internal/core/keygen"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/placement"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/supply"
)

// Storage holds the disks of a node's replicas.
type Storage interface {
	// Trust says what the node's anchor proved at start.
	Trust() disk.Trust
	// OpenShard returns a replica's disk, which it creates if there is none.
	OpenShard(cluster.Shard) (disk.Log, disk.State, error)
	ListShards() []cluster.Shard
	// InstallShard starts to build a replica's disk from a checkpoint.
	InstallShard(cluster.Shard) (disk.Installation, error)
	// OpenSpool returns what an interrupted download of the shard's checkpoint has left. ListSpools returns such shards.
	OpenSpool(cluster.Shard) disk.Spool
	ListSpools() []cluster.Shard
	// OpenRetainedSpool returns the checkpoint that the replica keeps for a lagging operator.
	OpenRetainedSpool(cluster.Shard) disk.RetainedSpool
	// QuarantineShard removes a suspect replica's disk from use and keeps it.
	QuarantineShard(cluster.Shard) error
	// RepairShard completes a stopped replica's appends, and removes a damaged entry from its log together with all
	// earlier ones. If that entry may be uncommitted, it quarantines the shard instead. It calls done from any goroutine.
	RepairShard(shard cluster.Shard, done func(error))
	// StageState starts to build a replacement of a replica's state. An error, such as a lack of space, may be temporary.
	StageState(cluster.Shard) (disk.StagedState, error)
	// ReadArchives passes the shard's archived entries from firstIndex to use. It returns at once, and calls use from any goroutine.
	ReadArchives(shard cluster.Shard, firstIndex uint64, use func(iter.Seq2[disk.Entry, error]))
	// ArchiveShard makes one attempt to archive all applied entries of a stopped replica. It returns at once, and calls done from any goroutine.
	ArchiveShard(shard cluster.Shard, done func(error))
	// RetireShard removes the disk of a replica that another node has replaced. It returns at once, and
	// calls done from any goroutine.
	RetireShard(shard cluster.Shard, done func(error))
}

// Network carries messages to other nodes only.
type Network interface {
	peers.Network
	// MeasureLossRate returns the fraction of this node's recent packets that were lost. Set.Tick calls it
	// once in each peers.StatusInterval.
	MeasureLossRate() float64
	// SetCredentials sends each peer the new certificates and a proof of the new key, ahead of all later messages. Send no
	// longer reaches a departed operator then. It must not call the Set.
	SetCredentials(*secrets.Credentials)
	// SendToDeparted is Send to every node of the operator that the newest manifest has removed.
	SendToDeparted(cluster.Shard, peerproto.Message)
}

// Driver runs a Set. Its methods may be called from any goroutine and must not block.
type Driver interface {
	// ScheduleShard asks for one call to shard.Run. It is not called again for that shard until
	// the call has finished with the shard's state, so calls never overlap.
	ScheduleShard(shard *Shard)
	// ScheduleWork says that one of the Queues has stopped being empty.
	ScheduleWork()
	// ScheduleBlock is intake.Config.ScheduleBlock. The multiples are those of the wall clock, so that the nodes' blocks coincide.
	ScheduleBlock(interval time.Duration)
	// MeasureCPU describes the time since its last call.
	MeasureCPU() placement.CPUSample
	// HandleLeaderChange follows each change of Set.LocateLeader, or of Set.IsRefusingCalls.
	HandleLeaderChange()
}

// Tuning holds the sizes that the simulation shrinks to reach their limits. All nodes use the same.
type Tuning struct {
	// NoncePoolSize is the number of commitments that a coordinator holds from each signer.
	NoncePoolSize int
	// MinDirectRoundTrip is the round trip to a quorum from which this node leads with direct rounds. Nodes may differ in it.
	MinDirectRoundTrip time.Duration
	// CheckpointThreshold is the length of log from which a new replica fetches a checkpoint.
	CheckpointThreshold uint64
	// ChunkSize is the number of checkpoint bytes in one message.
	ChunkSize int
	// CacheSize is the number of bytes that the ledgers of all shards may cache.
	CacheSize int
	// MaxCorrelationPoolBytes bounds the memory of the pool of ECDSA correlations, and CorrelationPoolCover is
	// supply.Settings.TargetCover. AllowsDigitVOLE is the field of that name. Nodes may differ in them.
	MaxCorrelationPoolBytes int
	CorrelationPoolCover    time.Duration
	AllowsDigitVOLE         bool
	History                 history.Limits
	// HistoryCacheSize is history.Config.CacheSize. Nodes may differ in it too.
	HistoryCacheSize int
	// CertificateInterval is the age at which a replica asks for a new certified state. Nodes may differ in it.
	CertificateInterval time.Duration
}

// Config holds all that a Set uses.
type Config struct {
	Self cluster.NodeID
	// Manifests is the chain that SaveManifests last stored. One of its manifests must list one of KeyFiles.
	Manifests *cluster.ManifestChain
	// SaveManifests makes its argument durable, outside the replicas' disks.
	SaveManifests func(*cluster.ManifestChain) error
	Attestations  keyepoch.AttestationStore
	KeyFiles      *secrets.Store
	Rules         signer.Rules
	Chains        map[api.Chain]chain.Chain
	Bans          *peers.Bans
	Tuning        Tuning
	// AppliedRecoveryTimes holds, for each shard, the time of the latest recovery that the node has stored as applied.
	AppliedRecoveryTimes map[cluster.Shard]uint64
	// RequiredFreezes holds the plan of each of those recoveries.
	RequiredFreezes map[cluster.Shard]RequiredFreeze
	// LostShards lists the shards of which the latest of those recoveries found no log.
	LostShards []cluster.Shard

	Clock   peers.Clock
	Network Network
	Storage Storage
	Driver  Driver
	// Segments holds the history segments, and SegmentRunner runs the tasks that wait for it or for old log entries.
	Segments      history.Store
	SegmentRunner history.Runner
	// SegmentIndexes is history.Config.Indexes.
	SegmentIndexes history.Store
	// CorrelationDisk, if set, holds most of the pool of ECDSA correlations.
	CorrelationDisk supply.Disk
	// Certificates, if set, holds the replicas' certified states.
	Certificates checkpoint.CertificateStore
	// ShareCache may be nil.
	ShareCache keygen.ShareCache
	// Random is a cryptographic source that is safe for concurrent use.
	Random io.Reader
	Logger *slog.Logger
}

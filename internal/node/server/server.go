// Package server serves the HTTP API.
//
// The node that receives a call checks its size and timestamp, and forwards the signed bytes to the
// leader of the business's shard. The leader runs the call on the [Backend], where package intake verifies
// and admits each command.
package server

import (
	"context"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/node/http2server"
	"github.com/cuvane/cuvane/internal/node/transport"
)

// Backend is the node behind the server. Its methods are safe for concurrent use. After
// coordinator.ErrNotLeader the server routes a call again, and an unknown error becomes a 503.
type Backend interface {
	// GetClusterTime returns the median of the operators' clocks in Unix milliseconds. Without a quorum
	// of clocks it returns the node's own, on which no final answer may rest.
	GetClusterTime() (now int64, hasQuorum bool)
	// LocateLeader returns the shard's leader, or 0 if it is unknown.
	LocateLeader(cluster.Shard) cluster.NodeID
	// GetRecoveryTime is shard.Shard.GetRecoveryTime.
	GetRecoveryTime(cluster.Shard) uint64
	// ListLostShards is shard.Set.ListLostShards.
	ListLostShards() []int
	// IsRefusingCalls is shard.Set.IsRefusingCalls.
	IsRefusingCalls() bool
	// OfferCall is shard.Shard.OfferCall.
	OfferCall(cluster.Shard, *watchdog.Call)
	// GetQuorumRoundTrip returns the time in which this node can hear from two other operators.
	GetQuorumRoundTrip() time.Duration
	// Submit is intake.Intake.Submit. The outcome has neither Open nor AwaitsKeys set. The same request may be submitted
	// several times, also concurrently.
	Submit(intake.Command) error
	// CollectReceipt passes done the operators' signatures on a verdict that Submit or Read has given. It does not block.
	CollectReceipt(shard cluster.Shard, verdict receipt.VerdictLeaf, done func(*api.Receipt, error))
	// Read returns the result of a query, or the error of ctx if that ends first.
	Read(ctx context.Context, read Read) (any, error)
	// GetIntake returns the queue that takes a call's intake.Claims.
	GetIntake() *intake.Intake
	// GetManifests returns the chain that the node has activated.
	GetManifests() *cluster.ManifestChain
	// ProposeEpoch is shard.Set.ProposeEpoch.
	ProposeEpoch(*cluster.Candidate) (api.EpochProposalResult, error)
	// GetIdentityKey returns the public key of the node's operator.
	GetIdentityKey() api.Key
	// SignAuditHead signs api.AppendAuditStatement with the operator's identity key.
	SignAuditHead(business string, head api.AuditHead) api.OperatorSignature
	// Watch returns a channel that is closed at the topic's next change or at a loss of
	// leadership. The server calls it only after a caller has proved a role in its business.
	Watch(shard cluster.Shard, topic ledger.Topic) <-chan struct{}
	// IsDenied reports whether one of this node's deny rules matches a payment.
	IsDenied(business, wallet string, intent *api.Intent) bool
	// CheckReady returns nil if the node is a caught-up voter that can sign, and otherwise the reason.
	CheckReady() error
	// GetStatus returns the body of GET /v1/status.
	GetStatus() *api.NodeStatus
}

// Read is a query of one shard's ledger.
type Read struct {
	Shard cluster.Shard
	// Business is that of coordinator.Coordinator.Read.
	Business    string
	Query       ledger.Query
	ClusterTime int64
	// NeedsBarrier makes the read linearizable, which only the leader can. Otherwise it needs a caught-up replica on this node.
	NeedsBarrier bool
	// ExpiredAt is the Unix time at which the call's timestamp has expired, in milliseconds, or zero if it is valid.
	ExpiredAt int64
}

// Peers is the link that carries forwarded calls.
type Peers interface {
	// Send copies message and does not block. It returns false if there is no connection.
	Send(peer cluster.NodeID, message []byte) bool
	// CountQueuedBytes returns the bytes that Send has accepted for peer and not yet written.
	CountQueuedBytes(peer cluster.NodeID) int
	// ListNodes returns all known nodes, including this one.
	ListNodes() []transport.NodeInfo
}

// Config holds a Server's dependencies. All are required.
type Config struct {
	Manifest *cluster.Manifest
	Self     cluster.NodeID
	Backend  Backend
	Peers    Peers
	Logger   *slog.Logger
}

// Server serves the API of one node.
type Server struct {
	// proposalMutex limits the verification of proposals, which anyone can send, to one core.
	proposalMutex sync.Mutex

	config    Config
	clusterID api.Hash
	http      httpServer
	http2     *http2server.Server

	verifier      verifier
	memory        memoryBudgets
	responsePacer responsePacer
	// progressDeadline is progressTimeout after the latest completed payment, as a duration since forwards.createdAt.
	progressDeadline atomic.Int64

	forwards  forwardTable
	peerHolds peerHolds
	directory atomic.Pointer[directory]
	metrics   metrics
	slowCalls slowCallLog

	recoveryProofs recoveryProofs

	// stopping ends at Shutdown.
	stopping context.Context
	stop     context.CancelFunc
	// peerCalls counts the calls that this node runs for another, and snapshots the calls that may hold one.
	peerCalls, snapshots gate
}

// New returns a server that handles peer messages at once, and HTTP after Serve.
func New(config Config) *Server {
	s := &Server{config: config, clusterID: api.Hash(config.Manifest.ComputeClusterID()), responsePacer: newResponsePacer()}
	s.stopping, s.stop = context.WithCancel(context.Background())
	s.metrics.responseCounts = make([][maxStatus + 1]atomic.Uint64, unknownRoute+1)
	s.recoveryProofs.byShard = make(map[cluster.Shard]*recoveryProof)
	s.forwards.initialize()
	s.initializeHTTP()
	s.initializeHTTP2()
	return s
}

// Package server serves the HTTP API.
//
// The node that receives a call checks its size and timestamp, and forwards the signed bytes to the
// leader of the business's shard. The leader admits or sheds the call, verifies its signature, and
// runs it on the [Backend].
package server

import (
	"context"
	"errors"
	"log/slog"
	"runtime"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/receipt"
	"github.com/cuvane/cuvane/internal/node/admission"
	"github.com/cuvane/cuvane/internal/node/http2server"
	"github.com/cuvane/cuvane/internal/node/transport"
)

// The errors of a Backend that the server acts on. Any other error becomes a 503.
var (
	// ErrBadSignature reports that a request's signature does not verify.
	ErrBadSignature = errors.New("bad request signature")
	// ErrNotLeader reports that this node does not lead the shard, or stopped leading it during the
	// call. The outcome is unknown, and the server routes the call again.
	ErrNotLeader = errors.New("not the shard's leader")
)

// Backend is the node behind the server. Its methods are safe for concurrent use.
type Backend interface {
	// GetClusterTime returns the median of the operators' clocks in Unix milliseconds. Without a quorum
	// of clocks it returns the node's own, on which no final answer may rest.
	GetClusterTime() (now int64, hasQuorum bool)
	// LocateLeader returns the shard's leader, or 0 if it is unknown. Waiting calls poll it.
	LocateLeader(cluster.Shard) cluster.NodeID
	// IsIsolated reports whether the node reaches no quorum, neither directly nor through a peer.
	IsIsolated() bool
	// GetQuorumRoundTrip returns the time in which this node can hear from two other operators, without queueing.
	GetQuorumRoundTrip() time.Duration
	// GetDiskLatency returns the time in which this node makes a log write durable, without stalls or waits for a CPU.
	GetDiskLatency() time.Duration
	// CountClearingPayments returns the number of admitted payments on a chain that only wait for slow operators.
	CountClearingPayments(api.Chain) int
	// GetPaymentLimit returns how many payments on chain may run at once, or math.MaxInt if only the
	// CPUs limit them.
	GetPaymentLimit(chain api.Chain) int
	// Submit verifies the request's signature, unless isVerified, and runs it on the local leader. It returns when the
	// outcome has neither Open nor AwaitsKeys set, or at ctx's end. The same request may be submitted
	// several times, also concurrently.
	Submit(ctx context.Context, shard cluster.Shard, request *logformat.Request, isVerified bool) (ledger.Outcome, error)
	// CollectReceipt returns the operators' signatures on a verdict that Submit or Read has given.
	CollectReceipt(ctx context.Context, shard cluster.Shard, verdict receipt.VerdictLeaf) (*api.Receipt, error)
	// Read calls read on the shard's goroutine after a linearizable barrier, and returns nil after
	// read has returned. read is quick. If ctx ends first, read may still run later.
	Read(ctx context.Context, shard cluster.Shard, read func(*ledger.Ledger)) error
	// ReadReplica is Read on this node's own replica, without a barrier. It returns an *api.Problem
	// unless that replica is caught up.
	ReadReplica(ctx context.Context, shard cluster.Shard, read func(*ledger.Ledger)) error
	// ListSuccessors returns api.Cluster.Successors.
	ListSuccessors() [][]byte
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
	config    Config
	clusterID api.Hash
	http      httpServer
	http2     *http2server.Server
	// http2Overloads holds the answers to shed calls, by their Retry-After in seconds.
	http2Overloads [admission.MaxRetryDelay/time.Second + 1]http2server.Rejection

	queues queues
	// editOrder is in front of queues.edits.
	editOrder admission.ShedOrder
	verifier  batchVerifier
	memory    memoryBudgets

	deadlines deadlineContexts
	forwards  forwardTable
	directory atomic.Pointer[directory]
	metrics   metrics

	// stopping ends at Shutdown.
	stopping context.Context
	stop     context.CancelFunc
	// peerCalls counts the calls that this node runs for another, and snapshots the calls that may hold one.
	peerCalls, snapshots gate
}

// New returns a server that handles peer messages at once, and HTTP after Serve.
func New(config Config) *Server {
	s := &Server{config: config, clusterID: api.Hash(config.Manifest.ComputeClusterID()), memory: newMemoryBudgets()}
	s.stopping, s.stop = context.WithCancel(context.Background())
	coreCount := runtime.GOMAXPROCS(0)
	s.queues.initialize(config.Backend, coreCount)
	s.metrics.responseCounts = make([][maxStatus + 1]atomic.Uint64, unknownRoute+1)
	s.forwards.initialize(coreCount)
	s.initializeHTTP()
	s.initializeHTTP2()
	return s
}

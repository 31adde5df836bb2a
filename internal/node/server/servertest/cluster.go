// Package servertest runs five API servers on loopback for tests of the server and the SDK.
//
// The servers share one real ledger in place of a replicated one, and a test decides which node
// leads and which links work.
package servertest

import (
	"context"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/core/coordinator"
	"github.com/cuvane/cuvane/internal/core/intake"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/watchdog"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/server"
	"github.com/cuvane/cuvane/internal/node/transport"
	"github.com/cuvane/cuvane/internal/testing/clocktest"
)

// LinkState is the condition of the link between two nodes.
type LinkState int

// The conditions of a link.
const (
	LinkUp LinkState = iota
	// LinkDown makes Send fail, as after a disconnect.
	LinkDown
	// LinkSilent accepts messages and loses them, as a link to a paused node does.
	LinkSilent
)

// SubmitFunc is a blocking form of Backend.Submit.
type SubmitFunc func(context.Context, *logformat.Request) (ledger.Outcome, error)

// Cluster is five nodes with one shard. Its methods are safe for concurrent use.
type Cluster struct {
	ID          api.Hash
	PlatformKey ed25519.PrivateKey
	RootCAs     *x509.CertPool
	// Nodes holds operator i's node at index i-1.
	Nodes [cluster.OperatorCount]*Node

	shard  *shard
	submit atomic.Pointer[SubmitFunc]
	links  sync.Map // [2]cluster.NodeID to LinkState
}

// Node is one server. It is that server's Backend and Peers.
type Node struct {
	// Epoch gives the node's chain, and signs its receipts and attestations. Address proofs stay in the first epoch.
	Epoch atomic.Pointer[clustertest.Epoch]
	// QueuedBytes is what the node reports as queued on each of its links.
	QueuedBytes atomic.Int64
	// OwnReplica, if set, replaces the shared ledger in reads without a barrier.
	OwnReplica atomic.Pointer[ledger.Ledger]
	// ReadError, if set, is the result of each read with a barrier.
	ReadError atomic.Pointer[error]
	// FixedClusterTime, unless zero, is the result of GetClusterTime, in Unix milliseconds.
	FixedClusterTime atomic.Int64
	// RecoveryTime is the result of GetRecoveryTime.
	RecoveryTime atomic.Uint64
	// OfferedCall is the latest argument of OfferCall.
	OfferedCall atomic.Pointer[watchdog.Call]
	// ReplicaReadCount counts those reads.
	ReplicaReadCount atomic.Int64
	clockError       atomic.Pointer[time.Duration]
	ID               cluster.NodeID
	URL              string
	Server           *server.Server

	cluster    *Cluster
	intake     *intake.Intake
	leader     atomic.Uint32
	isIsolated atomic.Bool
	// latestDelivery is closed once all messages from this node have been delivered, in order.
	latestDelivery atomic.Pointer[chan struct{}]
}

// Start returns a running cluster that its first node leads. It stops when the test ends.
func Start(t testing.TB) *Cluster { return StartWithConnectionLimit(t, connlimit.MaxAPIConnections) }

// StartWithConnectionLimit is Start with at most maxConnections to each node.
func StartWithConnectionLimit(t testing.TB, maxConnections int) *Cluster {
	clocktest.AvoidMidnight()
	c := &Cluster{PlatformKey: must(generateKey()), RootCAs: x509.NewCertPool()}
	c.shard = newShard([32]byte(c.PlatformKey.Public().(ed25519.PublicKey)))
	c.ID = api.Hash(c.shard.clusterID)
	c.WrapSubmit(func(submit SubmitFunc) SubmitFunc { return submit })
	certificate := createCertificate()
	c.RootCAs.AddCert(certificate.Leaf)

	ticking, stopTicking := context.WithCancel(context.Background())
	t.Cleanup(stopTicking)
	var listeners [len(c.Nodes)]net.Listener
	for i := range c.Nodes {
		listeners[i] = must(connlimit.Listen("127.0.0.1:0", maxConnections, slog.Default()))
		node := &Node{ID: cluster.NewNodeID(cluster.Operator(i+1), 1), URL: "https://" + listeners[i].Addr().String(), cluster: c, intake: startIntake(ticking)}
		node.Server = server.New(server.Config{
			Manifest: c.shard.manifest, Self: node.ID, Backend: node, Peers: node, Logger: slog.New(slog.DiscardHandler),
		})
		c.Nodes[i] = node
	}
	c.SetEpoch(c.GetFirstEpoch())
	c.SetLeader(c.Nodes[0])
	var servers sync.WaitGroup
	for i, node := range c.Nodes {
		servers.Go(func() {
			if err := node.Server.Serve(listeners[i], &tls.Config{Certificates: []tls.Certificate{certificate}}); err != nil {
				t.Errorf("node %s: Serve = %v", node.ID, err)
			}
		})
	}
	t.Cleanup(func() {
		for _, node := range c.Nodes {
			servers.Go(node.Stop)
		}
		servers.Wait()
	})
	return c
}

func generateKey() (ed25519.PrivateKey, error) {
	_, key, err := ed25519.GenerateKey(rand.Reader)
	return key, err
}

func createCertificate() tls.Certificate {
	key := must(generateKey())
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(24 * time.Hour)}
	encoded := must(x509.CreateCertificate(rand.Reader, template, template, key.Public(), key))
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: must(x509.ParseCertificate(encoded))}
}

func must[T any](value T, err error) T {
	mustSucceed(err)
	return value
}

func mustSucceed(err error) {
	if err != nil {
		panic(err)
	}
}

// SetLeader tells the observers, or all nodes if there are none, who leads. nil means nobody.
func (c *Cluster) SetLeader(leader *Node, observers ...*Node) {
	for _, node := range c.Nodes {
		switch {
		case len(observers) > 0 && !slices.Contains(observers, node):
		case leader == nil:
			node.leader.Store(0)
		default:
			node.leader.Store(uint32(leader.ID))
		}
		node.Server.HandleLeaderChange()
	}
	c.shard.wakeWatchers()
}

// SetLinks sets both directions of the links between node and each of peers.
func (c *Cluster) SetLinks(state LinkState, node *Node, peers ...*Node) {
	for _, peer := range peers {
		c.links.Store([2]cluster.NodeID{node.ID, peer.ID}, state)
		c.links.Store([2]cluster.NodeID{peer.ID, node.ID}, state)
		if state == LinkDown {
			node.Server.HandlePeerDisconnect(peer.ID)
			peer.Server.HandlePeerDisconnect(node.ID)
		}
	}
}

// WrapSubmit replaces the leader's Submit by what wrap makes of the ordinary one.
func (c *Cluster) WrapSubmit(wrap func(SubmitFunc) SubmitFunc) {
	c.submit.Store(new(wrap(c.shard.submit)))
}

// CorruptRecords makes the log record a wrong signature for each later payment, as a dishonest leader could
// before entry version 3. It therefore rewrites the log in entry version 2.
func (c *Cluster) CorruptRecords() {
	s := c.shard
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.corruptsRecords.Store(true)
	s.openLedger()
	for _, entry := range s.entries {
		s.applyEntry(entry)
	}
	s.newBatches = nil
}

// Stop closes the node's listener and idle connections. It waits only briefly for running calls.
func (n *Node) Stop() {
	ctx, cancel := context.WithTimeout(context.Background(), 50*time.Millisecond)
	defer cancel()
	_ = n.Server.Shutdown(ctx)
}

// GetClusterTime implements server.Backend.
func (n *Node) GetClusterTime() (int64, bool) {
	if now := n.FixedClusterTime.Load(); now != 0 {
		return now, true
	}
	if clockError := n.clockError.Load(); clockError != nil {
		return time.Now().Add(*clockError).UnixMilli(), false
	}
	return time.Now().UnixMilli(), true
}

// LoseClockQuorum leaves the node with its own clock, which is wrong by clockError.
func (n *Node) LoseClockQuorum(clockError time.Duration) { n.clockError.Store(&clockError) }

// LocateLeader implements server.Backend.
func (n *Node) LocateLeader(cluster.Shard) cluster.NodeID { return cluster.NodeID(n.leader.Load()) }

// IsRefusingCalls implements server.Backend.
func (n *Node) IsRefusingCalls() bool { return n.isIsolated.Load() }

// OfferCall implements server.Backend.
func (n *Node) OfferCall(_ cluster.Shard, call *watchdog.Call) { n.OfferedCall.Store(call) }

// MarkIsolated makes the node believe that it reaches no quorum.
func (n *Node) MarkIsolated() {
	n.isIsolated.Store(true)
	n.Server.HandleLeaderChange()
}

// GetQuorumRoundTrip implements server.Backend.
func (n *Node) GetQuorumRoundTrip() time.Duration { return 0 }

// Submit implements server.Backend.
func (n *Node) Submit(command intake.Command) error {
	go func() {
		if n.LocateLeader(command.Shard) != n.ID {
			command.Receiver.HandleResult(ledger.Outcome{}, coordinator.ErrNotLeader)
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), command.Timeout)
		defer cancel()
		command.Receiver.HandleResult((*n.cluster.submit.Load())(ctx, command.Request))
	}()
	return nil
}

// Read implements server.Backend.
func (n *Node) Read(_ context.Context, read server.Read) (result any, err error) {
	if !read.NeedsBarrier {
		n.ReplicaReadCount.Add(1)
		if own := n.OwnReplica.Load(); own != nil {
			return own.Execute(read.Query, read.ClusterTime)
		}
	} else if n.LocateLeader(read.Shard) != n.ID {
		return nil, coordinator.ErrNotLeader
	} else if injected := n.ReadError.Load(); injected != nil {
		return nil, *injected
	}
	n.cluster.UseLedger(func(l *ledger.Ledger) { result, err = l.Execute(read.Query, read.ClusterTime) })
	return result, err
}

// UseLedger calls use with exclusive access to the shared ledger.
func (c *Cluster) UseLedger(use func(*ledger.Ledger)) { c.shard.read(use) }

// GetIntake implements server.Backend.
func (n *Node) GetIntake() *intake.Intake { return n.intake }

func startIntake(ctx context.Context) *intake.Intake {
	start := time.Now()
	queue := intake.New(intake.Config{
		GetMonotonicTime: func() time.Duration { return time.Since(start) }, GetPaymentLimit: func(api.Chain) int { return 0 },
	})
	go func() {
		for ; ctx.Err() == nil; time.Sleep(replica.TickInterval) {
			queue.Tick(intake.Delays{})
		}
	}()
	return queue
}

// SignAuditHead implements server.Backend.
func (n *Node) SignAuditHead(business string, head api.AuditHead) api.OperatorSignature {
	return n.Epoch.Load().SignStatement(api.AppendAuditStatement(nil, n.cluster.ID, business, head), int(n.ID.Operator()))[0]
}

// Watch implements server.Backend.
func (n *Node) Watch(_ cluster.Shard, topic ledger.Topic) <-chan struct{} {
	return n.cluster.shard.watch(topic)
}

// IsDenied implements server.Backend. These nodes have no deny rules.
func (*Node) IsDenied(string, string, *api.Intent) bool { return false }

// CheckReady implements server.Backend.
func (n *Node) CheckReady() error {
	if n.leader.Load() == 0 {
		return errors.New("the shard has no leader")
	}
	return nil
}

// GetStatus implements server.Backend.
func (n *Node) GetStatus() *api.NodeStatus {
	return &api.NodeStatus{
		Node: n.ID.String(), Peers: []api.PeerStatus{}, Replicas: []api.ReplicaStatus{}, BannedOperators: []int{}, Alarms: []api.Alarm{},
	}
}

// Send implements server.Peers.
func (n *Node) Send(peer cluster.NodeID, message []byte) bool {
	state, _ := n.cluster.links.Load([2]cluster.NodeID{n.ID, peer})
	if state == nil || state == LinkUp {
		message, delivered := slices.Clone(message), make(chan struct{})
		previous := n.latestDelivery.Swap(&delivered)
		go func() {
			defer close(delivered)
			if previous != nil {
				<-*previous
			}
			n.cluster.Nodes[peer.Operator()-1].Server.HandlePeerMessage(n.ID, message)
		}()
	}
	return state != LinkDown
}

// CountQueuedBytes implements server.Peers.
func (n *Node) CountQueuedBytes(cluster.NodeID) int { return int(n.QueuedBytes.Load()) }

// ListNodes implements server.Peers.
func (n *Node) ListNodes() (nodes []transport.NodeInfo) {
	for _, node := range n.cluster.Nodes {
		nodes = append(nodes, transport.NodeInfo{ID: node.ID, APIURL: node.URL})
	}
	return nodes
}

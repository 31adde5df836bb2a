package replica

import (
	"bytes"
	"container/heap"
	"crypto/ed25519"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
)

type testKeys struct {
	manifest   *cluster.Manifest
	identities [cluster.OperatorCount]ed25519.PrivateKey
}

var getTestKeys = sync.OnceValue(func() testKeys {
	keys := testKeys{manifest: &cluster.Manifest{}}
	for i := range keys.identities {
		keys.identities[i] = ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(i + 1)}, ed25519.SeedSize))
		keys.manifest.Operators[i].IdentityKey = [32]byte(keys.identities[i][32:])
	}
	return keys
})

var genesisNodes = [cluster.OperatorCount]cluster.NodeID{0x101, 0x201, 0x301, 0x401, 0x501}

type event struct {
	at       time.Duration
	sequence int
	run      func()
}

type eventQueue []event

func (q eventQueue) Len() int      { return len(q) }
func (q eventQueue) Swap(i, j int) { q[i], q[j] = q[j], q[i] }
func (q eventQueue) Less(i, j int) bool {
	return q[i].at < q[j].at || q[i].at == q[j].at && q[i].sequence < q[j].sequence
}
func (q *eventQueue) Push(value any) { *q = append(*q, value.(event)) }
func (q *eventQueue) Pop() any {
	last := (*q)[len(*q)-1]
	*q = (*q)[:len(*q)-1]
	return last
}

type link struct {
	from, to cluster.NodeID
	bulk     bool
}

// testCluster simulates one shard in virtual time. Nodes 0 to 4 are the genesis nodes, and node
// i+5 is a spare node of node i's operator. It checks Raft's safety properties after every step.
type testCluster struct {
	t      testing.TB
	random *rand.Rand
	scope  Scope
	nodes  []*testNode

	now        time.Duration
	events     eventQueue
	eventCount int

	latency, jitter, syncLatency time.Duration
	lossPercent                  int
	// canReorder lets messages on one link overtake each other.
	canReorder  bool
	isCut       map[link]bool
	lastArrival map[link]time.Duration
	// intercept may replace a message, or drop it by returning nil.
	intercept func(from, to cluster.NodeID, data []byte) []byte
	// hasDishonestPeers turns off the checks that hold only if all peers follow the protocol.
	hasDishonestPeers bool
	// switchedNode may reject a heartbeat that names what another of its machines has acknowledged.
	switchedNode *testNode

	committed     []string // entry i at index i-1
	leaders       map[uint64]ID
	proposalCount int
	readFloor     uint64   // the highest applied index that a read must reflect
	readFloors    []uint64 // by request ID: readFloor when it was made
	readCount     int
	bulkCount     int
	traceHash     uint64
}

func newTestCluster(t testing.TB, seed uint64, shard cluster.Shard) *testCluster {
	c := &testCluster{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), scope: Scope{Cluster: cluster.ID{1}, Shard: shard, Manifest: getTestKeys().manifest},
		latency: time.Millisecond, syncLatency: time.Millisecond,
		isCut: map[link]bool{}, lastArrival: map[link]time.Duration{}, leaders: map[uint64]ID{},
	}
	for i := range 2 * cluster.OperatorCount {
		c.nodes = append(c.nodes, &testNode{cluster: c, id: genesisNodes[i%5] + cluster.NodeID(i/5)})
	}
	for _, n := range c.nodes[:5] {
		n.disk = memorydisk.New()
		n.write(Bootstrap(genesisNodes, n.id))
		n.start(disk.TrustProven)
	}
	return c
}

func (c *testCluster) schedule(delay time.Duration, run func()) {
	c.eventCount++
	heap.Push(&c.events, event{c.now + delay, c.eventCount, run})
}

func (c *testCluster) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(c.random.Int64N(int64(limit) + 1))
}

// runUntil runs events until isDone or the timeout, and reports whether isDone became true.
func (c *testCluster) runUntil(timeout time.Duration, isDone func() bool) bool {
	deadline := c.now + timeout
	for !isDone() {
		if len(c.events) == 0 || c.events[0].at > deadline {
			c.now = deadline
			return false
		}
		next := heap.Pop(&c.events).(event)
		c.now = next.at
		next.run()
	}
	return true
}

func (c *testCluster) runFor(duration time.Duration) {
	c.runUntil(duration, func() bool { return false })
}

// waitUntil fails the test unless isDone becomes true within timeout of virtual time.
func (c *testCluster) waitUntil(timeout time.Duration, condition string, isDone func() bool) time.Duration {
	c.t.Helper()
	start := c.now
	if !c.runUntil(timeout, isDone) {
		c.fail("timeout after %v waiting until %s", timeout, condition)
	}
	return c.now - start
}

func (c *testCluster) fail(format string, arguments ...any) {
	c.t.Helper()
	for _, n := range c.nodes {
		if r := n.replica; r != nil {
			c.t.Logf("%+v role=%v trust=%d adopted=%t rolledBack=%t lastTerm=%d membership=%v",
				r.GetStatus(), r.role, n.trust, r.hasAdoptedTerm, r.mayBeRolledBack, r.log.getLastTerm(), r.membership)
		}
	}
	c.t.Fatalf("at %v: %s", c.now, fmt.Sprintf(format, arguments...))
}

// findLeader returns the running leader of the highest term, or nil.
func (c *testCluster) findLeader() *testNode {
	var leader *testNode
	for _, n := range c.nodes {
		if n.status.IsLeader && (leader == nil || n.status.Term > leader.status.Term) {
			leader = n
		}
	}
	return leader
}

func (c *testCluster) waitForLeader() *testNode {
	c.t.Helper()
	c.waitUntil(3*time.Second, "a replica leads", func() bool { return c.findLeader() != nil })
	return c.findLeader()
}

// propose submits a unique entry of at least size bytes, and returns it unless it was refused.
func (c *testCluster) propose(n *testNode, size int) (data string) {
	c.proposalCount++
	entry := fmt.Appendf(nil, "%0*d", size, c.proposalCount)
	n.call(func(r *Replica) {
		if r.Propose(entry) == nil {
			data = string(entry)
		}
	})
	return data
}

// commitEntries proposes count entries and waits until the leader has applied them.
func (c *testCluster) commitEntries(count, size int) {
	c.t.Helper()
	leader := c.waitForLeader()
	for range count {
		if c.propose(leader, size) == "" {
			c.fail("leader %v refused a proposal", leader.id)
		}
	}
	last := leader.status.LastIndex
	c.waitUntil(5*time.Second, "the leader applies its entries", func() bool { return leader.status.Applied >= last })
}

// isConverged reports whether each operator runs one replica, caught up and with all entries.
func (c *testCluster) isConverged() bool {
	for i := range cluster.OperatorCount {
		if !c.isOperatorSettled(i) || int(max(c.nodes[i].status.Applied, c.nodes[i+5].status.Applied)) != len(c.committed) {
			return false
		}
	}
	return c.findLeader() != nil
}

func (c *testCluster) isOperatorSettled(slot int) bool {
	first, second := c.nodes[slot], c.nodes[slot+5]
	return first.status.IsCaughtUp && second.disk == nil || second.status.IsCaughtUp && first.disk == nil
}

func (c *testCluster) waitForConvergence() time.Duration {
	c.t.Helper()
	return c.waitUntil(10*time.Second, "all replicas converge", c.isConverged)
}

// partition cuts the links between the given nodes and all others, both ways.
func (c *testCluster) partition(side ...*testNode) {
	isInside := map[cluster.NodeID]bool{}
	for _, n := range side {
		isInside[n.id] = true
	}
	for _, from := range c.nodes {
		for _, to := range c.nodes {
			if isInside[from.id] != isInside[to.id] {
				c.isCut[link{from: from.id, to: to.id}] = true
			}
		}
	}
}

func (c *testCluster) transmit(route link, data []byte) {
	if c.intercept != nil {
		data = c.intercept(route.from, route.to, data)
	}
	if data == nil || route.to.Number() > 2 || c.isCut[link{from: route.from, to: route.to}] || c.random.IntN(100) < c.lossPercent {
		return
	}
	hash := fnv.New64a()
	hash.Write(appendWords(nil, c.traceHash, uint64(c.now)))
	hash.Write(data)
	c.traceHash = hash.Sum64()
	arrival := c.now + c.latency + c.drawDuration(c.jitter)
	if !c.canReorder {
		arrival = max(arrival, c.lastArrival[route])
	}
	c.lastArrival[route] = arrival
	receiver := c.nodes[int(route.to.Operator()-1)+5*int(route.to.Number()-1)]
	c.schedule(arrival-c.now, func() {
		receiver.call(func(r *Replica) {
			err := r.Step(c.now, route.from, data)
			isExpected := receiver == c.switchedNode && strings.Contains(fmt.Sprint(err), "was acknowledged, but it was not")
			if err != nil && !c.hasDishonestPeers && !isExpected {
				c.fail("node %v rejected a message of node %v: %v", route.to, route.from, err)
			}
		})
	})
}

func makeIdentityFinder(identity ed25519.PrivateKey) func(api.KeyEpoch) ed25519.PrivateKey {
	return func(api.KeyEpoch) ed25519.PrivateKey { return identity }
}

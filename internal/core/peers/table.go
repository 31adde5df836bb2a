package peers

import (
	"cmp"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	// StatusInterval is the time between a node's status messages.
	StatusInterval = 100 * time.Millisecond
	// silenceTimeout is the age of its latest status at which a peer counts as unresponsive.
	silenceTimeout = 4 * StatusInterval
	// maxRoundTrip bounds a round trip sample, which the peer can falsify.
	maxRoundTrip = time.Second
	// maxLastingRoundTrip replaces it in Peer.lastingRoundTrip, which counts only if a whole quorum is that slow.
	maxLastingRoundTrip = 4 * time.Second
)

// Peer is a connected node, or this node itself.
type Peer struct {
	ID cluster.NodeID
	// Status is the peer's latest. It is never nil and must not be modified.
	Status *peerproto.NodeStatus
	// RoundTrip follows the minimum of recent samples.
	RoundTrip    time.Duration
	IsResponsive bool
	// SilentTicks is the number of calls to Table.Tick since the peer's latest status or heartbeat.
	SilentTicks int

	receivedAt, meanRoundTrip, meanLateness time.Duration
	// lowestRoundTrip is the minimum of all samples of the connection.
	lowestRoundTrip time.Duration
	// latestRoundTrips holds the last two samples.
	latestRoundTrips [2]time.Duration
	// lastingRoundTrip is RoundTrip for samples up to maxLastingRoundTrip. It starts at zero, so it takes seconds to exceed that.
	lastingRoundTrip time.Duration
	// slowUntil is the end of slowLinkDuration.
	slowUntil time.Duration
}

func (p *Peer) isResponsiveAt(now, expectedSilence time.Duration) bool {
	return p.receivedAt != 0 && now-p.receivedAt < max(silenceTimeout, StatusInterval+expectedSilence)
}

// Table collects the peers' status messages and publishes them as a View. It is safe for concurrent use.
type Table struct {
	self       cluster.NodeID
	shardCount int
	clock      Clock
	network    Network
	view       atomic.Pointer[View]

	mutex sync.Mutex
	peers []Peer // ordered by ID
	// drained holds the nodes that were draining, and had no replica left, when they disconnected.
	drained map[cluster.NodeID]bool
	// silentTicks holds the number of calls to Tick since each operator's latest status.
	silentTicks [cluster.OperatorCount]uint64
}

// NewTable returns a table that knows no peer.
func NewTable(self cluster.NodeID, shardCount int, clock Clock, network Network) *Table {
	table := &Table{self: self, shardCount: shardCount, clock: clock, network: network, drained: map[cluster.NodeID]bool{}}
	table.view.Store(new(View))
	table.Refresh()
	return table
}

func findPeer(peers []Peer, id cluster.NodeID) (index int, found bool) {
	return sort.Find(len(peers), func(i int) int { return cmp.Compare(id, peers[i].ID) }) // This copies no Peer.
}

// HandleConnect adds a peer, which stays unresponsive until its first status arrives.
func (t *Table) HandleConnect(id cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	delete(t.drained, id)
	if index, found := findPeer(t.peers, id); !found {
		t.peers = slices.Insert(t.peers, index, Peer{ID: id, Status: &peerproto.NodeStatus{}})
	}
}

// HandleDisconnect removes a peer.
func (t *Table) HandleDisconnect(id cluster.NodeID) {
	t.mutex.Lock()
	if index, found := findPeer(t.peers, id); found {
		status := t.peers[index].Status
		t.drained[id] = status.IsDraining && len(status.Shards) == 0
		t.peers = slices.Delete(t.peers, index, index+1)
	}
	t.mutex.Unlock()
	t.Refresh()
}

// HasLeftDrained reports whether the node id has disconnected after a complete drain, and has not returned.
func (t *Table) HasLeftDrained(id cluster.NodeID) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return t.drained[id]
}

// HandleStatus records the status of a connected peer.
func (t *Table) HandleStatus(id cluster.NodeID, status *peerproto.NodeStatus) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	index, found := findPeer(t.peers, id)
	if !found {
		return
	}
	peer := &t.peers[index]
	t.silentTicks[id.Operator()-1], peer.SilentTicks = 0, 0
	now := t.clock.GetMonotonicTime()
	peer.recordStatusGap(now - cmp.Or(peer.receivedAt, now))
	if status.Echo > 0 && now-status.Echo > maxClockSampleAge && peer.receivedAt != 0 {
		status = peer.extrapolateClocks(*status, now)
	}
	peer.Status, peer.receivedAt = status, now
	if status.Echo > 0 && status.Echo <= peer.receivedAt && id != t.self {
		peer.recordRoundTrip(peer.receivedAt - status.Echo)
	}
}

// HandleHeartbeat records a peerproto.NodeHeartbeat.
func (t *Table) HandleHeartbeat(id cluster.NodeID) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if index, found := findPeer(t.peers, id); found {
		t.peers[index].SilentTicks = 0
	}
}

// Broadcast completes this node's status with its clocks and peers, and sends it to every peer, itself included.
func (t *Table) Broadcast(own peerproto.NodeStatus) {
	t.mutex.Lock()
	peers := slices.Clone(t.peers)
	t.mutex.Unlock()
	now, quorumRoundTrip := t.clock.GetMonotonicTime(), t.GetView().getQuorumRoundTrip(t.self.Operator())
	for _, peer := range peers {
		if peer.isResponsiveAt(now, t.GetView().getMaxSilence()) {
			own.Responsive = append(own.Responsive, peer.ID)
		}
	}
	own.SlowLinks = t.GetView().slowLinks
	_, own.SteadyTime, _ = t.GetClusterTimes()
	for _, peer := range peers {
		status := own
		status.WallTime, status.SentAt, status.QuorumRoundTrip = t.clock.GetWallTime(), now, quorumRoundTrip
		if peer.receivedAt != 0 {
			status.Echo = peer.Status.SentAt + now - peer.receivedAt
		}
		t.network.Send(peer.ID, 0, &status)
	}
}

// Tick counts a tick of the node, and publishes a new view.
func (t *Table) Tick() {
	t.mutex.Lock()
	for i := range t.silentTicks {
		t.silentTicks[i]++
	}
	for i := range t.peers {
		t.peers[i].SilentTicks++
	}
	t.mutex.Unlock()
	t.Refresh()
}

// Refresh publishes a new view.
func (t *Table) Refresh() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	now := t.clock.GetMonotonicTime()
	view := &View{Peers: slices.Clone(t.peers), ExpectedSilence: computeExpectedSilence(t.peers, t.self.Operator()), silentTicks: t.silentTicks}
	view.ExpectedStall = computeExpectedStall(t.peers, t.self.Operator())
	for i := range view.Peers {
		peer := &view.Peers[i]
		peer.IsResponsive = peer.isResponsiveAt(now, view.getMaxSilence())
	}
	view.clock = t.GetView().clock.update(now, t.self.Operator(), view.Peers)
	view.QuorumDistance = view.computeQuorumDistance(t.self)
	view.PeakRoundTrip = computePeakRoundTrip(view.Peers, t.self.Operator())
	view.slowLinks = t.findSlowLinks(now, view)
	view.IsIsolated = view.isIsolated(t.self)
	if previous := t.GetView(); view.hasShardReportsOf(previous) {
		view.shards, view.IsCorrelationPoolExhausted = previous.shards, previous.IsCorrelationPoolExhausted
	} else {
		view.shards = summarizeShards(view.Peers, t.shardCount)
		view.collectSigners()
		view.collectSlowLinks()
		view.collectPoolLevels(t.self)
	}
	t.view.Store(view)
}

// hasShardReportsOf reports whether all that a ShardView depends on is equal in v and other.
func (v *View) hasShardReportsOf(other *View) bool {
	return other.shards != nil && slices.EqualFunc(v.Peers, other.Peers, func(a, b Peer) bool {
		x, y := a.Status, b.Status
		return a.ID == b.ID && a.IsResponsive == b.IsResponsive && v.HasCorrectClock(&a) == other.HasCorrectClock(&b) && (x == y ||
			x.Health == y.Health && x.Banned == y.Banned && slices.Equal(x.SlowLinks, y.SlowLinks) && slices.Equal(x.Responsive, y.Responsive) &&
				slices.Equal(x.LowCorrelationPools, y.LowCorrelationPools) && slices.Equal(x.Shards, y.Shards))
	})
}

// GetView returns the view of the latest Refresh.
func (t *Table) GetView() *View { return t.view.Load() }

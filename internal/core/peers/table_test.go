package peers

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const (
	testShardCount = 64
	trueTime       = 1_800_000_000_000
)

type testClock struct{ now time.Duration }

func (c *testClock) GetMonotonicTime() time.Duration { return c.now }
func (c *testClock) GetWallTime() int64              { return trueTime }

func getFirstNode(operator int) cluster.NodeID {
	return cluster.NewNodeID(cluster.Operator(operator), 1)
}

// newTestTable returns the table of node 1.1 after it has received statuses.
func newTestTable(statuses map[cluster.NodeID]*peerproto.NodeStatus) (*Table, *testClock) {
	clock := &testClock{now: time.Hour}
	table := NewTable(getFirstNode(1), testShardCount, clock, nil)
	for id, status := range statuses {
		table.HandleConnect(id)
		table.HandleStatus(id, status)
	}
	table.Refresh()
	return table, clock
}

func TestTwoWrongClocksCannotMoveClusterTime(t *testing.T) {
	maxSkew := api.MaxClockSkew.Milliseconds()
	for seed := range uint64(2000) {
		random, statuses := rand.New(rand.NewPCG(seed, 0)), map[cluster.NodeID]*peerproto.NodeStatus{}
		var correctTimes []int64
		correctCount := random.IntN(4)
		for rank, index := range random.Perm(cluster.OperatorCount)[:correctCount+2] {
			if rank < correctCount {
				correctTimes = append(correctTimes, trueTime+random.Int64N(1000))
				statuses[getFirstNode(index+1)] = &peerproto.NodeStatus{WallTime: correctTimes[rank]}
				continue
			}
			wrongTimes := []int64{math.MinInt64, math.MaxInt64, 0, trueTime + maxSkew, trueTime - maxSkew, trueTime + 2*maxSkew}
			wrongTime := wrongTimes[random.IntN(len(wrongTimes))]
			for number := range uint8(3) { // More nodes give an operator no more weight.
				statuses[cluster.NewNodeID(cluster.Operator(index+1), number+1)] = &peerproto.NodeStatus{WallTime: wrongTime}
			}
		}
		table, _ := newTestTable(statuses)
		clusterTime, hasQuorum := table.GetClusterTime()
		isAmongCorrect := correctCount > 0 && clusterTime >= slices.Min(correctTimes) && clusterTime <= slices.Max(correctTimes)
		isNearCorrect := slices.ContainsFunc(correctTimes, func(correct int64) bool { return IsClockNear(correct, clusterTime) })
		isAhead := correctCount > 0 && clusterTime > slices.Max(correctTimes)
		if correctCount == cluster.Threshold && (!hasQuorum || !isAmongCorrect) || hasQuorum && (!isNearCorrect || isAhead) {
			t.Fatalf("seed %d: cluster time is %d with hasQuorum = %v, and the correct clocks are %v", seed, clusterTime, hasQuorum, correctTimes)
		}
	}
}

func TestSilentPeerKeepsItsClockUntilItDisconnects(t *testing.T) {
	status := &peerproto.NodeStatus{WallTime: trueTime, Shards: []peerproto.ShardStatus{{Term: 1, Leader: getFirstNode(2)}, {Shard: testShardCount}}}
	table, clock := newTestTable(map[cluster.NodeID]*peerproto.NodeStatus{getFirstNode(1): status, getFirstNode(2): status, getFirstNode(3): status})
	if leader := table.GetView().GetShard(0).Leader; leader != getFirstNode(2) {
		t.Errorf("leader = %v, expected 2.1", leader)
	}
	clock.now += silenceTimeout
	table.Refresh()
	if view := table.GetView(); view.GetPeer(getFirstNode(2)).IsResponsive || view.GetShard(0).Leader != 0 {
		t.Error("the view still relies on a silent peer")
	}
	if clusterTime, hasQuorum := table.GetClusterTime(); !hasQuorum || clusterTime != trueTime+silenceTimeout.Milliseconds() {
		t.Errorf("cluster time is %d with hasQuorum = %v, expected it to advance by %v", clusterTime, hasQuorum, silenceTimeout)
	}
	table.HandleDisconnect(getFirstNode(3))
	table.HandleStatus(getFirstNode(3), status)
	table.Refresh()
	if _, hasQuorum := table.GetClusterTime(); hasQuorum {
		t.Error("two connected operators make a quorum of clocks")
	}
}

func TestRoundTripIgnoresImpossibleEchoes(t *testing.T) {
	peer := getFirstNode(2)
	table, clock := newTestTable(map[cluster.NodeID]*peerproto.NodeStatus{peer: {}})
	const expected = 30 * time.Millisecond
	for _, echo := range []time.Duration{clock.now - expected, clock.now + 1, 0, math.MinInt64} {
		table.HandleStatus(peer, &peerproto.NodeStatus{Echo: echo})
		if table.Refresh(); table.GetView().GetPeer(peer).RoundTrip != expected {
			t.Errorf("after echo %v the round trip is %v, expected %v", echo, table.GetView().GetPeer(peer).RoundTrip, expected)
		}
	}
}

func TestNodeIsIsolatedWithoutAPathToAQuorum(t *testing.T) {
	self, second, third := getFirstNode(1), getFirstNode(2), getFirstNode(3)
	for name, test := range map[string]struct {
		heardBySecond []cluster.NodeID
		expected      bool
	}{
		"the peer can relay":          {[]cluster.NodeID{self, second, third}, false},
		"the peer is cut off too":     {[]cluster.NodeID{self, second}, true},
		"the peer does not hear self": {[]cluster.NodeID{second, third, getFirstNode(4)}, true},
	} {
		table, _ := newTestTable(map[cluster.NodeID]*peerproto.NodeStatus{second: {Responsive: test.heardBySecond}})
		if actual := table.GetView().IsIsolated; actual != test.expected {
			t.Errorf("%s: IsIsolated = %t, expected %t", name, actual, test.expected)
		}
	}
}

func TestOnlyANodeWithoutReplicasLeavesDrained(t *testing.T) {
	drained, draining, empty := getFirstNode(2), getFirstNode(3), getFirstNode(4)
	table, _ := newTestTable(map[cluster.NodeID]*peerproto.NodeStatus{
		drained: {IsDraining: true}, draining: {IsDraining: true, Shards: []peerproto.ShardStatus{{}}}, empty: {},
	})
	for id, expected := range map[cluster.NodeID]bool{drained: true, draining: false, empty: false} {
		if table.HandleDisconnect(id); table.HasLeftDrained(id) != expected {
			t.Errorf("HasLeftDrained(%s) = %t, expected %t", id, !expected, expected)
		}
	}
	if table.HandleConnect(drained); table.HasLeftDrained(drained) {
		t.Error("a node that has returned still counts as drained")
	}
}

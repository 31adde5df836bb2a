package placement

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

var stalledCPU = CPUSample{CoreCount: 8, Utilization: 1, LostShare: 0.9}

// statusSender delivers one table's statuses, with the round trip that drawRoundTrip returns.
type statusSender struct {
	from          cluster.NodeID
	tables        map[cluster.NodeID]*peers.Table
	drawRoundTrip func(a, b cluster.NodeID) time.Duration
}

func (s statusSender) Send(to cluster.NodeID, _ cluster.Shard, message peerproto.Message) {
	status := message.(*peerproto.NodeStatus)
	status.Echo = status.SentAt - s.drawRoundTrip(s.from, to)
	s.tables[to].HandleStatus(s.from, status)
}

// findUnfit exchanges statuses among five nodes and a sibling of node 3.1 that holds no replica. It
// returns the operators that are unfit to lead at any time after the first second.
func findUnfit(duration time.Duration, drawRoundTrip func(a, b cluster.NodeID) time.Duration) (unfit cluster.OperatorSet) {
	nodes := []cluster.NodeID{getFirstNode(1), getFirstNode(2), getFirstNode(3), getFirstNode(4), getFirstNode(5), cluster.NewNodeID(3, 2)}
	clock, tables := &testClock{now: time.Hour}, map[cluster.NodeID]*peers.Table{}
	assessors := map[cluster.NodeID]*Assessor{}
	for _, id := range nodes {
		assessors[id] = NewAssessor(id)
		tables[id] = peers.NewTable(id, 1, clock, statusSender{id, tables, drawRoundTrip})
		for _, peer := range nodes {
			tables[id].HandleConnect(peer)
		}
	}
	for ; clock.now < time.Hour+duration; clock.now += peers.StatusInterval {
		for i, id := range nodes {
			tables[id].Refresh()
			view := tables[id].GetView()
			if assessors[id].Health >= peerproto.HealthSlow && clock.now > time.Hour+time.Second {
				unfit = unfit.With(id.Operator())
			}
			latency, _ := view.ComputeMeanQuorumRoundTrip(id)
			assessors[id].Update(view, Measurement{Latency: latency})
			own := peerproto.NodeStatus{Latency: latency}
			if i < cluster.OperatorCount {
				own.Shards = []peerproto.ShardStatus{{}}
			}
			tables[id].Broadcast(own)
		}
	}
	return unfit
}

func TestSharedQueueingMakesNoNodeUnfit(t *testing.T) {
	for _, queueing := range []time.Duration{10, 30, 40, 50, 80, 150, 300} {
		// Operator 0 does not exist, so that all nodes are loaded.
		for _, idle := range []cluster.Operator{0, 1} {
			random := rand.New(rand.NewPCG(uint64(queueing), uint64(idle)))
			unfit := findUnfit(time.Minute, func(a, b cluster.NodeID) time.Duration {
				roundTrip := time.Millisecond
				for _, end := range []cluster.NodeID{a, b} {
					if end.Operator() != idle {
						roundTrip += time.Duration(random.Int64N(int64(2 * queueing * time.Millisecond)))
					}
				}
				return roundTrip
			})
			if unfit != 0 {
				t.Errorf("a mean queueing of %d ms with idle operator %d made the operators %05b unfit, expected none", queueing, idle, unfit)
			}
		}
	}
}

func TestOnlyANodeWithASlowQuorumIsUnfit(t *testing.T) {
	// Node 1.1 is near one other voter, and near a node that holds no replica.
	unfit := findUnfit(2*time.Second, func(a, b cluster.NodeID) time.Duration {
		if other := max(a, b); min(a, b) == getFirstNode(1) && other != getFirstNode(2) && other != cluster.NewNodeID(3, 2) {
			return 200 * time.Millisecond
		}
		return 70 * time.Millisecond
	})
	if unfit != cluster.NewOperatorSet(1) {
		t.Errorf("the operators %05b are unfit, expected only operator 1", unfit)
	}
}

func TestLeaderOfADominantShardMayBeTwiceAsSlow(t *testing.T) {
	const latency = 6 * time.Millisecond
	m := newModel(0, 1)
	m.requests, m.leaders[0] = [testShardCount]uint64{20_000}, 1
	for _, node := range m.nodes {
		node.status.Latency, node.status.QuorumRoundTrip = latency, latency
	}
	isLate := func(operator int, own time.Duration) bool {
		return NewAssessor(getFirstNode(operator)).computeLateness(m.buildView(), own) > 0
	}
	if leader, follower, slowLeader := isLate(1, latency*5/2), isLate(2, latency*5/2), isLate(1, 4*latency); leader || !follower || !slowLeader {
		t.Errorf("late are the leader: %t, an equally slow follower: %t, a slower leader: %t; expected the last two", leader, follower, slowLeader)
	}
}

func TestDominantShardDoesNotDoubleThePropagationDelay(t *testing.T) {
	const roundTrip = 75 * time.Millisecond
	m := newModel(0, 1)
	m.requests, m.leaders[0] = [testShardCount]uint64{20_000}, 1
	for _, node := range m.nodes {
		node.status.Latency, node.status.QuorumRoundTrip = roundTrip, roundTrip
	}
	for latency, expected := range map[time.Duration]bool{roundTrip + 50*time.Millisecond: false, 2 * roundTrip: true} {
		if actual := NewAssessor(getFirstNode(1)).computeLateness(m.buildView(), latency) > 0; actual != expected {
			t.Errorf("a leader with a latency of %v is late: %t, expected %t", latency, actual, expected)
		}
	}
}

func TestHealthFollowsTheCurrentLatency(t *testing.T) {
	const usual = 5 * time.Millisecond
	m := newModel(0, 1)
	for _, node := range m.nodes {
		node.status.Latency, node.status.QuorumRoundTrip = usual, usual
	}
	view, assessor := m.buildView(), NewAssessor(getFirstNode(1))
	for i, step := range []struct {
		measured      Measurement
		intervalCount int
		expected      peerproto.Health
	}{
		{Measurement{Latency: 150 * time.Millisecond, CPUDelay: 150 * time.Millisecond, CPU: stalledCPU}, 1, peerproto.HealthGood},
		{Measurement{Latency: usual}, 1, peerproto.HealthGood},
		{Measurement{Latency: 150 * time.Millisecond}, 1, peerproto.HealthGood},
		{Measurement{Latency: 150 * time.Millisecond}, 1, peerproto.HealthSlow},
		{Measurement{Latency: 150 * time.Millisecond, CPUDelay: 90 * time.Millisecond, CPU: stalledCPU}, 3, peerproto.HealthSlow},
		{Measurement{Latency: 150 * time.Millisecond, CPUDelay: 90 * time.Millisecond, CPU: stalledCPU}, 1, peerproto.HealthStarved},
		{Measurement{Latency: usual}, 1, peerproto.HealthRecovering},
		{Measurement{Latency: usual, IsBehind: true}, 1, peerproto.HealthBehind},
		{Measurement{Latency: usual}, recoveryIntervalCount + 1, peerproto.HealthGood},
	} {
		for range step.intervalCount {
			assessor.Update(view, step.measured)
		}
		if assessor.Health != step.expected {
			t.Errorf("step %d: the health is %v, expected %v", i, assessor.Health, step.expected)
		}
	}
}

// A starved node reads its peers' statuses too late, and so takes them for unresponsive.
func TestStarvedNodeStaysStarvedWithoutResponsivePeers(t *testing.T) {
	m := newModel(0, 1)
	for _, node := range m.nodes {
		node.status.Latency = 5 * time.Millisecond
	}
	assessor, starved := NewAssessor(getFirstNode(1)), Measurement{Latency: 2 * time.Second, CPUDelay: 2 * time.Second, CPU: stalledCPU}
	assessor.Update(m.buildView(), starved)
	m.nodes = m.nodes[:1]
	if assessor.Update(m.buildView(), starved); assessor.Health != peerproto.HealthStarved {
		t.Errorf("the health is %v, expected %v", assessor.Health, peerproto.HealthStarved)
	}
	if assessor.Update(m.buildView(), Measurement{Latency: time.Millisecond}); assessor.Health != peerproto.HealthRecovering {
		t.Errorf("without a CPU delay the health is %v, expected %v", assessor.Health, peerproto.HealthRecovering)
	}
}

func TestOwnLoadMakesNoNodeSlow(t *testing.T) {
	m := newModel(0, 1)
	for _, node := range m.nodes {
		node.status.Latency = 5 * time.Millisecond
	}
	busyCPU := CPUSample{CoreCount: 8, Utilization: 1}
	for name, test := range map[string]struct {
		measured Measurement
		expected peerproto.Health
	}{
		"queues":                 {Measurement{Latency: 400 * time.Millisecond, CPUDelay: 100 * time.Millisecond, CPU: busyCPU}, peerproto.HealthGood},
		"upload":                 {Measurement{Latency: 60 * time.Millisecond, UploadDelay: 55 * time.Millisecond}, peerproto.HealthGood},
		"queues and a slow disk": {Measurement{Latency: 400 * time.Millisecond, CPUDelay: 30 * time.Millisecond, CPU: busyCPU}, peerproto.HealthSlow},
	} {
		view, assessor := m.buildView(), NewAssessor(getFirstNode(1))
		for range 20 {
			assessor.Update(view, test.measured)
		}
		if assessor.Health != test.expected {
			t.Errorf("%s: the health is %v, expected %v", name, assessor.Health, test.expected)
		}
	}
}

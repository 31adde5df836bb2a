package placement

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// settlingTime suffices for one node to give up all shards, one in each review.
const settlingTime = (testShardCount + 4) * leaderReviewInterval

func TestLeadersConvergeToEvenLoadsAndStay(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(20) {
		m := newModel(seed, 1)
		m.runFor(settlingTime)
		if highest, bound := m.measureUtilization(); highest > 1.2*bound {
			t.Errorf("seed %d: the busiest node has %.2f times the optimal utilization, expected at most 1.2", seed, highest/bound)
		}
		m.noisePercent = 5
		if transferCount, _ := m.runFor(25 * time.Second); transferCount > 0 {
			t.Errorf("seed %d: noise of 5%% caused %d transfers in 25 s", seed, transferCount)
		}
	}
}

func TestLeadersConvergeOnUnequalNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(40) {
		m := newModel(seed, 1)
		for _, node := range m.nodes {
			node.status.Capacity = testCapacity >> m.random.IntN(7)
		}
		m.runFor(settlingTime)
		if transferCount, _ := m.runFor(10 * time.Second); transferCount > 0 {
			t.Errorf("seed %d: %d leaders moved after %v", seed, transferCount, settlingTime)
		}
	}
}

func TestUnfitNodeGivesUpAllShardsAtOnce(t *testing.T) {
	for name, degrade := range map[string]func(*peerproto.NodeStatus){
		"stopping": func(status *peerproto.NodeStatus) { status.IsStopping = true },
		"slow":     func(status *peerproto.NodeStatus) { status.Health = peerproto.HealthSlow },
	} {
		for seed := range uint64(20) {
			m := newModel(seed, 1)
			degrade(&m.nodes[0].status)
			degrade(&m.nodes[1].status)
			for round := range 6 {
				m.runFor(leaderReviewInterval)
				if _, led := m.sumLoads(); led[0] != 0 || led[1] != 0 {
					t.Fatalf("seed %d: two %s nodes lead the loads %v after round %d", seed, name, led[:2], round)
				}
			}
		}
	}
}

func TestSlowNodeGetsNoShardWhileMostOthersAreCold(t *testing.T) {
	m := newModel(0, 1)
	m.nodes[0].status.Health = peerproto.HealthSlow
	for _, node := range m.nodes[1:] {
		node.status.Health = peerproto.HealthRecovering
		m.runFor(2 * time.Second)
		if _, led := m.sumLoads(); led[0] != 0 {
			t.Fatalf("the slow node leads the load %v after the return of node %v", led[0], node.id)
		}
	}
}

func TestLastGoodNodeDoesNotGetAllShardsOfASlowOne(t *testing.T) {
	m := newModel(0, 1)
	for shard := range m.leaders {
		m.leaders[shard], m.requests[shard] = 1, 1000
	}
	m.nodes[0].status.Health = peerproto.HealthSlow
	for _, node := range m.nodes[1:4] {
		node.status.Health = peerproto.HealthRecovering
	}
	m.runFor(leaderReviewInterval)
	if held, led := m.sumLoads(); led[0] != 0 || slices.Max(led) > held[0]/3 {
		t.Errorf("the nodes lead the loads %v, expected none at the first and at most a third of %v at any other", led, held[0])
	}
}

func TestTwoNodesCannotAttractAllLeaders(t *testing.T) {
	m := newModel(0, 1)
	m.runFor(settlingTime)
	for _, node := range m.nodes {
		node.status.Delay = 50 * time.Millisecond
	}
	for _, node := range m.nodes[cluster.Threshold:] {
		node.status.Capacity, node.status.Delay = math.MaxUint64/200, 0
	}
	if transferCount, _ := m.runFor(4 * time.Second); transferCount > 0 {
		t.Errorf("%d leaders moved although a majority has the same capacity and delay", transferCount)
	}
}

func TestNodeWithAWrongClockOrAMissingLinkGetsNoShard(t *testing.T) {
	m := newModel(0, 1)
	for shard := range m.leaders {
		m.leaders[shard] = 1
	}
	m.nodes[3].status.Responsive = m.nodes[3].status.Responsive[:4]
	m.nodes[4].status.WallTime += time.Hour.Milliseconds()
	m.runFor(settlingTime)
	if _, led := m.sumLoads(); slices.Index(led, 0) != 3 || led[4] != 0 {
		t.Errorf("the nodes lead the loads %v, expected none on only the last two", led)
	}
}

func TestOnlyALastingPartitionMovesLeaders(t *testing.T) {
	m := newModel(0, 1)
	m.runFor(settlingTime)
	m.nodes[0].status.Responsive = m.nodes[0].status.Responsive[:4]
	if transferCount, _ := m.runFor(time.Second); transferCount > 0 {
		t.Errorf("%d leaders moved in the first second", transferCount)
	}
	m.runFor(leaderReviewInterval)
	if _, led := m.sumLoads(); led[0] != 0 {
		t.Errorf("the node that lacks a link leads the load %v", led[0])
	}
}

func TestLeaderWithABareQuorumGivesUpItsShardsSooner(t *testing.T) {
	m := newModel(0, 1)
	m.runFor(settlingTime)
	m.nodes[0].status.Responsive = m.nodes[0].status.Responsive[:cluster.Threshold]
	for _, elapsed := range []time.Duration{0, 2 * peers.StatusInterval, bareQuorumTimeout} {
		if transfers := m.nodes[0].leaders.Review(m.now+elapsed, m.buildView(), (m.now + elapsed).Milliseconds()); (len(transfers) > 0) != (elapsed == bareQuorumTimeout) {
			t.Errorf("%d leaders move after %v", len(transfers), elapsed)
		}
	}
}

// A starved node is silent for longer than the timeout, and each of its peers hears it at other times.
func TestLinkToAStarvedNodeAttractsNoShard(t *testing.T) {
	m := newModel(0, 1)
	for _, starved := range m.nodes[cluster.Threshold:] {
		starved.status.Health = peerproto.HealthStarved
	}
	m.runFor(settlingTime)
	for _, node := range m.nodes[:2] {
		node.status.Responsive = node.status.Responsive[:cluster.Threshold]
	}
	if transferCount, _ := m.runFor(4 * time.Second); transferCount > 0 {
		t.Errorf("%d leaders moved, expected none", transferCount)
	}
}

func TestNewLeaderKeepsItsShardsForItsTenure(t *testing.T) {
	m := newModel(0, 1)
	m.runFor(settlingTime)
	previous := m.leaders
	for shard := range m.leaders {
		m.leaders[shard] = 1
	}
	m.runFor(minTenure - leaderReviewInterval)
	for shard, leader := range m.leaders {
		if previous[shard] != 1 && leader != 1 {
			t.Fatalf("shard %d has moved again, to operator %d", shard, leader)
		}
	}
}

// Operator 5 is down, and only operator 1's logs start at a checkpoint. Its draining node has a learner for each shard that it leads.
func TestDrainTransfersEachBlockedShardOnce(t *testing.T) {
	for seed := range uint64(10) {
		m := newModel(seed, 2)
		drained, learner, fourth := m.nodes[0], m.nodes[1], m.nodes[6]
		voters := []*modelNode{drained, m.nodes[2], m.nodes[4]}
		fourth.status.Health = peerproto.HealthBehind
		countTransfers := func(others ...*modelNode) (count int) {
			m.nodes = slices.Concat(voters, others)
			for end := m.now + 4*time.Second; m.now < end; m.now += leaderReviewInterval {
				view := m.buildView()
				for _, node := range voters {
					for _, transfer := range node.leaders.Review(m.now, view, m.now.Milliseconds()) {
						m.leaders[transfer.Shard] = transfer.To.Operator()
						count++
					}
				}
			}
			return count
		}
		for shard := range m.leaders {
			m.leaders[shard] = 2
		}
		m.baseIndexes[0] = 100
		for range 2 * settlingTime / (4 * time.Second) {
			countTransfers()
		}
		if drained.status.IsDraining = true; countTransfers(learner) > 0 {
			t.Errorf("seed %d: leaders moved before any replay began", seed)
		}
		for shard, leader := range m.leaders {
			if leader == 1 {
				learner.status.Shards = append(learner.status.Shards, peerproto.ShardStatus{Shard: cluster.Shard(shard)})
			}
		}
		if countTransfers(learner) == 0 || slices.Contains(m.leaders[:], 1) {
			t.Errorf("seed %d: the leaders are %v, expected transfers of all shards of operator 1", seed, m.leaders)
		}
		if count := countTransfers() + countTransfers(learner, fourth) + countTransfers(learner); count > 0 {
			t.Errorf("seed %d: a flapping learner and fourth operator caused %d transfers", seed, count)
		}
	}
}

func TestBannedOperatorLeadsNoShard(t *testing.T) {
	for seed := range uint64(10) {
		m := newModel(seed, 1)
		for _, node := range m.nodes[1:4] {
			node.status.Banned = cluster.NewOperatorSet(1)
		}
		for round := range 8 {
			m.runFor(leaderReviewInterval)
			if _, led := m.sumLoads(); led[0] != 0 {
				t.Fatalf("seed %d: the banned operator leads the load %v after round %d", seed, led[0], round)
			}
		}
	}
}

func TestOnlyABusyOrSlowNodeTransfersToDistantSuccessors(t *testing.T) {
	for name, test := range map[string]struct {
		roundTrip        time.Duration
		requestRate      uint64
		delay            time.Duration
		isStopping       bool
		expectsTransfers bool
	}{
		"near":                 {roundTrip: 70 * time.Millisecond, requestRate: 5, expectsTransfers: true},
		"distant":              {roundTrip: 220 * time.Millisecond, requestRate: 5},
		"distant and busy":     {roundTrip: 220 * time.Millisecond, requestRate: 500, expectsTransfers: true},
		"distant and slow":     {roundTrip: 220 * time.Millisecond, requestRate: 5, delay: 100 * time.Millisecond, expectsTransfers: true},
		"distant and stopping": {roundTrip: 220 * time.Millisecond, requestRate: 5, isStopping: true, expectsTransfers: true},
	} {
		m := newModel(0, 1)
		for shard := range testShardCount {
			m.leaders[shard], m.requests[shard] = 1, test.requestRate
		}
		for _, node := range m.nodes {
			node.status.QuorumRoundTrip = test.roundTrip
		}
		m.nodes[0].status.Delay, m.nodes[0].status.IsStopping = test.delay, test.isStopping
		if transferCount, _ := m.runFor(settlingTime); (transferCount > 0) != test.expectsTransfers {
			t.Errorf("%s: %d leaders moved", name, transferCount)
		}
		if transferCount, _ := m.runFor(4 * time.Second); transferCount > 0 {
			t.Errorf("%s: %d leaders moved after %v", name, transferCount, settlingTime)
		}
	}
}

package placement

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var (
	seedCount  = flag.Uint64("seeds", 1, "the number of seeds of each simulation of the planner")
	steadyTime = flag.Duration("steady-time", 10*time.Second, "how long a settled placement must stay")
)

// newLoadedModel returns a cluster that has spread its shards while it was idle, and now has the given mean utilization. The
// largest of 30,000 businesses has 9% of the requests. Reports are up to 5% wrong, and up to a review old.
func newLoadedModel(seed uint64, nodesPerOperator int, utilization float64) *model {
	m := newModel(seed, nodesPerOperator)
	clear(m.requests[:])
	m.runFor(8 * time.Second)
	const businessCount, harmonicSum = 30_000, 10.9
	total := utilization * float64(len(m.nodes)) * testCapacity / (cluster.OperatorCount + leaderCost)
	var rates [testShardCount]float64
	for rank := range businessCount {
		rates[m.random.IntN(testShardCount)] += total / harmonicSum / float64(rank+1)
	}
	for shard, rate := range rates {
		m.requests[shard] = uint64(rate)
	}
	m.noisePercent, m.staleViewCount = 5, 1
	clear(m.changeCounts[:])
	return m
}

// measureUtilization returns that of the busiest node, and a lower bound for it: the mean, or that of leading only the largest shard.
func (m *model) measureUtilization() (highest, bound float64) {
	held, led := m.sumLoads()
	var totalLoad, totalCapacity float64
	for i, node := range m.nodes {
		load, capacity := held[i]+leaderCost*led[i], float64(node.status.Capacity)
		highest, totalLoad, totalCapacity = max(highest, load/capacity), totalLoad+load, totalCapacity+capacity
	}
	return highest, max(totalLoad/totalCapacity, (1+leaderCost)*float64(slices.Max(m.requests[:]))/testCapacity)
}

// settle runs until nothing has moved for longer than a shard is settling, and then requires that nothing moves for steadyTime.
func (m *model) settle(t *testing.T) (transferCount, moveCount int, duration time.Duration) {
	t.Helper()
	const timeout = 3 * time.Minute
	start := m.now
	for m.now-start-duration < 2*firstBackoff+5*time.Second {
		if transfers, moves := m.runFor(time.Second); transfers+moves > 0 {
			transferCount, moveCount, duration = transferCount+transfers, moveCount+moves, m.now-start
		}
		if duration > timeout {
			t.Fatalf("%d leaders and %d replicas have moved in %v, without an end", transferCount, moveCount, timeout)
		}
	}
	if transfers, moves := m.runFor(*steadyTime); transfers+moves > 0 {
		t.Errorf("%d leaders and %d replicas moved in %v of steady load", transfers, moves, *steadyTime)
	}
	return transferCount, moveCount, duration
}

func runModelSeeds(t *testing.T, name string, test func(t *testing.T, seed uint64)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint(name, " seed ", seed), func(t *testing.T) {
			t.Parallel()
			test(t, seed)
		})
	}
}

// A tenth of the nodes has lost a third of its CPU. The load is what the largest shard's leader can carry at most.
func TestPlanConvergesFromFiveToAHundredNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	for nodesPerOperator, utilization := range map[int]float64{1: 0.8, 2: 0.75, 4: 0.6, 8: 0.3, 20: 0.12} {
		runModelSeeds(t, fmt.Sprint(nodesPerOperator*cluster.OperatorCount, " nodes"), func(t *testing.T, seed uint64) {
			m := newLoadedModel(seed, nodesPerOperator, utilization)
			for _, index := range m.random.Perm(len(m.nodes))[:(len(m.nodes)+9)/10] {
				m.nodes[index].status.Capacity = testCapacity * 2 / 3
			}
			before, _ := m.measureUtilization()
			transferCount, moveCount, duration := m.settle(t)
			highest, bound := m.measureUtilization()
			t.Logf("%d transfers and %d moves in %v, utilization from %.2f to %.2f, bound %.2f", transferCount, moveCount, duration, before, highest, bound)
			if highest > max(1, 1.15*bound) || slices.Max(m.changeCounts[:]) > 4 {
				t.Errorf("the busiest node has the utilization %.2f, and a shard changed its leader %d times", highest, slices.Max(m.changeCounts[:]))
			}
		})
	}
}

func TestFaultAndReturnChangeALeaderAtMostTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	runModelSeeds(t, "half load", func(t *testing.T, seed uint64) {
		m := newLoadedModel(seed, 1, 0.5)
		m.settle(t)
		clear(m.changeCounts[:])
		all := m.nodes
		m.removeFirstNode()
		m.removeFirstNode()
		for shard, leader := range m.leaders {
			if leader <= 2 {
				m.leaders[shard], m.changeCounts[shard] = cluster.Operator(3+m.random.IntN(3)), 1
			}
		}
		m.settle(t)
		m.nodes = all
		for _, node := range m.nodes {
			node.status.Responsive = all[0].status.Responsive
		}
		if transferCount, _ := m.runFor((minImbalanceReviews + 1) * leaderReviewInterval); transferCount > 2*cluster.Threshold {
			t.Errorf("%d leaders moved right after the return, expected one for each survivor and review", transferCount)
		}
		m.settle(t)
		if highest, bound := m.measureUtilization(); slices.Max(m.changeCounts[:]) > 2 || highest > 1.4*bound {
			t.Errorf("the shards changed their leaders %v times, and the busiest node has the utilization %.2f", m.changeCounts, highest)
		}
	})
}

func TestDistantNodeLeadsOnlyWhatTheOthersCannot(t *testing.T) {
	slowtest.SkipIfShort(t)
	for utilization, expectsShards := range map[float64]bool{0.05: false, 0.5: false, 0.85: true} {
		runModelSeeds(t, fmt.Sprint("utilization ", utilization), func(t *testing.T, seed uint64) {
			m := newLoadedModel(seed, 1, utilization)
			for i, delay := range []time.Duration{36, 33, 36, 38, 55} {
				m.nodes[i].status.Delay = delay * time.Millisecond
			}
			m.settle(t)
			if _, led := m.sumLoads(); (led[4] > 0) != expectsShards || slices.Min(led[:4]) == 0 {
				t.Errorf("the nodes lead the loads %v", led)
			}
		})
	}
}

// Whichever node leads the largest shard becomes slow, so no move helps.
func TestMovesThatDoNotHelpBecomeRare(t *testing.T) {
	slowtest.SkipIfShort(t)
	m := newLoadedModel(0, 1, 0.3)
	largest := slices.Index(m.requests[:], slices.Max(m.requests[:]))
	m.noisePercent = 0
	for range 5 * time.Minute / time.Second {
		for _, node := range m.nodes {
			if node.status.Delay = 0; node.id.Operator() == m.leaders[largest] {
				node.status.Delay = 100 * time.Millisecond
			}
		}
		m.runFor(time.Second)
	}
	// Two changes are free, and the next wait for 10, 20, 40 and 80 s.
	if count := slices.Max(m.changeCounts[:]); m.changeCounts[largest] < 3 || count > 6 {
		t.Errorf("in 5 minutes the largest shard changed its leader %d times, and another %d times, expected 3 to 6", m.changeCounts[largest], count)
	}
}

func TestOverloadOfAllNodesCopiesNoReplica(t *testing.T) {
	slowtest.SkipIfShort(t)
	runModelSeeds(t, "ten nodes", func(t *testing.T, seed uint64) {
		if _, moveCount, _ := newLoadedModel(seed, 2, 1.5).settle(t); moveCount > 0 {
			t.Errorf("%d replicas moved to nodes without spare capacity", moveCount)
		}
	})
}

func TestTwoSlowNodesOfAGroupMoveNoReplica(t *testing.T) {
	slowtest.SkipIfShort(t)
	runModelSeeds(t, "ten nodes", func(t *testing.T, seed uint64) {
		m := newLoadedModel(seed, 2, 0.4)
		m.settle(t)
		for _, node := range []*modelNode{m.nodes[0], m.nodes[2]} {
			node.status.Capacity, node.status.Delay = testCapacity*3/5, 50*time.Millisecond
		}
		if transferCount, moveCount, _ := m.settle(t); transferCount == 0 || moveCount > 0 {
			t.Errorf("%d leaders and %d replicas moved, expected only leaders", transferCount, moveCount)
		}
	})
}

func TestRecoveringNodeGetsNoShard(t *testing.T) {
	m := newModel(0, 1)
	for shard := range m.leaders {
		m.leaders[shard] = 1
	}
	m.nodes[4].status.Health = peerproto.HealthRecovering
	m.runFor(10 * time.Second)
	if _, led := m.sumLoads(); slices.Index(led, 0) != 4 {
		t.Errorf("the nodes lead the loads %v, expected none on only the last", led)
	}
}

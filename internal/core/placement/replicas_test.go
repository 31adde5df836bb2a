package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// computeExpectedLoads returns each shard's load, plus the cost of leading what exceeds one node's even share.
// It reads the model and not the view, so that it is independent of computeReplicaLoads.
func (m *model) computeExpectedLoads(activeCount int) (loads []float64) {
	var total float64
	for _, rate := range m.requests {
		total += computeShardLoad(rate)
	}
	for _, rate := range m.requests {
		excess := max(0, computeShardLoad(rate)-total/float64(activeCount*cluster.OperatorCount))
		loads = append(loads, computeShardLoad(rate)+leaderCost*excess)
	}
	return loads
}

func TestReplicasConvergeToEvenLoads(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(20) {
		nodeCount := 2 + int(seed%4)
		m := newModel(seed, nodeCount)
		drainingIndex := m.random.IntN(3) - 1
		if drainingIndex >= 0 {
			m.nodes[drainingIndex].status.IsDraining = true
		}
		m.runFor(8 * time.Second)
		activeCount := nodeCount
		if drainingIndex >= 0 {
			activeCount--
		}
		held, shardLoads := make([]float64, nodeCount), m.computeExpectedLoads(activeCount)
		for shard, load := range shardLoads {
			held[m.voters[shard][0]-1] += load
		}
		if drainingIndex >= 0 {
			if held[drainingIndex] != 0 {
				t.Fatalf("seed %d: the draining node holds the load %v", seed, held[drainingIndex])
			}
			held = slices.Delete(held, drainingIndex, drainingIndex+1)
		}
		if bound := max(slices.Min(held)*3/2, slices.Max(shardLoads)); slices.Max(held) > bound {
			t.Errorf("seed %d: the nodes hold the loads %v, expected at most %v", seed, held, bound)
		}
	}
}

// The largest of 30,000 businesses has 9% of the requests, as in workloads/scale-out.json.
func TestLargeClusterSettlesSoonAfterTheLoadStarts(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(6) {
		m := newModel(seed, 4<<(seed%2))
		clear(m.requests[:])
		m.runFor(6 * time.Second)
		var totalLoad float64
		for rank := range uint64(30_000) {
			m.requests[m.random.IntN(testShardCount)] += 30_000 / (rank + 1)
			totalLoad += float64(30_000 / (rank + 1))
		}
		m.noisePercent = 3
		transferCount, moveCount := m.runFor(10 * time.Second)
		lateTransferCount, lateMoveCount := m.runFor(6 * time.Second)
		held, led := m.sumLoads()
		var highest float64
		for i := range held {
			highest = max(highest, held[i]+leaderCost*led[i])
		}
		// No placement goes below the mean, or below the load of a node that only leads the largest shard.
		optimum := max((cluster.OperatorCount+leaderCost)*totalLoad/float64(len(m.nodes)), (1+leaderCost)*float64(slices.Max(m.requests[:])))
		t.Logf("%d nodes: %d and %d transfers, %d and %d moves, %.2f times the optimum", len(m.nodes), transferCount, lateTransferCount, moveCount, lateMoveCount, highest/optimum)
		if highest > 1.4*optimum || lateTransferCount+lateMoveCount > len(m.nodes)/4 {
			t.Errorf("seed %d: expected at most 1.4 times the optimum, and %d changes after 10 s", seed, len(m.nodes)/4)
		}
	}
}

// removeFirstNode also removes the node from those that the others hear.
func (m *model) removeFirstNode() {
	m.nodes = m.nodes[1:]
	for _, node := range m.nodes {
		node.status.Responsive = node.status.Responsive[1:]
	}
}

func TestOneSiblingTakesOverEachReplicaOfALostNode(t *testing.T) {
	m := newModel(0, 4)
	for shard := range m.leaders {
		m.leaders[shard] = 2
	}
	m.removeFirstNode()
	m.nodes[0].status.IsDraining = true
	var joinCounts [testShardCount]int
	for _, node := range m.nodes[:3] {
		early, _ := node.replicas.Review(m.now, m.buildView())
		joins, _ := node.replicas.Review(m.now+takeoverDelay, m.buildView())
		if len(early) > 0 || node.status.IsDraining && len(joins) > 0 {
			t.Errorf("node %v joined the shards %v at once and %v later", node.id, early, joins)
		}
		for _, shard := range joins {
			joinCounts[shard]++
		}
	}
	if slices.Min(joinCounts[:]) != 1 || slices.Max(joinCounts[:]) != 1 {
		t.Errorf("the shards were joined %v times, expected once each", joinCounts)
	}
}

func TestOperatorsWithEqualNodesConvergeToOnePlacement(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(6) {
		nodeCount := 2 + int(seed%3)
		m := newModel(seed, nodeCount)
		for shard := range m.voters {
			for operator := range m.voters[shard] {
				m.voters[shard][operator] = uint8(1 + m.random.IntN(nodeCount))
			}
		}
		m.noisePercent = 3
		m.runFor(settlingTime)
		for shard, numbers := range m.voters {
			if slices.Min(numbers[:]) != slices.Max(numbers[:]) {
				t.Fatalf("seed %d: shard %d is on the node numbers %v, expected one number", seed, shard, numbers)
			}
		}
	}
}

func TestShardWithManyWalletsGetsRoomBeforeItsTrafficBegins(t *testing.T) {
	m := newModel(0, 4)
	for shard := range m.requests {
		m.requests[shard], m.walletCounts[shard] = 0, 14_000
	}
	m.walletCounts[0] = 150_000
	m.runFor(8 * time.Second)
	for shard, count := range m.walletCounts {
		m.requests[shard] = count / 8
	}
	_, moveCount := m.runFor(4 * time.Second)
	held, _ := m.sumLoads()
	if load := held[m.voters[0][0]-1]; moveCount > 0 || load > 0.75*slices.Max(held) {
		t.Errorf("%d replicas moved, and the largest shard's node holds %v of the loads %v; expected no move and at most 3/4 of the highest", moveCount, load, held[:4])
	}
}

func TestUnbalancedPlacementIsNotCopied(t *testing.T) {
	m := newModel(0, 2)
	clear(m.requests[:])
	for range 20 {
		m.runFor(leaderReviewInterval)
		for shard := range m.voters {
			m.voters[shard][0] = 1
		}
	}
	if held, _ := m.sumLoads(); slices.Max(held[2:]) > 1.5*slices.Min(held[2:]) {
		t.Errorf("the nodes hold the loads %v, expected even ones except at operator 1", held)
	}
}

func TestElectionsDoNotPostponeATakeover(t *testing.T) {
	m := newModel(0, 2)
	sibling := m.nodes[1]
	m.removeFirstNode()
	survivors := m.nodes
	for shard := range m.leaders {
		m.leaders[shard] = 5
	}
	start := m.now
	for minute := range takeoverDelay/time.Minute + 1 {
		m.now, m.nodes = start+minute*time.Minute, survivors
		joins, _ := sibling.replicas.Review(m.now, m.buildView())
		if isDue := m.now-start >= takeoverDelay; (len(joins) > 0) != isDue {
			t.Fatalf("node %v takes over %d replicas %v after the loss of their node", sibling.id, len(joins), m.now-start)
		}
		m.now, m.nodes = m.now+time.Second, survivors[:len(survivors)-2]
		if joins, _ := sibling.replicas.Review(m.now, m.buildView()); len(joins) > 0 {
			t.Fatalf("node %v takes over %d replicas of shards without a leader", sibling.id, len(joins))
		}
	}
}

func TestSiblingThatTheLeaderHearsIsNotReplaced(t *testing.T) {
	m := newModel(0, 2)
	m.nodes = m.nodes[1:]
	for shard := range m.leaders {
		m.leaders[shard] = 5
	}
	for range 3 {
		if joins, _ := m.nodes[0].replicas.Review(m.now, m.buildView()); len(joins) > 0 {
			t.Fatalf("node %v takes over %d replicas", m.nodes[0].id, len(joins))
		}
		m.now += takeoverDelay
	}
}

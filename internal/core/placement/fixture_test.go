package placement

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	testShardCount = 64
	// testCapacity is that of eight cores.
	testCapacity = 8 * coreCapacity
	trueTime     = 1_800_000_000_000
)

type testClock struct{ now time.Duration }

func (c *testClock) GetMonotonicTime() time.Duration { return c.now }
func (c *testClock) GetWallTime() int64              { return trueTime }

func getFirstNode(operator int) cluster.NodeID {
	return cluster.NewNodeID(cluster.Operator(operator), 1)
}

// model is a cluster whose nodes review their placement at once, and so cannot see each other's decisions.
// Each decision takes effect before the next round.
type model struct {
	random       *rand.Rand
	now          time.Duration
	nodes        []*modelNode
	leaders      [testShardCount]cluster.Operator
	voters       [testShardCount][cluster.OperatorCount]uint8
	requests     [testShardCount]uint64
	walletCounts [testShardCount]uint64
	baseIndexes  [cluster.OperatorCount]uint64
	// noisePercent bounds the error of each reported request rate, capacity and delay.
	noisePercent uint64
	// staleViewCount is the number of earlier views from which a node may plan instead, and views holds them.
	staleViewCount int
	views          []*peers.View
	// changeCounts has each shard's changes of leader.
	changeCounts [testShardCount]int
}

type modelNode struct {
	id       cluster.NodeID
	status   peerproto.NodeStatus
	leaders  *Leaders
	replicas *Replicas
}

// newModel returns a new cluster: all replicas are on the first nodes, and the leaders on a few of them.
// The request rates follow a Zipf distribution in a random order.
func newModel(seed uint64, nodesPerOperator int) *model {
	m := &model{random: rand.New(rand.NewPCG(seed, 0)), now: time.Hour}
	var ids []cluster.NodeID
	for operator := range cluster.AllOperators.All() {
		for number := range uint8(nodesPerOperator) {
			ids = append(ids, cluster.NewNodeID(operator, number+1))
		}
	}
	for _, id := range ids {
		status := peerproto.NodeStatus{WallTime: trueTime, Capacity: testCapacity, Responsive: ids}
		m.nodes = append(m.nodes, &modelNode{id, status, NewLeaders(id, testShardCount), NewReplicas(id, testShardCount)})
	}
	largest, leaderCount := []uint64{0, 300, 20_000}[m.random.IntN(3)], 1+m.random.IntN(cluster.OperatorCount)
	for rank, shard := range m.random.Perm(testShardCount) {
		m.requests[shard], m.leaders[shard] = largest/uint64(rank+1), cluster.Operator(1+m.random.IntN(leaderCount))
		m.voters[shard] = [cluster.OperatorCount]uint8{1, 1, 1, 1, 1}
	}
	return m
}

func (m *model) getVoter(shard int, operator cluster.Operator) cluster.NodeID {
	return cluster.NewNodeID(operator, m.voters[shard][operator-1])
}

func (m *model) addNoise(value uint64) uint64 {
	return value * (100 - m.noisePercent + m.random.Uint64N(2*m.noisePercent+1)) / 100
}

func computeShardLoad(requestRate uint64) float64 { return float64(requestRate) + idleShardLoad }

func (m *model) buildView() *peers.View {
	table := peers.NewTable(getFirstNode(1), testShardCount, &testClock{m.now}, nil)
	for _, node := range m.nodes {
		status := node.status
		status.Capacity, status.Delay = m.addNoise(status.Capacity), time.Duration(m.addNoise(uint64(status.Delay)))
		for shard, leader := range m.leaders {
			if m.getVoter(shard, node.id.Operator()) == node.id {
				status.Shards = append(status.Shards, peerproto.ShardStatus{
					Shard: cluster.Shard(shard), Term: 1, Leader: m.getVoter(shard, leader), IsCaughtUp: true, VoterNumbers: m.voters[shard],
					BaseIndex: m.baseIndexes[node.id.Operator()-1], Applied: slices.Max(m.baseIndexes[:]),
					WalletCount: m.walletCounts[shard], Load: m.addNoise(m.requests[shard]),
				})
			}
		}
		table.HandleConnect(node.id)
		table.HandleStatus(node.id, &status)
	}
	table.Refresh()
	return table.GetView()
}

// runFor returns the number of leaders and of replicas that have moved.
func (m *model) runFor(duration time.Duration) (transferCount, moveCount int) {
	for end := m.now + duration; m.now < end; m.now += leaderReviewInterval {
		m.views = append(m.views[max(0, len(m.views)-m.staleViewCount):], m.buildView())
		for _, node := range m.nodes {
			view := m.views[m.random.IntN(len(m.views))]
			for _, transfer := range node.leaders.Review(m.now, view, m.now.Milliseconds()) {
				if m.getVoter(int(transfer.Shard), m.leaders[transfer.Shard]) == node.id {
					m.leaders[transfer.Shard] = transfer.To.Operator()
					m.changeCounts[transfer.Shard]++
					transferCount++
				}
			}
			_, moves := node.replicas.Review(m.now, view)
			for _, move := range moves {
				if m.getVoter(int(move.Shard), node.id.Operator()) == node.id {
					m.voters[move.Shard][move.To.Operator()-1] = move.To.Number()
					moveCount++
				}
			}
		}
	}
	return transferCount, moveCount
}

// sumLoads returns the load that each node holds and leads.
func (m *model) sumLoads() (held, led []float64) {
	held, led = make([]float64, len(m.nodes)), make([]float64, len(m.nodes))
	for i, node := range m.nodes {
		for shard, leader := range m.leaders {
			if m.getVoter(shard, node.id.Operator()) == node.id {
				held[i] += computeShardLoad(m.requests[shard])
			}
			if m.getVoter(shard, leader) == node.id {
				led[i] += computeShardLoad(m.requests[shard])
			}
		}
	}
	return held, led
}

package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// The unit of load and of capacity is the work of a replica for one Solana payment a second.
const (
	// leaderCost is the load that a payment adds to its leader beyond that: HTTP, the agent's signature, the round and the opening.
	leaderCost = 4
	// meanCost is the mean load that a payment puts on its five voters.
	meanCost = 1 + float64(leaderCost)/cluster.OperatorCount
	// baseCost is the load of a Base payment.
	baseCost = 3

	// idleShardLoad is the load that a shard counts for by itself. It spreads the shards of an idle cluster, and keeps
	// noise in a light load from moving them.
	idleShardLoad = 50
	// walletsPerRequest is the number of wallets that count as one request per second. A wallet usually sends
	// far more, so the measured rate decides once there is one.
	walletsPerRequest = 64
	// maxIdleLoad is the mean measured load of the shards up to which a move delays hardly any payment.
	maxIdleLoad = 5
	// minPlannedUtilization is the utilization to which a lighter load is scaled, so that the plan also suits a burst.
	minPlannedUtilization = 0.25
)

const (
	// A node's floor grows to maxFloor while its delay exceeds the tolerated one by up to maxFloorDelay, or a third of the
	// median delay if that is more. The queues of a node that busy add about as much.
	maxFloor      = 0.82
	maxFloorDelay = 10 * time.Millisecond
	// The tolerated delay is that of the median operator, plus a twentieth of it and delayTolerance.
	delayTolerance = 2 * time.Millisecond
)

const (
	// These are fractions of the source's score, by which the target's must stay lower. Moves start at startMargin, or at
	// idleMargin in an idle cluster, and continue down to residualMargin.
	startMargin    = 0.35
	idleMargin     = 1.0 / 8
	residualMargin = 1.0 / 24
	// saturatedMargin is the least that computeStartMargin returns.
	saturatedMargin = 0.125
	// pressingMargin exceeds what noise explains.
	pressingMargin = 0.2
)

// Transfer is a move of a shard's leadership, or of one of its replicas, away from this node.
type Transfer struct {
	Shard cluster.Shard
	To    cluster.NodeID
}

// GetPaymentLoad returns what one payment a second on chain adds to peerproto.ShardStatus.Load.
func GetPaymentLoad(chain api.Chain) uint64 {
	if chain == api.ChainBase {
		return baseCost
	}
	return 1
}

// estimateShardLoad lets shards with many wallets be balanced before their traffic begins.
func estimateShardLoad(shard *peers.ShardView) float64 {
	return float64(max(shard.Load, shard.WalletCount/walletsPerRequest)) + idleShardLoad
}

func isIdle(view *peers.View) bool {
	var total float64
	for id := range cluster.Shard(view.GetShardCount()) {
		total += float64(view.GetShard(id).Load)
	}
	return total <= float64(maxIdleLoad*view.GetShardCount())
}

// A host is a node in a plan.
type host struct {
	id                    cluster.NodeID
	load, capacity, floor float64
}

// predictScore returns the score after a change of the load.
func (h *host) predictScore(loadChange float64) float64 {
	return max(h.floor, (h.load+loadChange)/h.capacity)
}

// A marginFunc returns the fraction of a source's score by which a target's must stay lower.
type marginFunc func(score float64) float64

// computeStartMargin requires less the nearer the source is to saturation: half of its remaining capacity.
func computeStartMargin(score float64) float64 {
	return min(computeUnboundedMargin(score), startMargin)
}

func computeUnboundedMargin(score float64) float64 { return max((1-score)/2/score, saturatedMargin) }

// computeSettlingMargin applies right after changes, so that no placement comes to rest where noise can exceed computeStartMargin.
func computeSettlingMargin(score float64) float64 { return 0.6 * computeStartMargin(score) }

func getIdleMargin(float64) float64 { return idleMargin }

func getPressingMargin(float64) float64 { return pressingMargin }

func getResidualMargin(float64) float64 { return residualMargin }

// computeGain returns by how much a move of load lowers the higher of two hosts' scores, or zero if it misses the margin.
func computeGain(source, target *host, load float64, margin marginFunc) float64 {
	before, after := source.predictScore(0), target.predictScore(load)
	if after > before*(1-margin(before)) {
		return 0
	}
	return before - max(after, (source.load-load)/source.capacity)
}

// A candidate is a shard that could move from source to one of targets, with the load that it would take along.
type candidate struct {
	shard   cluster.Shard
	load    float64
	source  *host
	targets []*host
}

// chooseTarget returns the target that has the lowest score with the shard.
func (c *candidate) chooseTarget() *host {
	return slices.MinFunc(c.targets, func(a, b *host) int {
		return cmp.Or(cmp.Compare(a.predictScore(c.load), b.predictScore(c.load)), cmp.Compare(a.load/a.capacity, b.load/b.capacity))
	})
}

func (c *candidate) computeGain(margin marginFunc) float64 {
	return computeGain(c.source, c.chooseTarget(), c.load, margin)
}

// A plannedMove is a Transfer from any node.
type plannedMove struct {
	Transfer
	from cluster.NodeID
}

// apply updates the hosts' loads.
func (c *candidate) apply() plannedMove {
	target := c.chooseTarget()
	c.source.load -= c.load
	target.load += c.load
	return plannedMove{Transfer{c.shard, target.id}, c.source.id}
}

// balance repeatedly applies the candidate with the highest gain, each at most once.
func balance(candidates []*candidate, margin marginFunc) (moves []plannedMove) {
	candidates = slices.Clone(candidates)
	for {
		bestIndex, bestGain := -1, 0.0
		for i, next := range candidates {
			if gain := next.computeGain(margin); gain > bestGain {
				bestIndex, bestGain = i, gain
			}
		}
		if bestIndex < 0 {
			return moves
		}
		moves = append(moves, candidates[bestIndex].apply())
		candidates = slices.Delete(candidates, bestIndex, bestIndex+1)
	}
}

// hasOwnGain reports whether a candidate from self has a gain beyond margin.
func hasOwnGain(candidates []*candidate, self cluster.NodeID, margin marginFunc) bool {
	return slices.ContainsFunc(candidates, func(next *candidate) bool { return next.source.id == self && next.computeGain(margin) > 0 })
}

// selectOwnMoves returns the moves away from self.
func selectOwnMoves(moves []plannedMove, self cluster.NodeID) (transfers []Transfer) {
	for _, move := range moves {
		if move.from == self {
			transfers = append(transfers, move.Transfer)
		}
	}
	return transfers
}

func getCapacity(peer *peers.Peer) float64 { return float64(max(peer.Status.Capacity, 1)) }

// buildHosts returns the responsive nodes without their loads. No node counts as better than the best one of the median operator.
func buildHosts(view *peers.View) map[cluster.NodeID]*host {
	var capacities []float64
	var delays []time.Duration
	var previous cluster.Operator
	for i := range view.Peers {
		peer := &view.Peers[i]
		if !peer.IsResponsive || peer.Status.IsStopping || len(peer.Status.Shards) == 0 {
			continue
		}
		if operator, last := peer.ID.Operator(), len(delays)-1; operator == previous {
			capacities[last], delays[last] = max(capacities[last], getCapacity(peer)), min(delays[last], getDelay(peer))
		} else {
			capacities, delays, previous = append(capacities, getCapacity(peer)), append(delays, getDelay(peer)), operator
		}
	}
	if len(delays) == 0 {
		capacities, delays = []float64{1}, []time.Duration{maxDelay}
	}
	slices.Sort(capacities)
	slices.Sort(delays)
	// With four operators these are the third best, too.
	maxCapacity, medianDelay := capacities[max(0, len(capacities)-cluster.Threshold)], delays[min(len(delays), cluster.Threshold)-1]
	hosts := make(map[cluster.NodeID]*host, len(view.Peers))
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.IsResponsive {
			excess := getDelay(peer) - medianDelay - medianDelay/20 - delayTolerance
			floor := maxFloor * min(max(excess.Seconds()/max(maxFloorDelay, medianDelay/3).Seconds(), 0), 1)
			hosts[peer.ID] = &host{id: peer.ID, capacity: min(getCapacity(peer), maxCapacity), floor: floor}
		}
	}
	return hosts
}

func getDelay(peer *peers.Peer) time.Duration { return min(max(peer.Status.Delay, 0), maxDelay) }

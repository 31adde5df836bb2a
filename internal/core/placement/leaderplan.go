package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// A payment that a transfer interrupts takes up to twelve round trips. So beyond maxBalancingRoundTrip, a node gets shards
// only if the load is real and not scaled up, or if their leader is delayed.
const maxBalancingRoundTrip = 150 * time.Millisecond

// leaderPlan is one node's part of the plan for all leaders.
type leaderPlan struct {
	// forced holds the shards that the node must give up, and optional those that it should, the highest gain first.
	forced, optional []Transfer
	// isPartitioned says that a transfer is forced because the node reaches too few voters.
	isPartitioned bool
	// isPressing says that a transfer has a gain beyond pressingMargin, and that the node is overloaded or the cluster idle.
	isPressing bool
}

// planLeaders first moves the shards whose leaders must give them up, largest first, and then balances the others.
// The plan has optional transfers only if one from self has a gain beyond margin. It changes hosts.
func planLeaders(view *peers.View, hosts map[cluster.NodeID]*host, self cluster.NodeID, margin marginFunc,
	getMobility func(cluster.Shard) mobility,
) (plan leaderPlan) {
	if !slices.ContainsFunc(view.GetPeer(self).Status.Shards, func(status peerproto.ShardStatus) bool { return status.Leader == self }) {
		return plan
	}
	loads, isScaled := assignLoads(view, hosts)
	shards := listLedShards(view)
	slices.SortStableFunc(shards, func(a, b *ledShard) int { return cmp.Compare(loads[b.id], loads[a.id]) })
	var forced []plannedMove
	var candidates [mobilityFree + 1][]*candidate
	for _, shard := range shards {
		next := &candidate{shard: shard.id, load: leaderCost * loads[shard.id], source: hosts[shard.leader.ID]}
		for _, successor := range shard.successors {
			if shard.mustMove || !isScaled || next.source.floor >= maxFloor || successor.Status.QuorumRoundTrip <= maxBalancingRoundTrip {
				next.targets = append(next.targets, hosts[successor.ID])
			}
		}
		if shard.mustMove {
			forced = append(forced, next.apply())
			plan.isPartitioned = plan.isPartitioned || shard.reachesFewer && shard.leader.ID == self
		} else if len(next.targets) > 0 {
			level := getMobility(shard.id)
			candidates[level] = append(candidates[level], next)
		}
	}
	listLastResorts := func() []*candidate {
		return slices.DeleteFunc(slices.Clone(candidates[mobilityLastResort]), func(next *candidate) bool { return next.source.predictScore(0) < maxFloor })
	}
	movable := slices.Concat(candidates[mobilityFree], listLastResorts())
	if plan.forced = selectOwnMoves(forced, self); hasOwnGain(movable, self, margin) {
		plan.isPressing = (hosts[self].predictScore(0) >= 1 || isIdle(view)) && hasOwnGain(movable, self, getPressingMargin)
		moves := balance(candidates[mobilityFree], getResidualMargin)
		plan.optional = selectOwnMoves(append(moves, balance(listLastResorts(), computeSettlingMargin)...), self)
	}
	return plan
}

// assignLoads adds each shard's load to its voters. isScaled says that the loads were raised to minPlannedUtilization.
func assignLoads(view *peers.View, hosts map[cluster.NodeID]*host) (loads []float64, isScaled bool) {
	var total, totalCapacity, maxCapacity float64
	for id := range cluster.Shard(view.GetShardCount()) {
		loads = append(loads, estimateShardLoad(view.GetShard(id)))
		total += loads[id]
	}
	for i := range view.Peers { // The order of the sum is the same at all nodes.
		if h := hosts[view.Peers[i].ID]; h != nil {
			totalCapacity, maxCapacity = totalCapacity+h.capacity, max(maxCapacity, h.capacity)
		}
	}
	// No placement gives the busiest node less than the mean, or less than the leadership of the largest shard.
	lowestUtilization := max((cluster.OperatorCount+leaderCost)*total/totalCapacity, (1+leaderCost)*slices.Max(loads)/maxCapacity)
	scale := max(1, minPlannedUtilization/lowestUtilization)
	for id := range loads {
		loads[id] *= scale
		reported := view.GetShard(cluster.Shard(id))
		for _, node := range reported.Voters {
			if h := hosts[node]; h != nil && node == reported.Leader {
				h.load += (1 + leaderCost) * loads[id]
			} else if h != nil {
				h.load += loads[id]
			}
		}
	}
	return loads, scale > 1
}

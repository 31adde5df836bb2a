package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// referenceMarginFactor widens the margin up to which an operator copies another's placement, so that the other
	// corrects a growing imbalance first.
	referenceMarginFactor = 1.5
	// copyMargin replaces startMargin. A node with much spare capacity gives replicas only to a nearly empty one.
	copyMargin = 0.6
	// endMarginFactor gives the margin at which moves end. It exceeds residualMargin, because a copy costs more than a transfer.
	endMarginFactor = 0.4
	// maxCopyUtilization is the score with a further replica up to which a node has the spare capacity to copy it.
	maxCopyUtilization = 0.8
)

// replicaPlan is the input for the moves among one operator's nodes. A node counts with an even share of the
// leadership, so no change of leader affects it.
type replicaPlan struct {
	view *peers.View
	// targets are the nodes that take replicas.
	targets []cluster.NodeID
	// equalOperators are those whose targets have the same numbers, this one included.
	equalOperators cluster.OperatorSet
	loads          []float64
	isIdle         bool
}

// planMoves plans the moves of all the operator's nodes, and returns those of this node.
func (r *Replicas) planMoves(now time.Duration, view *peers.View, targets []cluster.NodeID) []Transfer {
	plan := &replicaPlan{view: view, targets: targets, loads: computeReplicaLoads(view, len(targets)), isIdle: isIdle(view)}
	for operator := range cluster.AllOperators.All() {
		hasSameNumber := func(a, b cluster.NodeID) bool { return a.Number() == b.Number() }
		if operator == r.self.Operator() || slices.EqualFunc(listTargets(view, operator), targets, hasSameNumber) {
			plan.equalOperators = plan.equalOperators.With(operator)
		}
	}
	hosts, reference := plan.buildHosts(), plan.findReferencePlacement()
	var moves []plannedMove
	var candidates []*candidate
	for _, next := range r.listCandidates(plan, hosts) {
		if reference != nil {
			next.targets = []*host{hosts[reference[next.shard]]}
		}
		if view.GetPeer(next.source.id).Status.IsDraining {
			moves = append(moves, next.apply())
		} else if (reference != nil || now >= r.tenureEnds[next.shard]) && next.chooseTarget() != next.source {
			candidates = append(candidates, next)
		}
	}
	candidates = slices.DeleteFunc(candidates, func(next *candidate) bool {
		return !plan.isIdle && next.chooseTarget().predictScore(next.load) > maxCopyUtilization
	})
	margin, endMargin := plan.scaleStartMargin(1), plan.scaleStartMargin(endMarginFactor)
	if r.isBalancing {
		margin = endMargin
	}
	if reference != nil {
		for _, next := range candidates {
			moves = append(moves, next.apply())
		}
	} else if hasOwnGain(candidates, r.self, margin) {
		moves = append(moves, balance(candidates, endMargin)...)
	}
	return selectOwnMoves(moves, r.self)
}

func (p *replicaPlan) scaleStartMargin(factor float64) marginFunc {
	if p.isIdle {
		return func(float64) float64 { return factor * idleMargin }
	}
	return func(score float64) float64 { return factor * min(computeUnboundedMargin(score), copyMargin) }
}

// computeReplicaLoads returns the load of each shard's replica, at an operator with nodeCount nodes.
//
// Leadership evens out over the nodes, except that of a shard which exceeds one node's even share. Any of its
// replicas may have to lead it, so each is charged with the excess, and its node holds fewer other shards.
func computeReplicaLoads(view *peers.View, nodeCount int) []float64 {
	loads := make([]float64, view.GetShardCount())
	var evenShare float64
	for shard := range loads {
		loads[shard] = estimateShardLoad(view.GetShard(cluster.Shard(shard)))
		evenShare += loads[shard] / float64(nodeCount*cluster.OperatorCount)
	}
	for shard, load := range loads {
		loads[shard] = meanCost*load + leaderCost*max(0, load-evenShare)
	}
	return loads
}

// buildHosts returns the operator's responsive nodes without their loads.
//
// Operators with the same placement form groups of nodes with one number. A slow node leaves its leaderships to the rest of its
// group, which costs no copy. So it has the group's median capacity, as long as it can follow.
func (p *replicaPlan) buildHosts() map[cluster.NodeID]*host {
	hosts := make(map[cluster.NodeID]*host)
	for i := range p.view.Peers {
		peer := &p.view.Peers[i]
		if !peer.IsResponsive || peer.ID.Operator() != p.targets[0].Operator() {
			continue
		}
		var capacities []float64
		for operator := range p.equalOperators.All() {
			if member := p.view.GetPeer(cluster.NewNodeID(operator, peer.ID.Number())); member != nil {
				capacities = append(capacities, getCapacity(member))
			}
		}
		capacity := getCapacity(peer)
		if slices.Sort(capacities); len(capacities) >= cluster.Threshold {
			capacity = min(capacities[len(capacities)-cluster.Threshold], meanCost*capacity)
		}
		hosts[peer.ID] = &host{id: peer.ID, capacity: capacity}
	}
	return hosts
}

func (p *replicaPlan) listTargetHosts(hosts map[cluster.NodeID]*host) (targets []*host) {
	for _, target := range p.targets {
		targets = append(targets, hosts[target])
	}
	return targets
}

// findReferencePlacement returns the placement on the targets, indexed by shard, that copies the first
// lower-numbered operator with the same node numbers and balanced loads. It returns nil if there is none.
//
// In such groups a node batches its messages for four peers instead of all, and a slow node delays only its
// group. The test of the balance keeps a faulty operator from overloading another's node.
func (p *replicaPlan) findReferencePlacement() []cluster.NodeID {
	own, margin := p.targets[0].Operator(), p.scaleStartMargin(referenceMarginFactor)
	for operator := range p.equalOperators.All() {
		if operator >= own {
			break
		}
		hosts := p.buildHosts()
		var holders []cluster.NodeID
		var candidates []*candidate
		targets := p.listTargetHosts(hosts)
		for id, load := range p.loads {
			shard := cluster.Shard(id)
			if holder := cluster.NewNodeID(own, p.view.GetShard(shard).Voters[operator-1].Number()); slices.Contains(p.targets, holder) {
				hosts[holder].load += load
				holders, candidates = append(holders, holder), append(candidates, &candidate{shard, load, hosts[holder], targets})
			}
		}
		if len(holders) == len(p.loads) && !slices.ContainsFunc(candidates, func(next *candidate) bool { return next.computeGain(margin) > 0 }) {
			return holders
		}
	}
	return nil
}

// listCandidates returns the operator's replicas that are caught up and not moving, largest first. It gives each host the
// load that it has once the moves in progress have ended.
func (r *Replicas) listCandidates(plan *replicaPlan, hosts map[cluster.NodeID]*host) (candidates []*candidate) {
	view, targets := plan.view, plan.listTargetHosts(hosts)
	for id, load := range plan.loads {
		shard := cluster.Shard(id)
		voter := view.GetShard(shard).Voters[r.self.Operator()-1]
		isReceiving := func(node cluster.NodeID) bool {
			status := view.FindShardStatus(node, shard)
			return node != voter && status != nil && !status.IsReplaced
		}
		if i := slices.IndexFunc(r.moves, func(move Transfer) bool { return move.Shard == shard }); i >= 0 {
			hosts[r.moves[i].To].load += load
		} else if i := slices.IndexFunc(plan.targets, isReceiving); i >= 0 {
			targets[i].load += load
		} else if status := view.FindShardStatus(voter, shard); status != nil {
			if hosts[voter].load += load; status.IsCaughtUp {
				candidates = append(candidates, &candidate{shard, load, hosts[voter], targets})
			}
		}
	}
	slices.SortStableFunc(candidates, func(a, b *candidate) int { return cmp.Compare(b.load, a.load) })
	return candidates
}

package placement

import (
	"cmp"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

const (
	// replicaReviewInterval is the period at which a node reviews which replicas it should hold.
	replicaReviewInterval = 200 * time.Millisecond
	// maxMoves bounds the replicas that one node is handing over at once, in a drain or under a light load. Otherwise it is one.
	maxMoves = 8
	// takeoverDelay is how long a node must be gone before its siblings replace its replicas.
	takeoverDelay = 5 * time.Minute
	// siblingTimeout is how long a draining node waits to hear of a sibling before it restores a replica itself.
	siblingTimeout = time.Second
	// A move copies the shard, so an imbalance must last this long for each entry of its log.
	imbalanceDurationPerEntry = 20 * time.Microsecond
	// loadSettlingTime is added for a shard that has requests, until all leaders have measured a new load.
	loadSettlingTime = 3 * time.Second
	// busyMoveFactor lengthens the wait of such a shard, because the copy slows its payments meanwhile.
	busyMoveFactor = 50
	// replicaTenure is how long a replica that has moved under load stays, so that a move that did not help is not undone at once.
	replicaTenure = 10 * time.Minute
)

// Replicas decides which of its operator's replicas one node holds. A shard's membership names the node, a
// node with too much load asks a sibling to take a replica, and a node joins any shard that names it. No
// other operator takes part.
type Replicas struct {
	self  cluster.NodeID
	moves []Transfer
	// orphanedSince is when each shard's replica was first seen to be on a node that is gone, or zero.
	orphanedSince []time.Duration
	// imbalancedSince is since when a move has been worthwhile, or zero.
	imbalancedSince time.Duration
	// isBalancing says that this node has started moves, and continues down to a lower margin.
	isBalancing bool
	// holders has the operator's latest known voter of each shard, and tenureEnds the end of its replicaTenure.
	holders    []cluster.NodeID
	tenureEnds []time.Duration
	nextReview time.Duration
}

// NewReplicas returns the Replicas of node self.
func NewReplicas(self cluster.NodeID, shardCount int) *Replicas {
	return &Replicas{
		self: self, orphanedSince: make([]time.Duration, shardCount), holders: make([]cluster.NodeID, shardCount), tenureEnds: make([]time.Duration, shardCount),
	}
}

// Review returns the shards that this node must join, and the replicas that it must ask a sibling to take.
// It repeats each until it has happened. The moves are valid until the next call.
func (r *Replicas) Review(now time.Duration, view *peers.View) (joins []cluster.Shard, moves []Transfer) {
	own := view.GetPeer(r.self)
	if now < r.nextReview || own == nil || !own.IsResponsive {
		return nil, nil
	}
	r.nextReview = now + replicaReviewInterval
	targets := listTargets(view, r.self.Operator())
	r.recordHolders(now, view)
	r.updateMoves(now, view, targets)
	return r.listJoins(now, view, targets), r.moves
}

// recordHolders starts the tenure of each replica that has moved under load, except away from a node that is draining or gone.
func (r *Replicas) recordHolders(now time.Duration, view *peers.View) {
	for shard, previous := range r.holders {
		voter := view.GetShard(cluster.Shard(shard)).Voters[r.self.Operator()-1]
		if voter == 0 || voter == previous {
			continue
		}
		r.holders[shard], r.tenureEnds[shard] = voter, 0
		if slices.Contains(listTargets(view, r.self.Operator()), previous) && !isIdle(view) {
			r.tenureEnds[shard] = now + replicaTenure
		}
	}
}

// listTargets returns the nodes of operator that take replicas, in order of ID.
func listTargets(view *peers.View, operator cluster.Operator) (targets []cluster.NodeID) {
	for _, peer := range view.Peers {
		if peer.ID.Operator() == operator && peer.IsResponsive && !peer.Status.IsDraining && !peer.Status.IsStopping {
			targets = append(targets, peer.ID)
		}
	}
	return targets
}

// listJoins returns the shards whose replica this node has lost, or that a sibling has left behind.
func (r *Replicas) listJoins(now time.Duration, view *peers.View, targets []cluster.NodeID) (joins []cluster.Shard) {
	for shard := range cluster.Shard(len(r.orphanedSince)) {
		reported, since := view.GetShard(shard), &r.orphanedSince[shard]
		if !reported.HasVoters {
			continue // Without a leader the voter is unknown, which does not mean that its node is back.
		}
		voter := reported.Voters[r.self.Operator()-1]
		// A replica that a draining node has lost goes straight to a sibling, or else it would be copied twice.
		holder := view.GetPeer(voter)
		isAbandoned := holder != nil && holder.IsResponsive && holder.Status.IsDraining && view.FindShardStatus(voter, shard) == nil
		isRunning := holder != nil || isHeardByLeader(view, reported, voter)
		if view.FindShardStatus(r.self, shard) != nil || voter != r.self && isRunning && !isAbandoned {
			*since = 0
			continue
		}
		*since = cmp.Or(*since, now)
		isSuccessor := len(targets) > 0 && targets[int(shard)%len(targets)] == r.self
		isOrphaned := voter == 0 || isAbandoned || now-*since >= takeoverDelay
		isLeftToSibling := isAbandoned && (len(targets) > 0 || now-*since < siblingTimeout)
		if voter == r.self && !isLeftToSibling || isOrphaned && isSuccessor {
			joins = append(joins, shard)
		}
	}
	return joins
}

// updateMoves drops the moves that have ended, and starts new ones.
func (r *Replicas) updateMoves(now time.Duration, view *peers.View, targets []cluster.NodeID) {
	r.moves = slices.DeleteFunc(r.moves, func(move Transfer) bool {
		status := view.FindShardStatus(r.self, move.Shard)
		return status == nil || !status.IsCaughtUp || !slices.Contains(targets, move.To)
	})
	own := view.GetPeer(r.self).Status
	targets = slices.DeleteFunc(slices.Clone(targets), func(target cluster.NodeID) bool {
		return slices.ContainsFunc(own.Shards, func(status peerproto.ShardStatus) bool {
			return view.GetShard(status.Shard).Voters[r.self.Operator()-1] == r.self && !CanReplaceVoter(view, status.Shard, target)
		})
	})
	isReceiving := slices.ContainsFunc(own.Shards, func(status peerproto.ShardStatus) bool { return !status.IsCaughtUp && !status.IsReplaced })
	freeCount := 1 - len(r.moves)
	if own.IsDraining || computeNodeLoad(view, r.self) < minPlannedUtilization*float64(own.Capacity) {
		freeCount = maxMoves - len(r.moves)
	}
	if len(targets) == 0 || freeCount <= 0 || isReceiving && !own.IsDraining {
		return
	}
	planned := r.planMoves(now, view, targets)
	if r.imbalancedSince = cmp.Or(r.imbalancedSince, now); len(planned) == 0 {
		r.imbalancedSince, r.isBalancing = 0, false
	}
	for _, move := range planned[:min(len(planned), freeCount)] {
		required := time.Duration(view.FindShardStatus(r.self, move.Shard).Applied) * imbalanceDurationPerEntry
		if view.GetShard(move.Shard).Load > idleShardLoad {
			required = loadSettlingTime + busyMoveFactor*required
		}
		if now-r.imbalancedSince < min(required, takeoverDelay) && !own.IsDraining {
			return
		}
		r.moves, r.isBalancing = append(r.moves, move), true
	}
}

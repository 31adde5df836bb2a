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
	// leaderReviewInterval leaves time for a transfer to show in the peers' statuses before the next plan.
	leaderReviewInterval = 500 * time.Millisecond
	// minImbalanceReviews is the number of reviews in a row that must ask for a transfer, because a burst is no reason for one.
	// minPressingReviews replaces it for a forced or pressing one.
	minImbalanceReviews = 6
	minPressingReviews  = 2
	// minPartitionReviews is the number of reviews in a row after which a leader believes that it cannot reach
	// a voter. A lossy link is often silent for one or two.
	minPartitionReviews = 3
	// bareQuorumTimeout replaces that for a leader that reaches only two other voters, because it waits for the slower of them.
	// It exceeds the time by which the statuses differ when two voters fail.
	bareQuorumTimeout = 300 * time.Millisecond
)

// Leaders decides when one node gives up the leadership of a shard.
type Leaders struct {
	self    cluster.NodeID
	tenures []tenure
	// lastReview numbers the leaderReviewInterval of the latest review.
	lastReview int64
	// These count the reviews in a row whose leaderPlan had forced transfers, optional ones, and isPartitioned.
	forcedCount, imbalanceCount, partitionCount int
	// wasDelayed says that the node's floor was maxFloor at the latest call.
	wasDelayed bool
	// bareQuorumSince is the cluster time from which hasOnlyBareQuorum has held for some shard, or zero.
	bareQuorumSince int64
}

// NewLeaders returns the Leaders of node self.
func NewLeaders(self cluster.NodeID, shardCount int) *Leaders {
	return &Leaders{self: self, tenures: make([]tenure, shardCount)}
}

// IsDelayed reports whether the latest Review found this node so distant or slow that it should lead nothing while the others have capacity.
func (l *Leaders) IsDelayed() bool { return l.wasDelayed }

// Review returns the transfers to start now. All nodes balance at the same clusterTime, in Unix milliseconds,
// so that they plan from the same statuses. A node that is stopping, unfit or newly delayed does not wait for that.
func (l *Leaders) Review(now time.Duration, view *peers.View, clusterTime int64) []Transfer {
	own := view.GetPeer(l.self)
	if own == nil || !own.IsResponsive {
		return nil
	}
	isClusterIdle, hosts := isIdle(view), buildHosts(view)
	for id := range l.tenures {
		l.tenures[id].observe(now, view.GetShard(cluster.Shard(id)).Leader, isClusterIdle)
	}
	isUrgent := l.findUrgentShards(view, own, clusterTime)
	review, isDelayed := clusterTime/leaderReviewInterval.Milliseconds(), hosts[l.self].floor >= maxFloor
	isDue := review != l.lastReview || isDelayed && !l.wasDelayed
	if l.wasDelayed = isDelayed; !isDue && !slices.ContainsFunc(own.Status.Shards, func(status peerproto.ShardStatus) bool {
		return status.Leader == l.self && isUrgent(status.Shard)
	}) {
		return nil
	}
	margin := l.selectMargin(now, isClusterIdle)
	plan := planLeaders(view, hosts, l.self, margin, func(shard cluster.Shard) mobility { return l.tenures[shard].getMobility(now) })
	var optional []Transfer
	if isDue {
		l.lastReview, optional = review, l.confirmPlan(&plan)
		for _, transfer := range optional {
			l.tenures[transfer.Shard].recordRequest(now, isClusterIdle)
		}
	}
	if isDue && l.forcedCount >= minPressingReviews && (!plan.isPartitioned || l.partitionCount >= minPartitionReviews) {
		l.forcedCount = 0
		return append(plan.forced, optional...)
	}
	return append(slices.DeleteFunc(plan.forced, func(transfer Transfer) bool { return !isUrgent(transfer.Shard) }), optional...)
}

func (l *Leaders) selectMargin(now time.Duration, isClusterIdle bool) marginFunc {
	switch {
	case l.imbalanceCount >= minImbalanceReviews:
		return getResidualMargin
	case isClusterIdle:
		return getIdleMargin
	case slices.ContainsFunc(l.tenures, func(t tenure) bool { return t.isSettling(now) }):
		return computeSettlingMargin
	}
	return computeStartMargin
}

// confirmPlan counts a review, and returns the optional transfers that are due. That is only one, because a
// successor's caches are cold, unless the plan is pressing or this node is delayed.
func (l *Leaders) confirmPlan(plan *leaderPlan) []Transfer {
	countInARow(&l.forcedCount, len(plan.forced) > 0)
	countInARow(&l.partitionCount, plan.isPartitioned)
	countInARow(&l.imbalanceCount, len(plan.optional) > 0)
	if l.wasDelayed && l.imbalanceCount > 0 || plan.isPressing && l.imbalanceCount >= minPressingReviews {
		l.imbalanceCount = minImbalanceReviews
		return plan.optional
	}
	if l.imbalanceCount < minImbalanceReviews {
		return nil
	}
	return plan.optional[:1]
}

func countInARow(count *int, isMet bool) {
	if *count++; !isMet {
		*count = 0
	}
}

// findUrgentShards returns the test for the shards that this node must give up at once.
func (l *Leaders) findUrgentShards(view *peers.View, own *peers.Peer, clusterTime int64) func(cluster.Shard) bool {
	if l.bareQuorumSince = cmp.Or(l.bareQuorumSince, clusterTime); !slices.ContainsFunc(own.Status.Shards, func(status peerproto.ShardStatus) bool {
		return status.Leader == l.self && hasOnlyBareQuorum(view, status.Shard, own)
	}) {
		l.bareQuorumSince = 0
	}
	isBareQuorumConfirmed := l.bareQuorumSince != 0 && clusterTime-l.bareQuorumSince >= (bareQuorumTimeout+view.ExpectedSilence).Milliseconds()
	return func(shard cluster.Shard) bool {
		return own.Status.IsStopping || IsUnfitLeader(view, shard, l.self) || isBareQuorumConfirmed && hasOnlyBareQuorum(view, shard, own)
	}
}

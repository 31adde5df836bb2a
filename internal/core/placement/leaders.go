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
	// leaderCost is the CPU that a request costs its leader beyond what it costs every replica, as a
	// multiple of the latter: HTTP, the agent's signature, the round and the opening.
	leaderCost   = 4
	leaderMargin = 1.0 / 8
	// minPartitionReviews is the number of reviews in a row after which a leader believes that it cannot reach
	// a voter. A lossy link is often silent for one or two.
	minPartitionReviews = 3
	// bareQuorumTimeout replaces that for a leader that reaches only two other voters, because it waits for the slower of them.
	// It exceeds the time by which the statuses differ when two voters fail.
	bareQuorumTimeout = 300 * time.Millisecond
	// minTenure is how long a new leader keeps a shard that it need not give up, so that no call waits for two changes of leader.
	minTenure = 1500 * time.Millisecond
	// A payment that a transfer interrupts takes up to twelve round trips. So beyond maxBalancingRoundTrip, only a node
	// that is slow or leads over busyRequestRate requests per second gives up shards to even out the load. Each
	// of three operators leads that many at the designed peak.
	maxBalancingRoundTrip = 150 * time.Millisecond
	busyRequestRate       = 1000
)

// Leaders decides when one node gives up the leadership of a shard.
type Leaders struct {
	self cluster.NodeID
	// lastReview numbers the leaderReviewInterval of the latest review.
	lastReview int64
	// wasImbalanced says that the latest review planned transfers from this node, and postponed them.
	wasImbalanced bool
	// partitionCount is the number of reviews in a row in which a successor reached more voters than this node.
	partitionCount int
	// followedAt holds the latest cluster time at which this node did not lead each shard.
	followedAt map[cluster.Shard]int64
	// bareQuorumSince is the cluster time from which hasOnlyBareQuorum has held for some shard, or zero.
	bareQuorumSince int64
}

// NewLeaders returns the Leaders of node self.
func NewLeaders(self cluster.NodeID) *Leaders {
	return &Leaders{self: self, followedAt: make(map[cluster.Shard]int64)}
}

// Review returns the transfers to start now. All nodes balance at the same clusterTime, in Unix milliseconds,
// so that they plan from the same statuses. They act when two plans in a row ask for it, because a transfer
// delays the shard's payments and a burst is no reason for one. A node that is stopping or unfit does not wait.
func (l *Leaders) Review(view *peers.View, clusterTime int64) []Transfer {
	own := view.GetPeer(l.self)
	if own == nil {
		return nil
	}
	l.recordOwnShards(view, own, clusterTime)
	isBareQuorumConfirmed := l.bareQuorumSince != 0 && clusterTime-l.bareQuorumSince >= (bareQuorumTimeout+view.ExpectedSilence).Milliseconds()
	isUrgent := func(shard cluster.Shard) bool {
		return own.Status.IsStopping || IsUnfitLeader(view, shard, l.self) || isBareQuorumConfirmed && hasOnlyBareQuorum(view, shard, own)
	}
	review := clusterTime / leaderReviewInterval.Milliseconds()
	if review == l.lastReview && !slices.ContainsFunc(own.Status.Shards, func(status peerproto.ShardStatus) bool {
		return status.Leader == l.self && isUrgent(status.Shard)
	}) {
		return nil
	}
	transfers, isPartitioned := planTransfers(view, l.self, func(shard cluster.Shard) bool {
		return (time.Duration(clusterTime-l.followedAt[shard]) * time.Millisecond).Abs() >= minTenure
	})
	if review != l.lastReview {
		if l.partitionCount++; !isPartitioned {
			l.partitionCount = 0
		}
		isConfirmed := l.wasImbalanced && (!isPartitioned || l.partitionCount >= minPartitionReviews)
		if l.lastReview, l.wasImbalanced = review, len(transfers) > 0 && !isConfirmed; isConfirmed {
			return transfers
		}
	}
	return slices.DeleteFunc(transfers, func(transfer Transfer) bool { return !isUrgent(transfer.Shard) })
}

func (l *Leaders) recordOwnShards(view *peers.View, own *peers.Peer, clusterTime int64) {
	since := cmp.Or(l.bareQuorumSince, clusterTime)
	l.bareQuorumSince = 0
	for _, status := range own.Status.Shards {
		if status.Leader != l.self {
			l.followedAt[status.Shard] = clusterTime
		} else if hasOnlyBareQuorum(view, status.Shard, own) {
			l.bareQuorumSince = since
		}
	}
}

// hasOnlyBareQuorum reports whether leader reaches no more than a quorum of a shard's voters, although another voter does.
func hasOnlyBareQuorum(view *peers.View, shard cluster.Shard, leader *peers.Peer) bool {
	reported := view.GetShard(shard)
	return countReachableVoters(view, leader, reported) <= cluster.Threshold && slices.ContainsFunc(reported.Voters[:], func(node cluster.NodeID) bool {
		peer := view.GetPeer(node)
		return peer != nil && countReachableVoters(view, peer, reported) > cluster.Threshold
	})
}

// IsUnfitLeader reports whether node should give up a shard at once, and campaign only after the other voters:
// because it is too slow or deposed, or because bans leave it too few signers.
func IsUnfitLeader(view *peers.View, shard cluster.Shard, node cluster.NodeID) bool {
	peer, reported := view.GetPeer(node), view.GetShard(shard)
	return peer != nil && isTooSlowToLead(peer, reported) || reported.ExcludesLeader(node.Operator())
}

// isTooSlowToLead is false while all voters are slow or behind, as after an outage.
func isTooSlowToLead(peer *peers.Peer, shard *peers.ShardView) bool {
	return peer.Status.Health >= peerproto.HealthSlow && shard.SelectHealthier(peerproto.HealthSlow) != 0
}

// rankHealth orders the successors of a leader. A recovering one ranks behind the good ones only if those are a quorum.
// Under an overload, fewer would get every shard, become slow themselves, and pass them all on.
func rankHealth(peer *peers.Peer, shard *peers.ShardView) peerproto.Health {
	if shard.SelectHealthier(peerproto.HealthRecovering).Len() < cluster.Threshold {
		return max(peer.Status.Health, peerproto.HealthRecovering)
	}
	return peer.Status.Health
}

// nodeLoad is the load of the shards that a node holds, and of those among them that it leads.
type nodeLoad struct {
	held, led float64
	// ledRequestRate is the measured part of led.
	ledRequestRate float64
	// isDeposed says that the node was deposed in some shard. It would probably not serve another one either.
	isDeposed bool
}

// addLeadership adds count times the load of leading shard.
func (l *nodeLoad) addLeadership(shard *ledShard, count float64) {
	l.led += count * shard.load
	l.ledRequestRate += count * shard.requestRate
}

// A voter is a node that leads a certain shard, or could.
type voter struct {
	*peers.Peer
	load        *nodeLoad
	weightRatio float64
	// reachableCount is the number of the shard's voters that it hears. The others would fall behind.
	reachableCount int
	// isExcluded is the result of peers.ShardView.ExcludesLeader.
	isExcluded bool
	isTooSlow  bool
	// rankedHealth is the result of rankHealth.
	rankedHealth peerproto.Health
}

// predictLoad returns the voter's weighted load now and with a change of what it leads.
func (v *voter) predictLoad(ledChange float64) loadChange {
	cost := leaderCost / min(1, v.weightRatio/fullShareRatio)
	return loadChange{v.load.held + cost*v.load.led, v.load.held + cost*(v.load.led+ledChange)}
}

// A ledShard is a shard whose leadership could move.
type ledShard struct {
	id                cluster.Shard
	load, requestRate float64
	leader            voter
	successors        []voter
	hasDrainingVoter  bool
}

// planTransfers plans the transfers of all nodes, and returns those of self. It first moves the shards
// whose leader must give them up, and then repeatedly the one that best evens out the load of two nodes.
// isPartitioned says that self must give one up because it reaches too few voters.
func planTransfers(view *peers.View, self cluster.NodeID, hasTenure func(cluster.Shard) bool) (transfers []Transfer, isPartitioned bool) {
	move := func(shard *ledShard) {
		successor := shard.chooseSuccessor()
		shard.leader.load.addLeadership(shard, -1)
		successor.load.addLeadership(shard, 1)
		if shard.leader.ID == self {
			transfers = append(transfers, Transfer{shard.id, successor.ID})
		}
	}
	var movable []*ledShard
	for _, shard := range listLedShards(view) {
		reachesFewer := shard.leader.reachableCount < shard.successors[0].reachableCount
		isPartitioned = isPartitioned || reachesFewer && shard.leader.ID == self
		if reachesFewer || shard.leader.mustResign() || shard.selectReplaySources(view) || len(shard.successors) > 0 && shard.isDamaged(view, &shard.leader) {
			move(shard)
		} else if len(shard.successors) > 0 && (shard.leader.ID != self || hasTenure(shard.id)) {
			movable = append(movable, shard)
		}
	}
	for {
		bestIndex, bestGain := -1, 0.0
		for i, shard := range movable {
			if gain := shard.computeTransferGain(); gain > bestGain {
				bestIndex, bestGain = i, gain
			}
		}
		if bestIndex < 0 {
			return transfers, isPartitioned
		}
		move(movable[bestIndex])
		movable = slices.Delete(movable, bestIndex, bestIndex+1)
	}
}

// selectReplaySources keeps only the successors with the whole log while a move may have to replay it, unless neither
// they nor the leader have it. needsTransfer says that a replay waits for entries that the leader lacks. During a drain the selection
// depends on neither the learner nor a fourth operator, so the leadership does not return when one of them flaps.
func (s *ledShard) selectReplaySources(view *peers.View) (needsTransfer bool) {
	reported := view.GetShard(s.id)
	if reported.CaughtUp == cluster.AllOperators || !s.hasDrainingVoter && !s.hasArrivingReplica(view) {
		return false
	}
	sources := slices.DeleteFunc(slices.Clone(s.successors), func(next voter) bool {
		return view.FindShardStatus(next.ID, s.id).BaseIndex > 0 // canTransferTo has found this status.
	})
	leader := view.FindShardStatus(s.leader.ID, s.id)
	if leader == nil || leader.BaseIndex > 0 && len(sources) == 0 {
		return false
	}
	s.successors = sources
	return reported.CaughtUp.Len() == cluster.Threshold && reported.MinApplied < leader.BaseIndex
}

// hasArrivingReplica reports whether a node receives the shard from its operator's voter on another node.
func (s *ledShard) hasArrivingReplica(view *peers.View) bool {
	voters := &view.GetShard(s.id).Voters
	return slices.ContainsFunc(view.Peers, func(peer peers.Peer) bool {
		voter := voters[peer.ID.Operator()-1]
		if voter == 0 || voter == peer.ID {
			return false
		}
		status := view.FindShardStatus(peer.ID, s.id)
		return status != nil && !status.IsReplaced
	})
}

// computeTransferGain returns the result of computeGain for the best successor, or zero if that does not justify the delay.
func (s *ledShard) computeTransferGain() float64 {
	successor := s.chooseSuccessor()
	isOverloaded := s.leader.weightRatio < fullShareRatio || s.leader.load.ledRequestRate > busyRequestRate
	if successor.Status.QuorumRoundTrip > maxBalancingRoundTrip && !isOverloaded {
		return 0
	}
	return computeGain(s.leader.predictLoad(-s.load), successor.predictLoad(s.load), leaderMargin)
}

func (v *voter) mustResign() bool { return v.cannotCoordinate() || v.isTooSlow }

func (v *voter) cannotCoordinate() bool { return v.Status.IsStopping || v.isExcluded }

func (s *ledShard) chooseSuccessor() (best *voter) {
	for i := range s.successors {
		if next := &s.successors[i]; best == nil ||
			cmp.Or(cmp.Compare(next.rankedHealth, best.rankedHealth), cmp.Compare(next.predictLoad(s.load).after, best.predictLoad(s.load).after)) < 0 {
			best = next
		}
	}
	return best
}

// listLedShards returns the shards that have a responsive leader and a possible successor, largest first.
func listLedShards(view *peers.View) (shards []*ledShard) {
	loads := make(map[cluster.NodeID]*nodeLoad, len(view.Peers))
	for _, peer := range view.Peers {
		loads[peer.ID] = new(nodeLoad)
	}
	for id := range cluster.Shard(view.GetShardCount()) {
		for operator := range view.GetShard(id).Deposed.All() {
			if load := loads[view.GetShard(id).Voters[operator-1]]; load != nil {
				load.isDeposed = true
			}
		}
	}
	for id := range cluster.Shard(view.GetShardCount()) {
		reported := view.GetShard(id)
		shard := &ledShard{id: id, load: estimateShardLoad(reported), requestRate: float64(reported.Load)}
		for _, node := range reported.Voters {
			peer := view.GetPeer(node)
			if peer == nil || !peer.IsResponsive {
				continue
			}
			shard.hasDrainingVoter = shard.hasDrainingVoter || peer.Status.IsDraining
			next := voter{
				peer, loads[node], computeWeightRatio(view, &reported.Voters, peer), countReachableVoters(view, peer, reported),
				reported.ExcludesLeader(node.Operator()), isTooSlowToLead(peer, reported), rankHealth(peer, reported),
			}
			if next.load.held += shard.load; node == reported.Leader {
				next.load.addLeadership(shard, 1)
				shard.leader = next
			} else {
				shard.successors = append(shard.successors, next)
			}
		}
		if shard.leader.Peer == nil {
			continue
		}
		if shard.filterSuccessors(view); len(shard.successors) > 0 {
			shards = append(shards, shard)
		}
	}
	slices.SortStableFunc(shards, func(a, b *ledShard) int { return cmp.Compare(b.load, a.load) })
	return shards
}

// filterSuccessors keeps the voters that can take over and, among those, reach the most voters. A damaged one stays only if
// the leader must give the shard up and no other can take it.
func (s *ledShard) filterSuccessors(view *peers.View) {
	s.successors = slices.DeleteFunc(s.successors, func(next voter) bool { return !s.canTransferTo(view, &next) })
	var requiredCount int
	if !s.leader.mustResign() {
		requiredCount = s.leader.reachableCount
	}
	for _, next := range s.successors {
		requiredCount = max(requiredCount, next.reachableCount)
	}
	s.successors = slices.DeleteFunc(s.successors, func(next voter) bool { return next.reachableCount < requiredCount })
	intact := slices.DeleteFunc(slices.Clone(s.successors), func(next voter) bool { return s.isDamaged(view, &next) })
	if len(intact) > 0 || !s.leader.mustResign() && requiredCount == s.leader.reachableCount {
		s.successors = intact
	}
}

func (s *ledShard) isDamaged(view *peers.View, v *voter) bool {
	status := view.FindShardStatus(v.ID, s.id)
	return status != nil && status.IsDamaged
}

func (s *ledShard) canTransferTo(view *peers.View, next *voter) bool {
	status := view.FindShardStatus(next.ID, s.id)
	if status == nil || !status.IsCaughtUp || !next.IsConnectedTo(s.leader.ID) || next.cannotCoordinate() || !view.HasCorrectClock(next.Peer) {
		return false
	}
	// A leader with a bad link keeps timing out at its followers, which then report no leader. They must still
	// qualify as its successors.
	isFollowing := status.Leader == s.leader.ID || status.Leader == 0 && s.leader.isTooSlow
	// A recovering successor is better than a good leader whose commits wait for a slow voter.
	isHealthy := next.Status.Health <= peerproto.HealthRecovering && (next.Status.Health <= s.leader.Status.Health ||
		!reachesFastQuorum(view, s.leader.Peer, s.id) && reachesFastQuorum(view, next.Peer, s.id))
	return isFollowing && (isHealthy && !next.load.isDeposed || s.leader.cannotCoordinate())
}

// reachesFastQuorum reports whether peer hears three voters of shard that are neither slow nor behind.
func reachesFastQuorum(view *peers.View, peer *peers.Peer, shard cluster.Shard) bool {
	var count int
	for _, node := range view.GetShard(shard).Voters {
		if other := view.GetPeer(node); peer.IsConnectedTo(node) && (other == nil || other.Status.Health < peerproto.HealthSlow) {
			count++
		}
	}
	return count >= cluster.Threshold
}

// countReachableVoters omits a starved voter. It falls behind under any leader, and each node hears it at other times.
func countReachableVoters(view *peers.View, peer *peers.Peer, shard *peers.ShardView) (count int) {
	for _, node := range shard.Voters {
		if other := view.GetPeer(node); peer.IsConnectedTo(node) && (other == nil || other.Status.Health != peerproto.HealthStarved) {
			count++
		}
	}
	return count
}

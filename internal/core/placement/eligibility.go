package placement

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
)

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

// A voter is a node that leads a certain shard, or could.
type voter struct {
	*peers.Peer
	// reachableCount is the number of the shard's voters that it hears. The others would fall behind.
	reachableCount int
	// isExcluded is the result of peers.ShardView.ExcludesLeader.
	isExcluded bool
	// isDeposed says that the node was deposed in some shard. It would probably not serve another one either.
	isDeposed bool
	isTooSlow bool
	// rankedHealth is the result of rankHealth.
	rankedHealth peerproto.Health
}

// A ledShard is a shard whose leadership could move.
type ledShard struct {
	id               cluster.Shard
	leader           voter
	successors       []voter
	hasDrainingVoter bool
	// reachesFewer says that the successors reach more voters than the leader.
	reachesFewer bool
	// mustMove says that the leader gives the shard up whatever the loads are.
	mustMove bool
}

// listLedShards returns the shards that have a responsive leader and a possible successor, with the healthiest of those.
func listLedShards(view *peers.View) (shards []*ledShard) {
	isDeposed := make(map[cluster.NodeID]bool)
	for id := range cluster.Shard(view.GetShardCount()) {
		for operator := range view.GetShard(id).Deposed.All() {
			isDeposed[view.GetShard(id).Voters[operator-1]] = true
		}
	}
	for id := range cluster.Shard(view.GetShardCount()) {
		shard := buildLedShard(view, id, isDeposed)
		if shard.leader.Peer == nil {
			continue
		}
		if shard.filterSuccessors(view); len(shard.successors) == 0 {
			continue
		}
		shard.reachesFewer = shard.leader.reachableCount < shard.successors[0].reachableCount
		shard.mustMove = shard.reachesFewer || shard.leader.mustResign() || shard.selectReplaySources(view) || shard.isDamaged(view, &shard.leader)
		if len(shard.successors) > 0 {
			best := slices.MinFunc(shard.successors, func(a, b voter) int { return cmp.Compare(a.rankedHealth, b.rankedHealth) })
			shard.successors = slices.DeleteFunc(shard.successors, func(next voter) bool { return next.rankedHealth > best.rankedHealth })
			shards = append(shards, shard)
		}
	}
	return shards
}

// buildLedShard takes all responsive followers as successors.
func buildLedShard(view *peers.View, id cluster.Shard, isDeposed map[cluster.NodeID]bool) *ledShard {
	reported, shard := view.GetShard(id), &ledShard{id: id}
	for _, node := range reported.Voters {
		peer := view.GetPeer(node)
		if peer == nil || !peer.IsResponsive {
			continue
		}
		shard.hasDrainingVoter = shard.hasDrainingVoter || peer.Status.IsDraining
		next := voter{
			Peer: peer, reachableCount: countReachableVoters(view, peer, reported), isExcluded: reported.ExcludesLeader(node.Operator()),
			isDeposed: isDeposed[node], isTooSlow: isTooSlowToLead(peer, reported), rankedHealth: rankHealth(peer, reported),
		}
		if node == reported.Leader {
			shard.leader = next
		} else {
			shard.successors = append(shard.successors, next)
		}
	}
	return shard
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

func (v *voter) mustResign() bool { return v.cannotCoordinate() || v.isTooSlow }

func (v *voter) cannotCoordinate() bool { return v.Status.IsStopping || v.isExcluded }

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
	return isFollowing && (isHealthy && !next.isDeposed || s.leader.cannotCoordinate())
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

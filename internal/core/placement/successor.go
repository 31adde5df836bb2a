package placement

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peers"
)

// CanReplaceVoter reports whether successor can become its operator's voter in a shard without weakening a quorum.
// It takes over from a working voter only with as good a clock, and with links to that voter and to all that it hears.
func CanReplaceVoter(view *peers.View, shard cluster.Shard, successor cluster.NodeID) bool {
	reported := view.GetShard(shard)
	voter := reported.Voters[successor.Operator()-1]
	if voter == 0 || voter == successor {
		return reported.HasVoters
	}
	holder, next := view.GetPeer(voter), view.GetPeer(successor)
	if holder == nil || !holder.IsResponsive {
		return !isHeardByLeader(view, reported, voter)
	}
	if status := view.FindShardStatus(voter, shard); status == nil || !status.IsCaughtUp {
		return true
	}
	if next == nil || view.HasCorrectClock(holder) && !view.HasCorrectClock(next) {
		return false
	}
	return !slices.ContainsFunc(reported.Voters[:], func(node cluster.NodeID) bool {
		return holder.IsConnectedTo(node) && !view.AreConnected([]cluster.NodeID{successor, node})
	})
}

func isHeardByLeader(view *peers.View, shard *peers.ShardView, node cluster.NodeID) bool {
	leader := view.GetPeer(shard.Leader)
	return leader != nil && leader.IsConnectedTo(node)
}

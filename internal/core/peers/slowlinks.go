package peers

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	// minLinkSlowdown is what a link's last two round trips must gain on average, beyond a quarter of the usual one, to count
	// as slow. The latest must gain half as much.
	minLinkSlowdown = 60 * time.Millisecond
	// slowLinkDuration is how long the link then counts as slow, so that three nodes' reports overlap until an election has ended.
	slowLinkDuration = time.Second
)

// findSlowLinks returns peerproto.NodeStatus.SlowLinks. A node can notice its own bad link only after the others, and
// must then hand over through it. So its followers elect a successor themselves. Each link is compared with its
// own past, which no third node can falsify, and counts as slow only until Peer.RoundTrip has adapted.
func (t *Table) findSlowLinks(now time.Duration, view *View) (slow []cluster.NodeID) {
	own := view.GetPeer(t.self)
	if own == nil {
		return nil
	}
	normal := cluster.NewOperatorSet(t.self.Operator())
	for i := range view.Peers {
		if peer := &view.Peers[i]; peer.IsResponsive && slices.Max(peer.latestRoundTrips[:]) < peer.RoundTrip+minLinkSlowdown/2 {
			normal = normal.With(peer.ID.Operator())
		}
	}
	// Otherwise the cause is at this node, or everywhere.
	isIsolatedFault := normal.Len() >= cluster.Threshold && view.ExpectedSilence <= StatusInterval
	for i := range t.peers {
		peer := &t.peers[i]
		expected := peer.RoundTrip + own.Status.LoadDelay + min(max(peer.Status.LoadDelay, 0), maxRoundTrip)
		first, second := peer.latestRoundTrips[0]-expected, peer.latestRoundTrips[1]-expected
		if isIsolatedFault && second >= minLinkSlowdown/2 && (max(0, first)+second)/2 >= minLinkSlowdown+peer.RoundTrip/4 {
			peer.slowUntil = peer.receivedAt + slowLinkDuration
		}
		if now < peer.slowUntil {
			slow = append(slow, peer.ID)
		}
	}
	return slow
}

// HasUnreportedSlowLinks reports whether self should send its status early.
func (v *View) HasUnreportedSlowLinks(self cluster.NodeID) bool {
	own := v.GetPeer(self)
	return own != nil && slices.ContainsFunc(v.slowLinks, func(node cluster.NodeID) bool { return !slices.Contains(own.Status.SlowLinks, node) })
}

// collectSlowLinks computes ShardView.BehindSlowLinks. It needs no leader, so that it also excludes a candidate.
func (v *View) collectSlowLinks() {
	var reporters [][cluster.OperatorCount]cluster.OperatorSet
	for i := range v.Peers {
		peer := &v.Peers[i]
		if !peer.IsResponsive || len(peer.Status.SlowLinks) == 0 {
			continue
		}
		if reporters == nil {
			reporters = make([][cluster.OperatorCount]cluster.OperatorSet, len(v.shards))
		}
		for _, status := range peer.Status.Shards {
			for operator := range cluster.AllOperators.Without(peer.ID.Operator()).All() {
				voter := cluster.NewNodeID(operator, status.VoterNumbers[operator-1])
				if int(status.Shard) >= len(v.shards) || !status.IsCaughtUp || !slices.Contains(peer.Status.SlowLinks, voter) {
					continue
				}
				shard, operators := &v.shards[status.Shard], &reporters[status.Shard][operator-1]
				if *operators = operators.With(peer.ID.Operator()); operators.Len() >= cluster.Threshold {
					shard.BehindSlowLinks = shard.BehindSlowLinks.With(operator)
				}
			}
		}
	}
}

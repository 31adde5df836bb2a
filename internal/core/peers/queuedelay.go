package peers

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// ComputeQuorumQueueDelay returns the peerproto.NodeStatus.QueueDelay of a shard's third-fastest responsive voter, or zero if
// there is none. So two operators can neither throttle the shard's leader nor hide a third one's queue.
func (v *View) ComputeQuorumQueueDelay(shard cluster.Shard) time.Duration {
	delays := make([]time.Duration, 0, cluster.OperatorCount)
	for _, voter := range v.GetShard(shard).Voters {
		if peer := v.GetPeer(voter); peer != nil && peer.IsResponsive {
			delays = append(delays, peer.Status.QueueDelay)
		}
	}
	if len(delays) < cluster.Threshold {
		return 0
	}
	slices.Sort(delays)
	return min(max(delays[cluster.Threshold-1], 0), maxWriteDelay)
}

package peers

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// maxWriteDelay bounds a peer's report.
const maxWriteDelay = time.Second

// ComputeQuorumWriteDelay returns the peerproto.NodeStatus.WriteDelay of the third-fastest responsive operator, or zero
// if there is none. An operator counts with its slowest node, because a node without replicas writes nothing.
func (v *View) ComputeQuorumWriteDelay() time.Duration {
	var delays [cluster.OperatorCount]time.Duration
	var operators cluster.OperatorSet
	for i := range v.Peers {
		if peer := &v.Peers[i]; peer.IsResponsive {
			operator := peer.ID.Operator()
			delays[operator-1], operators = max(delays[operator-1], min(peer.Status.WriteDelay, maxWriteDelay)), operators.With(operator)
		}
	}
	if operators.Len() < cluster.Threshold {
		return 0
	}
	slices.Sort(delays[:]) // The other operators come first.
	return delays[cluster.OperatorCount-operators.Len()+cluster.Threshold-1]
}

package peers

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// GetUnstockedOperators returns the operators to leave out of a scheme's rounds in a shard in which this node
// votes, so that every two signers have stock with each other. It is empty if no pair of voters lacks stock, and
// holds all operators if no three voters that can sign together have it.
func (v *View) GetUnstockedOperators(id scheme.ID, shard cluster.Shard) cluster.OperatorSet {
	if !id.UsesStock() {
		return 0
	}
	return v.shards[shard].unstocked
}

// collectStock computes ShardView.unstocked and IsStockExhausted.
func (v *View) collectStock(self cluster.NodeID) {
	own := v.GetPeer(self)
	if own == nil || !slices.ContainsFunc(v.Peers, func(peer Peer) bool { return len(peer.Status.Unstocked) > 0 }) {
		return
	}
	for _, status := range own.Status.Shards {
		if status.VoterNumbers[self.Operator()-1] != self.Number() {
			continue
		}
		var voters []cluster.NodeID
		for operator := range cluster.AllOperators.All() {
			if voter := v.GetPeer(cluster.NewNodeID(operator, status.VoterNumbers[operator-1])); voter != nil && voter.IsResponsive {
				voters = append(voters, voter.ID)
			}
		}
		shard := &v.shards[status.Shard]
		shard.unstocked = v.findUnstockedOperators(self.Operator(), voters, shard.Signers)
		v.IsStockExhausted = v.IsStockExhausted || shard.unstocked == cluster.AllOperators
	}
}

// findUnstockedOperators keeps the largest set of voters that have stock, reach each other and can sign, with
// self if possible. Two nodes that are disconnected, or of which one has banned the other, report no lack of stock.
func (v *View) findUnstockedOperators(self cluster.Operator, voters []cluster.NodeID, signers SignerSet) cluster.OperatorSet {
	if v.HaveStock(voters) {
		return 0
	}
	var best cluster.OperatorSet
	available := signers.Available
	for candidate := range cluster.AllOperators {
		isBetter := candidate.Len() > best.Len() || candidate.Len() == best.Len() && !best.Contains(self)
		if !isBetter || candidate.Len() < cluster.Threshold || candidate&^available != 0 {
			continue
		}
		nodes := append(make([]cluster.NodeID, 0, cluster.OperatorCount), voters...)
		nodes = slices.DeleteFunc(nodes, func(node cluster.NodeID) bool { return !candidate.Contains(node.Operator()) })
		if signers.Available = candidate; len(nodes) == candidate.Len() && v.HaveStock(nodes) && v.AreConnected(nodes) && signers.CanSign() {
			best = candidate
		}
	}
	return cluster.AllOperators &^ best
}

// HaveStock reports whether none of nodes says that its stock for another of them is exhausted.
func (v *View) HaveStock(nodes []cluster.NodeID) bool {
	isListed := func(node cluster.NodeID) bool { return slices.Contains(nodes, node) }
	return !slices.ContainsFunc(nodes, func(node cluster.NodeID) bool {
		peer := v.GetPeer(node)
		return peer != nil && slices.ContainsFunc(peer.Status.Unstocked, isListed)
	})
}

package peers

import (
	"math"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// GetDepletedOperators returns the operators to leave out of a scheme's rounds in a shard in which this node votes, so that
// the smallest correlation pools are spared. It holds more than two operators if no three voters that can sign together have pooled correlations.
func (v *View) GetDepletedOperators(id scheme.ID, shard cluster.Shard) cluster.OperatorSet {
	if !id.UsesCorrelationPool() {
		return 0
	}
	return v.shards[shard].depleted
}

// collectPoolLevels computes ShardView.depleted and IsCorrelationPoolExhausted.
func (v *View) collectPoolLevels(self cluster.NodeID) {
	own := v.GetPeer(self)
	if own == nil || !slices.ContainsFunc(v.Peers, func(peer Peer) bool { return len(peer.Status.LowCorrelationPools) > 0 }) {
		return
	}
	type candidates struct {
		voterNumbers [cluster.OperatorCount]uint8
		signers      SignerSet
	}
	results := make(map[candidates]cluster.OperatorSet)
	for _, status := range own.Status.Shards {
		if status.VoterNumbers[self.Operator()-1] != self.Number() {
			continue
		}
		shard := &v.shards[status.Shard]
		key := candidates{status.VoterNumbers, shard.Signers}
		if _, isKnown := results[key]; !isKnown {
			results[key] = v.findDepletedOperators(self.Operator(), status.VoterNumbers, shard.Signers)
		}
		shard.depleted = results[key]
		v.IsCorrelationPoolExhausted = v.IsCorrelationPoolExhausted || shard.IsCorrelationPoolExhausted()
	}
}

// IsCorrelationPoolExhausted reports whether no three voters that can sign together have pooled correlations, in a shard in which this node votes.
func (s *ShardView) IsCorrelationPoolExhausted() bool {
	return s.depleted.Len() > cluster.OperatorCount-cluster.Threshold
}

// findDepletedOperators keeps the voters whose smallest correlation pool is the largest, among the sets that reach each other and
// can sign. It prefers a large set, and then one with self. Without such a set it keeps a pair with pooled correlations, which saves a
// third of a round's OT. Two nodes that are disconnected, or of which one has banned the other, report no lack of pooled correlations.
func (v *View) findDepletedOperators(self cluster.Operator, voterNumbers [cluster.OperatorCount]uint8, signers SignerSet) cluster.OperatorSet {
	listVoters := func(operators cluster.OperatorSet) (voters []cluster.NodeID) {
		for operator := range operators.All() {
			if voter := v.GetPeer(cluster.NewNodeID(operator, voterNumbers[operator-1])); voter != nil && voter.IsResponsive {
				voters = append(voters, voter.ID)
			}
		}
		return voters
	}
	if v.getPoolLevel(listVoters(cluster.AllOperators)) == math.MaxUint8 {
		return 0
	}
	var best cluster.OperatorSet
	var bestRank []int
	available := signers.Available
	for candidate := range cluster.AllOperators + 1 {
		if candidate.Len() < 2 || candidate&^available != 0 {
			continue
		}
		voters := listVoters(candidate)
		level := v.getPoolLevel(voters)
		rank := []int{min(len(voters), cluster.Threshold), int(level), len(voters), (candidate & cluster.NewOperatorSet(self)).Len()}
		if level == 0 || len(voters) < candidate.Len() || slices.Compare(rank, bestRank) <= 0 || !v.AreConnected(voters) {
			continue
		}
		if signers.Available = candidate; len(voters) < cluster.Threshold || signers.CanSign() {
			best, bestRank = candidate, rank
		}
	}
	return cluster.AllOperators &^ best
}

// HaveCorrelations reports whether none of nodes says that its correlation pool for another of them is exhausted.
func (v *View) HaveCorrelations(nodes []cluster.NodeID) bool { return v.getPoolLevel(nodes) > 0 }

// getPoolLevel returns the lowest level that one of nodes reports for another, or math.MaxUint8.
func (v *View) getPoolLevel(nodes []cluster.NodeID) uint8 {
	level := uint8(math.MaxUint8)
	for _, node := range nodes {
		if peer := v.GetPeer(node); peer != nil {
			for _, correlationPool := range peer.Status.LowCorrelationPools {
				if slices.Contains(nodes, correlationPool.Node) {
					level = min(level, correlationPool.Level)
				}
			}
		}
	}
	return level
}

// maxCountBits bounds a peer's peerproto.LowCorrelationPool.CountBits.
const maxCountBits = 31

// CountPooledPayments returns the number of payments that the best three voters can sign from their correlation pools, in the
// worst shard that self leads. It is math.MaxInt if none of their pools is low. ownCounts holds the pools of self.
func (v *View) CountPooledPayments(self cluster.NodeID, ownCounts map[cluster.NodeID]int) int {
	count, isVisited := math.MaxInt, make(map[[cluster.OperatorCount]cluster.NodeID]bool)
	for i := range v.shards {
		shard := &v.shards[i]
		if shard.Leader != self || !shard.HasVoters || isVisited[shard.Voters] {
			continue
		}
		isVisited[shard.Voters] = true
		bestCount := -1
		for signers := range cluster.AllOperators + 1 {
			if signers.Len() == cluster.Threshold && signers&^shard.Signers.Available == 0 {
				var nodes []cluster.NodeID
				for operator := range signers.All() {
					nodes = append(nodes, shard.Voters[operator-1])
				}
				bestCount = max(bestCount, v.findSmallestPool(nodes, self, ownCounts))
			}
		}
		if bestCount >= 0 {
			count = min(count, bestCount)
		}
	}
	return count
}

// findSmallestPool returns the least number of correlations that one of nodes has for another, or -1 if one is unresponsive.
// It rounds the peers' numbers down, because their statuses are older than ownCounts.
func (v *View) findSmallestPool(nodes []cluster.NodeID, self cluster.NodeID, ownCounts map[cluster.NodeID]int) int {
	count := math.MaxInt
	for _, node := range nodes {
		peer := v.GetPeer(node)
		if peer == nil || !peer.IsResponsive {
			return -1
		} else if node == self {
			continue
		}
		if ownCount, isConnected := ownCounts[node]; isConnected && slices.Contains(nodes, self) {
			count = min(count, ownCount)
		}
		for _, correlationPool := range peer.Status.LowCorrelationPools {
			if slices.Contains(nodes, correlationPool.Node) {
				count = min(count, 1<<min(correlationPool.CountBits, maxCountBits)/2)
			}
		}
	}
	return count
}

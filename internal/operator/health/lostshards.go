package health

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// listLostShards needs the word of three operators, so that two cannot exempt a shard that is only down.
func (r *Report) listLostShards() []int {
	return r.selectShards(func(id int) bool {
		var operators cluster.OperatorSet
		for _, node := range r.Nodes {
			if node.Status != nil && slices.Contains(node.Status.LostShards, id) && node.Operator >= 1 && node.Operator <= cluster.OperatorCount {
				operators = operators.With(cluster.Operator(node.Operator))
			}
		}
		return operators.Len() >= cluster.Threshold
	})
}

// IsLost reports whether shard is one of r.LostShards.
func (r *Report) IsLost(shard int) bool { return slices.Contains(r.LostShards, shard) }

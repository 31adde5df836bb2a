package health

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// checkHistoryCopies reports the voters that may lack history segments. They sign, so readiness does not show them.
func (r *Report) checkHistoryCopies() {
	voters, holders := make([]cluster.OperatorSet, r.ShardCount), make([]cluster.OperatorSet, r.ShardCount)
	for _, node := range r.Nodes {
		var unknownShards []int
		for _, replica := range node.ListVoters(r.ShardCount) {
			id, operator := replica.Shard, cluster.Operator(node.Operator)
			switch voters[id] = voters[id].With(operator); replica.History {
			case api.HistoryUnknown:
				unknownShards = append(unknownShards, id)
			case api.HistoryIncomplete: // checkNode reports the copy.
			default:
				holders[id] = holders[id].With(operator)
			}
		}
		if len(unknownShards) > 0 {
			r.addProblem("node %s has not listed its history segments of %s, and may lack them: if this lasts, check its history_url", node.GetName(), formatShards(unknownShards))
		}
	}
	if shards := r.selectShards(func(id int) bool { return holders[id] != voters[id] && holders[id].Len() < cluster.Threshold }); len(shards) > 0 {
		r.addProblem("fewer than %d operators are known to have all history segments of %s: rebuild or replace no node, and delete no history_url", cluster.Threshold, formatShards(shards))
	}
}

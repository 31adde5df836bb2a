package health

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// listHistoryHolders returns, for each shard, the operators with a voter, and those whose voter has all history segments.
func (r *Report) listHistoryHolders() (voters, holders []cluster.OperatorSet) {
	voters, holders = make([]cluster.OperatorSet, r.ShardCount), make([]cluster.OperatorSet, r.ShardCount)
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			id, operator := replica.Shard, cluster.Operator(node.Operator)
			if voters[id] = voters[id].With(operator); replica.History != api.HistoryUnknown && replica.History != api.HistoryIncomplete {
				holders[id] = holders[id].With(operator)
			}
		}
	}
	return voters, holders
}

// checkHistoryCopies reports the voters that may lack history segments. They sign, so readiness does not show them.
func (r *Report) checkHistoryCopies() {
	for _, node := range r.Nodes {
		var unknownShards []int
		for _, replica := range node.ListVoters(r.ShardCount) {
			if replica.History == api.HistoryUnknown { // checkNode reports an incomplete one.
				unknownShards = append(unknownShards, replica.Shard)
			}
		}
		if len(unknownShards) > 0 {
			r.addProblem("node %s has not listed its history segments of %s, and may lack them: if this lasts, check its history_url", node.GetName(), formatShards(unknownShards))
		}
	}
	voters, holders := r.listHistoryHolders()
	if shards := r.selectShards(func(id int) bool { return holders[id] != voters[id] && holders[id].Len() < cluster.Threshold }); len(shards) > 0 {
		r.addProblem("fewer than %d operators are known to have all history segments of %s: rebuild or replace no node, and delete no history_url", cluster.Threshold, formatShards(shards))
	}
}

// CheckHistoryKept returns an error if an operator outside continuing has a shard's history segments, and fewer than three of
// continuing do.
func (r *Report) CheckHistoryKept(continuing cluster.OperatorSet) error {
	_, holders := r.listHistoryHolders()
	shards := r.selectShards(func(id int) bool {
		return holders[id]&^continuing != 0 && (holders[id]&continuing).Len() < cluster.Threshold
	})
	if len(shards) == 0 {
		return nil
	}
	return fmt.Errorf("the departing operator has the history segments of %s, but fewer than %d continuing operators do: wait until they have copied them; see `cuvane status`",
		formatShards(shards), cluster.Threshold)
}

// CheckDepartingHistoryKnown returns an error if fewer than three of continuing have a shard's history segments, and one of departing
// has not reported whether it has them.
func (r *Report) CheckDepartingHistoryKnown(continuing, departing cluster.OperatorSet) error {
	_, holders := r.listHistoryHolders()
	reporters := slices.Clone(holders)
	for _, node := range r.Nodes {
		for _, replica := range node.ListVoters(r.ShardCount) {
			if replica.History == api.HistoryIncomplete {
				reporters[replica.Shard] = reporters[replica.Shard].With(cluster.Operator(node.Operator))
			}
		}
	}
	shards := r.selectShards(func(id int) bool {
		return !r.IsLost(id) && departing&^reporters[id] != 0 && (holders[id]&continuing).Len() < cluster.Threshold
	})
	if len(shards) == 0 {
		return nil
	}
	return fmt.Errorf("fewer than %d continuing operators have all history segments of %s, and the departing operator may have the last copy: "+
		"start its nodes and check each history_url, or have all approvers accept the loss with --abandon-unconfirmed", cluster.Threshold, formatShards(shards))
}

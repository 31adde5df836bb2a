package health

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestDepartingOperatorWithUnknownHistoryCountsAsAHolder(t *testing.T) {
	states := map[rune]api.HistoryState{'c': api.HistoryComplete, 'i': api.HistoryIncomplete, 'u': api.HistoryUnknown}
	// A hyphen stands for an unreachable node.
	for histories, isRefused := range map[string]bool{"iiiiu": true, "iiii-": true, "cciu-": true, "iiiii": false, "ccciu": false, "ccci-": false} {
		report := &Report{ShardCount: 1}
		for i, letter := range histories {
			node := Node{Node: api.Node{Operator: i + 1, Number: 1}}
			if state, isReachable := states[letter]; isReachable {
				node.Status = &api.NodeStatus{Replicas: []api.ReplicaStatus{{State: api.ReplicaVoter, History: state}}}
			}
			report.Nodes = append(report.Nodes, node)
		}
		if err := report.CheckDepartingHistoryKnown(cluster.AllOperators.Without(5), cluster.OperatorSet(0).With(5)); (err != nil) != isRefused {
			t.Errorf("histories %s gave error %v, expected a refusal: %t", histories, err, isRefused)
		}
	}
}

package epoch

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster/clustertest"
	"github.com/cuvane/cuvane/internal/operator/health"
)

func TestReplacementWaitsForThreeContinuingCopiesOfTheHistory(t *testing.T) {
	states := map[rune]api.HistoryState{'c': api.HistoryComplete, 'i': api.HistoryIncomplete, 'u': api.HistoryUnknown}
	for _, test := range []struct{ slots, histories, expected string }{
		{"rrrrn", "ccccc", ""},
		{"rrrrn", "cccic", ""},
		{"rrrrn", "cciuc", "fewer than 3 continuing operators do"},
		{"rrrrn", "cciui", ""},
		{"rrrrr", "cciuc", ""},
	} {
		successor, report := clustertest.NewFirstEpoch().DraftSuccessor(test.slots).Manifest, &health.Report{ShardCount: 1}
		for i, letter := range test.histories {
			status := &api.NodeStatus{
				IdentityKeys: []api.Key{successor.Operators[i].IdentityKey}, Replicas: []api.ReplicaStatus{{State: api.ReplicaVoter, History: states[letter]}},
			}
			report.Nodes = append(report.Nodes, health.Node{Node: api.Node{Operator: i + 1, Number: 1, URL: "https://node.example"}, Status: status})
		}
		_, err := checkNodes(report, 1, successor)
		expectError(t, err, test.expected)
	}
}

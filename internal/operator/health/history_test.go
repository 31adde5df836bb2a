package health

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestVoterThatMayLackSegmentsIsAProblem(t *testing.T) {
	for unknownCount := range 6 {
		var nodes []Node
		for index := range 5 {
			replica := api.ReplicaStatus{State: api.ReplicaVoter, Leader: "1.1", History: api.HistoryComplete}
			if index < unknownCount {
				replica.History = api.HistoryUnknown
			}
			status := &api.NodeStatus{IsReady: true, ClockOffsetMilliseconds: new(int64), Replicas: []api.ReplicaStatus{replica}}
			nodes = append(nodes, Node{Node: api.Node{Operator: index + 1, Number: 1}, Status: status})
		}
		report := NewReport(api.Hash{}, 1, nodes)
		hasFewCopies := slices.ContainsFunc(report.Problems, func(problem string) bool { return strings.HasPrefix(problem, "fewer than 3 operators are known") })
		if (report.State == Healthy) != (unknownCount == 0) || report.State == Unavailable || hasFewCopies != (unknownCount > 2) {
			t.Errorf("with %d unknown histories, the cluster is %s with problems %q", unknownCount, report.State, report.Problems)
		}
	}
}

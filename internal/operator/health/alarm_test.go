package health

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
)

func TestClusterIsHealthyOnceARebuildHasEnded(t *testing.T) {
	for _, test := range []struct {
		kind     alarm.Kind
		state    api.ReplicaState
		expected State
	}{
		{alarm.ReplicaRebuilt, api.ReplicaVoter, Healthy},
		{alarm.ReplicaRebuilt, api.ReplicaCatchingUp, Degraded},
		{alarm.HeadConflict, api.ReplicaVoter, Degraded},
	} {
		var nodes []Node
		for index := range 5 {
			replica := api.ReplicaStatus{State: api.ReplicaVoter, Leader: "1.1", History: api.HistoryComplete}
			status := &api.NodeStatus{IsReady: true, ClockOffsetMilliseconds: new(int64), Replicas: []api.ReplicaStatus{replica}}
			nodes = append(nodes, Node{Node: api.Node{Operator: index + 1, Number: 1}, Status: status})
		}
		nodes[4].Status.Alarms, nodes[4].Status.Replicas[0].State = []api.Alarm{{Kind: string(test.kind), Count: 1}}, test.state
		if report := NewReport(api.Hash{}, 1, nodes); report.State != test.expected {
			t.Errorf("with %s and a replica that is %s, the cluster is %s, expected %s: %q", test.kind, test.state, report.State, test.expected, report.Problems)
		}
	}
}

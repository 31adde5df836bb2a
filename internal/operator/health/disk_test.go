package health

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestStatusWarnsAWeekBeforeADiskIsFull(t *testing.T) {
	for hours, expectedState := range map[int64]State{167: Degraded, 168: Healthy} {
		var nodes []Node
		for index := range 5 {
			replica := api.ReplicaStatus{State: api.ReplicaVoter, Leader: "1.1", History: api.HistoryComplete}
			status := &api.NodeStatus{IsReady: true, ClockOffsetMilliseconds: new(int64), Replicas: []api.ReplicaStatus{replica}}
			nodes = append(nodes, Node{Node: api.Node{Operator: index + 1, Number: 1}, Status: status})
		}
		nodes[4].Status.DiskFullSeconds = new(hours * 3600)
		report := NewReport(api.Hash{}, 1, nodes)
		hasWarning := strings.Contains(fmt.Sprint(report.Problems), "node 5.1 will fill its data_dir in about 167 h")
		if report.State != expectedState || hasWarning != (expectedState == Degraded) {
			t.Errorf("with %d h left the cluster is %s, expected %s: %q", hours, report.State, expectedState, report.Problems)
		}
	}
}

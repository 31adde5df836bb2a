package peers

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestWorkerUtilizationIsThatOfTheBusiestResponsiveNode(t *testing.T) {
	view := View{Peers: []Peer{
		{ID: cluster.NewNodeID(1, 1), IsResponsive: true, Status: &peerproto.NodeStatus{BusyPercent: 20}},
		{ID: cluster.NewNodeID(2, 1), IsResponsive: true, Status: &peerproto.NodeStatus{BusyPercent: 75}},
		{ID: cluster.NewNodeID(3, 1), Status: &peerproto.NodeStatus{BusyPercent: 100}},
	}}
	if utilization := view.ComputeWorkerUtilization(); utilization != 0.75 {
		t.Errorf("utilization is %v, expected 0.75", utilization)
	}
}

package peers

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestOnlyLateStatusesOfThreeOperatorsExtendTimeouts(t *testing.T) {
	const burstSize = 6
	for lateCount := range cluster.OperatorCount {
		table, clock := newTestTable(nil)
		for round := range 20 * burstSize {
			clock.now += StatusInterval
			for operator := 1; operator <= cluster.OperatorCount; operator++ {
				statusCount := 1
				if operator > cluster.OperatorCount-lateCount {
					statusCount = map[bool]int{true: burstSize}[round%burstSize == 0]
				}
				table.HandleConnect(getFirstNode(operator))
				for range statusCount {
					table.HandleStatus(getFirstNode(operator), &peerproto.NodeStatus{})
				}
			}
		}
		table.Refresh()
		view := table.GetView()
		if lateCount < cluster.Threshold && view.ExpectedSilence != 0 {
			t.Errorf("%d late operators raised the expected silence to %v", lateCount, view.ExpectedSilence)
		}
		if lateCount >= cluster.Threshold && (view.ExpectedSilence > time.Second || view.GetResponsiveOperators() != cluster.AllOperators) {
			t.Errorf("with %d late operators, %05b respond within %v; expected all and at most 1s", lateCount, view.GetResponsiveOperators(), view.ExpectedSilence)
		}
	}
}

package peers

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestQuorumDistanceFollowsTheNetworkAndNotTheLoad(t *testing.T) {
	const millisecond = time.Millisecond
	// A phase has the round trips and the queueing delays of ten seconds.
	type phase struct{ roundTrip, queueDelay, expected time.Duration }
	for name, phases := range map[string][]phase{
		"one city under load":     {{2, 0, 2}, {20, 5, 2}},
		"regions under load":      {{30, 0, 30}, {50, 11, 30}},
		"a route that changes":    {{2, 0, 2}, {30, 0, 30}, {2, 0, 2}},
		"a negative queue report": {{2, -100, 2}},
	} {
		table, clock := newTestTable(nil)
		for index, phase := range phases {
			for range 100 {
				clock.now += StatusInterval
				for operator := range cluster.OperatorCount {
					table.HandleConnect(getFirstNode(operator + 1))
					table.HandleStatus(getFirstNode(operator+1), &peerproto.NodeStatus{Echo: clock.now - phase.roundTrip*millisecond, QueueDelay: phase.queueDelay * millisecond})
				}
			}
			table.Refresh()
			if distance := table.GetView().QuorumDistance.Round(millisecond); distance != phase.expected*millisecond {
				t.Errorf("%s: the distance after phase %d is %v, expected %v", name, index, distance, phase.expected*millisecond)
			}
		}
	}
}

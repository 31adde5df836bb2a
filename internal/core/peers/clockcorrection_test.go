package peers

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// Three operators start with one slow clock, two join, and two fail before ClockStepTimeout.
func TestLossOfOperatorsDoesNotUndoACorrection(t *testing.T) {
	const slow = -100 * time.Second
	for _, isRestarted := range []bool{false, true} {
		f := &clockFixture{T: t}
		if f.table, f.clock = newTestTable(nil); isRestarted {
			for operator := 2; operator <= 3; operator++ {
				f.deliverStatus(getFirstNode(operator), peerproto.NodeStatus{WallTime: f.getTime(0), SteadyTime: f.getTime(slow)})
			}
			f.deliverStatus(getFirstNode(1), peerproto.NodeStatus{WallTime: f.getTime(slow)})
		}
		f.setClockErrors(slow, 0, 0)
		f.assertClusterTime(slow)
		f.setClockErrors(slow, 0, 0, 0, 0)
		f.assertClusterTime(0)
		// Only the steady time reaches a node that restarts.
		if _, steady, _ := f.table.GetClusterTimes(); !isRestarted && steady != f.getTime(0) {
			t.Errorf("the steady time is off by %d ms, expected the corrected time", steady-f.getTime(0))
		}
		f.clock.now += 35 * time.Second
		f.setClockErrors(slow, 0)
		f.table.Refresh()
		f.setClockErrors(slow, 0, 0)
		f.assertClusterTime(0)
	}
}

package sim

import (
	"testing"
	"time"
)

// The restarted holders can catch up only with the lagging operator, which needs their checkpoint first.
func TestHoldersThatRestartWithoutAQuorumServeTheirRetainedCheckpoint(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.rebuildTwoBeyondALaggingOperator()
		s.runFor(time.Second)
		for _, n := range s.nodes[:4] {
			n.kill()
		}
		s.startInOrder(s.nodes[:2]...)
		mustSucceed(s.checkLaggingOperatorSignsWithTwoOthers())
		s.healAll()
		s.finish()
	})
}

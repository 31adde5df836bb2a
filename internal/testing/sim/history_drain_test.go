package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

func TestDrainedNodeWaitsForASuccessorThatRestartsWithoutSegments(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(5))
		s.signOldPayment()
		leaving, successor := s.nodes[4], s.nodes[5]
		successor.rewrite = dropMessages[*peerproto.SegmentRequest]
		leaving.setDraining(true)
		s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return new(successor.getStatus(0)).IsTrusted() && !leaving.getStatus(0).IsHosted })
		for _, change := range []func(){successor.stopCleanly, successor.start} {
			change()
			for range 100 {
				s.runFor(20 * time.Millisecond)
				s.require(leaving.process.set.IsSiblingMissingHistory(), "the drained node reports that its successor has the segments")
			}
		}
		successor.rewrite = nil
		s.waitUntil(recoveryTimeout, "the successor has its segments", func() bool { return !leaving.process.set.IsSiblingMissingHistory() })
		s.require(successor.hasAllSegments(), "the successor lacks segments")
	})
}

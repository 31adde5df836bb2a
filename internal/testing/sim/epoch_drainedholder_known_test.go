package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The departing operator's replica has moved, and only its previous node has the segments.
func TestReplacementWaitsForTheLastCopyAtADrainedNode(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(5))
		s.signOldPayment()
		drained, successor := s.nodes[4], s.nodes[5]
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.SegmentRequest]
		}
		drained.setDraining(true)
		s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return new(successor.getStatus(0)).IsTrusted() && !drained.getStatus(0).IsHosted })
		for _, n := range s.nodes[:4] {
			n.stopCleanly()
			n.storage.segments.DeleteAll()
			s.startInOrder(n)
		}
		s.runFor(recoveryTimeout)
		s.require(len(drained.storage.segments.ListNames()) > 0 && drained.process.set.IsSiblingMissingHistory(), "the drain has finished")
		s.submitProposal(s.draftProposal(s.findNewestChain().GetNewest(), "rrrrn"))
		s.runFor(3 * time.Second)
		var violation error
		if s.findNewestChain().GetNewest().Epoch != 0 && !s.nodes[0].hasAllSegments() {
			violation = errors.New("the epoch has removed the only holder of a segment")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

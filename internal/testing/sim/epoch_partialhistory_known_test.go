package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestReplacementWaitsForTheLastCopyAtAnIncompleteOperator(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.signOldPayment()
		s.signOldPayment()
		s.killAll()
		departing := &s.nodes[4].storage.segments
		names := departing.ListNames()
		s.require(len(names) >= 2, "the departing operator has %d segments, expected at least 2", len(names))
		name := slices.Min(names)
		object := departing.GetObject(name)
		for _, n := range s.nodes {
			n.storage.segments.DeleteAll()
			n.rewrite = dropMessages[*peerproto.SegmentRequest]
		}
		mustSucceed(departing.Put(name, object))
		s.startInOrder(s.nodes...)
		for _, n := range s.nodes {
			s.waitUntil(recoveryTimeout, "the node is ready", n.process.set.IsReady)
		}
		s.submitProposal(s.draftProposal(s.findNewestChain().GetNewest(), "rrrrn"))
		s.runFor(3 * time.Second)
		var violation error
		if s.findNewestChain().GetNewest().Epoch != 0 && !slices.Contains(s.nodes[0].storage.segments.ListNames(), name) {
			violation = errors.New("the epoch has removed the only holder of a segment")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

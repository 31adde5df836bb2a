package sim

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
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
		s.requireNoCertificate("rrrrn")
		for _, n := range s.nodes[:3] {
			n.rewrite = nil
		}
		s.waitForSwitch(1)
		for _, n := range s.nodes[:3] {
			s.require(slices.Contains(n.storage.segments.ListNames(), name), "node %v lacks the segment that only the departing operator had", n.id)
		}
	})
}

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
		s.requireNoCertificate("rrrrn")
		for _, n := range s.nodes[:3] {
			n.rewrite = nil
		}
		s.waitForSwitch(1)
		s.require(s.nodes[0].hasAllSegments(), "node 1.1 lacks the segments that only the drained node had")
	})
}

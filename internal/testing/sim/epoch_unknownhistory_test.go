package sim

import "testing"

func TestReplacementWaitsForAStoppedOperatorThatHasTheLastSegments(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.signOldPayment()
		s.killAll()
		for _, n := range s.nodes[:4] {
			n.storage.segments.DeleteAll()
		}
		s.startInOrder(s.nodes[:4]...)
		for _, n := range s.nodes[:4] {
			s.waitUntil(recoveryTimeout, "the node is ready", n.process.set.IsReady)
		}
		s.requireNoCertificate("rrrrn")
		s.nodes[4].start()
		s.waitForSwitch(1)
	})
}

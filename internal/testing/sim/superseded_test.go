package sim

import (
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// The original knows that its image has run, so it needs three other operators even after `operator vouch`.
func TestSupersededNodeDoesNotAdviseVouching(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		s.startInOrder(s.nodes[1:]...)
		original := s.nodes[0].switchMachine(stoppedMachine{s.nodes[0].storage.disks.clone(), disk.TrustUnproven})
		s.healAll()
		s.payOnFirstThreeNodes()
		for _, trust := range []disk.Trust{disk.TrustUnproven, disk.TrustProven} {
			s.nodes[0].switchMachine(stoppedMachine{original.disks, trust})
			s.runFor(recoveryTimeout)
			reason := s.nodes[0].process.set.CheckReady()
			s.require(reason != nil && strings.Contains(reason.Error(), "another disk") && !strings.Contains(reason.Error(), "vouch"),
				"CheckReady of the superseded node with trust %d returned %v, expected the other disk as the cause", trust, reason)
		}
		s.startInOrder(s.nodes[1:3]...)
	})
}

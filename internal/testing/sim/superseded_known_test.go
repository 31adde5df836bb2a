package sim

import (
	"fmt"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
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
		s.nodes[0].switchMachine(stoppedMachine{original.disks, disk.TrustUnproven})
		s.runFor(recoveryTimeout)
		reason := s.nodes[0].process.set.CheckReady()
		s.require(reason != nil, "the superseded node is ready")
		var violation error
		if strings.Contains(reason.Error(), "operator vouch") {
			violation = fmt.Errorf("CheckReady of the superseded node returned: %w", reason)
		}
		knownbug.ExpectFailure(t, violation)
		s.startInOrder(s.nodes[1:3]...)
	})
}

package sim

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// No copy of the approval is beside their key files or in their history_url.
func TestMachinesFromBeforeARecoverySignNothing(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.returnVotersAfterALostRecovery(3, 3, disk.TrustProven)
		s.startInOrder(s.nodes[:3]...)
		var violation error
		if total := s.spend(s.nodes[:3]); total > 0 {
			violation = fmt.Errorf("the log from before the recovery signed %s, expected nothing", total)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

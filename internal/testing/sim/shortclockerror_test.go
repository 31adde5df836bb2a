package sim

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

// The clocks are wrong only for the 3 s of one restart.
func TestShardServesAfterAShortStartWithClocksAhead(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.runWithClocksAhead(0)
		s.pay(s.newValidPayment(), api.StatusPendingApproval)
	})
}

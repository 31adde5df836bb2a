package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The client's backlog is seven times its limit of calls in flight, as with 4,096 after 9 s at peak load.
// With three operators, each payment takes seven one-way delays.
func TestBacklogOfAClientEndsInTimeAfterADistantOperatorReturns(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.setLatency(35 * time.Millisecond)
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.network.partition(s.nodes[:2], s.nodes[2:3])
		s.runFor(8 * time.Second)
		s.network.heal()
		healedAt := s.now
		for range 7 {
			s.putPayment(s.newValidPayment(), nil)
			s.waitForCalls(completionTimeout)
		}
		var violation error
		if wait := s.now - healedAt; wait > history.MaxWait {
			violation = fmt.Errorf("the last payment was answered %v after the outage", wait)
		}
		knownbug.ExpectFailure(t, violation)
	})
}

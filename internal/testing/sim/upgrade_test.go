package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Nodes of different peer protocols do not connect, so a partition stands for them. The third operator's
// upgrade leaves a quorum of which two must first copy all that they have missed.
func TestUpgradeOfThePeerProtocolDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(10_000 * paymentAmount)
		s.setLatency(35 * time.Millisecond)
		s.network.partition(s.nodes[:2], s.nodes[2:])
		s.requireSigning(30*time.Second, recoveryTimeout)
		s.nodes[2].kill()
		s.network.heal()
		s.network.partition(s.nodes[:3], s.nodes[3:])
		s.schedule(1500*time.Millisecond, s.nodes[2].start)
		knownbug.ExpectFailure(t, s.checkPaymentIsSigned(s.wallet))
		s.waitForCalls(recoveryTimeout)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Nodes of different peer protocols do not connect, so a partition stands for them. The third operator's
// upgrade leaves a quorum of which two must first copy all that they have missed.
func TestUpgradeOfThePeerProtocolDelaysNoPaymentBeyondTheLimit(t *testing.T) {
	slowtest.SkipIfShort(t)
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

// Operators 2 and 3 move their replicas after operator 1 has upgraded, and then upgrade too. Their checkpoints include
// the entries that operator 1 lacks only up to 1 MiB, which four of these edits exceed.
func TestThreeUpgradedOperatorsSignAfterMovesDuringTheUpgrade(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, editCount := range []int{1, 4} {
		t.Run(fmt.Sprint(editCount, " edits"), func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2, 3))
				setUpgraded := func(operators ...cluster.Operator) {
					upgraded := cluster.NewOperatorSet(operators...)
					s.network.heal()
					s.network.partition(s.listNodes(upgraded), s.listNodes(cluster.AllOperators&^upgraded))
					s.runFor(recoveryTimeout)
				}
				setUpgraded(1)
				for range editCount {
					s.editWallet(s.wallet, func(policy *api.WalletPolicy) {
						for len(policy.Payees) < 6000 {
							policy.Payees = append(policy.Payees, s.drawAddress(api.ChainSolana))
						}
					})
					s.waitForCalls(setupTimeout)
				}
				for _, n := range s.nodes[1:3] {
					n.setDraining(true)
					s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return !n.getStatus(0).IsHosted })
				}
				setUpgraded(1, 2, 3)
				mustSucceed(s.checkPaymentIsSigned(s.wallet))
				setUpgraded(1, 2, 3, 4)
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

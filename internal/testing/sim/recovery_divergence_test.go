package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/operator/recovery"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The isolated leader has appended two payments, of which the daily cap allows one. The others sign the second, and are then lost.
func TestUncommittedEntryRefusesNoSignedPayment(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(paymentAmount)
		s.network.partition(s.nodes[:2], s.nodes[2:])
		first, second := s.newValidPayment(), s.newValidPayment()
		for _, p := range []*payment{first, second} {
			submitCommand(s.nodes[0].process.set, 0, s.signPayment(p), func(ledger.Outcome, error) {})
			s.runFor(20 * time.Millisecond)
		}
		s.runFor(2 * time.Second)
		s.nodes[0].kill()
		s.nodes[1].kill()
		s.pay(second, api.StatusSigned)

		s.recoverFromLoss(1, s.nodes[2:]...)
		s.network.heal()
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
		s.read(0, func(state *ledger.Ledger, now int64) (outcome ledger.Outcome, err error) {
			outcome.Payment, err = state.GetPayment(s.credentials.agent.key, s.wallet.business.name, s.wallet.name, second.requestID, now)
			return outcome, err
		}, func(answer response) {
			if answer.Payment == nil || !answer.Payment.HasUnknownOutcome() {
				s.fail("the signed payment reads as %+v, expected an unknown outcome", answer.Payment)
			}
		})
		s.waitForCalls(completionTimeout)
	})
}

// Operator 5 returns with a certificate of the first recovery's log, which the second recovery knows nothing of.
func TestReplicaOfALostRecoveryStopsNoPayment(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for _, usesOlderBackup := range []bool{false, true} {
		for _, paymentCount := range []int{1, 20} {
			t.Run(fmt.Sprint(usesOlderBackup, paymentCount), func(t *testing.T) { runReturnAfterTwoRecoveries(t, usesOlderBackup, false, paymentCount) })
		}
	}
}

func TestReplicaOfALostRecoveryWithTheSameReportsStopsNoPayment(t *testing.T) {
	runReturnAfterTwoRecoveries(t, false, true, 20)
}

// With reusesReports, the second recovery is planned from the first one's reports and approvals.
func runReturnAfterTwoRecoveries(t *testing.T, usesOlderBackup, reusesReports bool, paymentCount int) {
	t.Helper()
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.runFor(time.Second)
		source := s.nodes[0].storage
		olderBackup := source.disks.clone()
		s.payFromEachWallet()
		s.runFor(time.Second)
		s.killAll()
		backup := source.disks.clone()
		var reports []*recovery.Report
		var approvals []*recovery.SignedPlan
		recoverFromBackup := func(operators cluster.OperatorSet) {
			s.killAll()
			s.monitor.references = nil
			for _, n := range s.listNodes(operators) {
				n.storage.wipe()
			}
			source.disks, source.trust = backup.clone(), disk.TrustRestored
			if reports == nil || !reusesReports {
				reports, approvals = s.inspectNodes(nil)[:4], nil
			}
			approvals = s.approvePlans(reports, approvals...)
			must(s.nodes[0].newParticipant().ApplyToStore(stoppedStore{source}, nil, approvals))
			s.startInOrder(s.listNodes(operators)...)
			s.waitForRecovery(operators)
			s.reconcileAndUnfreeze()
			mustSucceed(s.checkPaymentIsSigned(s.wallet))
		}
		recoverFromBackup(cluster.AllOperators)
		s.nodes[1].kill()
		s.nodes[2].kill()
		s.runFor(2 * time.Second)
		var lost *payment
		for range paymentCount {
			lost = s.newValidPayment()
			s.pay(lost, api.StatusSigned)
		}
		if s.runFor(time.Second); usesOlderBackup {
			backup = olderBackup
		}
		recoverFromBackup(cluster.AllOperators.Without(5))
		s.startInOrder(s.nodes[4])
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
		s.require(s.hasAlarm(alarm.ReplicaHalted, s.nodes[4]), "the returning replica has not halted")
		s.require(s.hasAlarm(alarm.HeadConflict, s.nodes[:4]...), "no recovered replica reports the conflict")
		for _, n := range s.nodes[:4] {
			n.kill()
			s.runFor(2 * time.Second)
			mustSucceed(s.checkPaymentIsSigned(s.wallet))
			s.startInOrder(n)
		}
		s.require(!s.hasAlarm(alarm.ReplicaHalted, s.nodes[:4]...), "a recovered replica has halted")
		s.monitor.references = nil
		s.expectDroppedPayment(t, lost)
	})
}

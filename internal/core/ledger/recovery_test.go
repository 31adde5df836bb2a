package ledger

import (
	"crypto/sha512"
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

const reconciliationRequired = string(api.ProblemReconciliationRequired)

func (f *fixture) signRecovery(recovery logformat.Recovery, signers ...cluster.Operator) *logformat.Recovery {
	for _, signer := range signers {
		recovery.Signatures[signer-1] = testManifest.SignStatement(newOperator(signer).private, recovery.AppendStatement(nil, f.store.ClusterID, 0))
	}
	return &recovery
}

// applyRecoveryEntry applies an entry without a timestamp, a minute after the last one.
func (f *fixture) applyRecoveryEntry(recovery logformat.Recovery, signers ...cluster.Operator) {
	f.now += time.Minute.Milliseconds()
	freeze := f.signFreezeAll(2, 2, f.ChooseFreezeNonce(2, time.UnixMilli(f.now)))
	f.applyEntry(logformat.EncodeEntry(0, logformat.AppendRecovery(freeze, f.signRecovery(recovery, signers...))))
}

func (f *fixture) recoverShard(recovery logformat.Recovery) {
	recovery.Index = f.GetHead().Index + 1
	f.applyRecoveryEntry(recovery, 1, 2, 3)
}

func (f *fixture) sealPayment(requestID string, amount api.Amount) logformat.Seal {
	seal := newSeal(f.expect(f.reserve(requestID, amount), "signing").Open)
	f.apply(logformat.AppendSeal(nil, seal))
	return seal
}

func (f *fixture) recordSeals(seals ...logformat.Seal) {
	for _, seal := range seals {
		f.apply(logformat.AppendRecord(nil, newRecord(seal)))
	}
}

func listSealIDs(seals ...logformat.Seal) (ids []api.Hash) {
	for _, seal := range seals {
		ids = append(ids, api.Hash(seal.R))
	}
	return ids
}

func newTransactionID(name string) api.TransactionID {
	digest := sha512.Sum512([]byte(name))
	return digest[:]
}

func newDroppedSeal(requestID string, amount api.Amount) logformat.DroppedSeal {
	return logformat.DroppedSeal{ID: api.Hash(newTransactionID(requestID)), Business: "acme", Wallet: "w", RequestID: requestID, Payee: newPayee(0), Amount: amount}
}

func (f *fixture) expectUnknownOutcome(outcome Outcome) {
	f.t.Helper()
	expectEqual(f.t, "status", f.expect(outcome, "outcome_unknown").Payment.Status, api.StatusFailed)
}

func (f *fixture) expectBusinessTotal(expected api.Amount) {
	f.t.Helper()
	expectEqual(f.t, "the business's total", must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Signed, expected)
}

func TestRecoveryNeedsThreeSignaturesAndItsIndex(t *testing.T) {
	f := newFixture(t)
	f.reserve("refused", 1_000_000)
	f.applyRecoveryEntry(logformat.Recovery{Index: f.GetHead().Index + 1}, 1, 2)
	f.applyRecoveryEntry(logformat.Recovery{Index: f.GetHead().Index}, 1, 2, 3)
	expectEqual(t, "before_recovery", f.getPayment("refused").Payment.IsBeforeRecovery, false)
}

func TestRefusalBeforeARecoveryIsNoProof(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(5000)) }), "ok")
	f.expect(f.reserve("earlier", 1_000_000), "per_payment_limit_exceeded")
	eventCount := f.GetAuditHead("acme").Count
	f.recoverShard(logformat.Recovery{LossTime: uint64(f.now + 1)})
	f.advance(time.Second)
	expectEqual(t, "events after the freeze", f.GetAuditHead("acme").Count, eventCount+1)
	f.reconcileAndUnfreeze()
	f.expectBudget(0, 0)
	f.expectBusinessTotal(0)
	f.expect(f.reserve("later", 1_000_000), "per_payment_limit_exceeded")

	for requestID, expected := range map[string]bool{"earlier": true, "later": false} {
		views := []*api.Payment{f.getPayment(requestID).Payment, f.reserve(requestID, 1_000_000).Payment}
		for _, filter := range []api.PaymentFilter{{}, {Wallet: "w"}, {Status: api.StatusRefused}, {RequestID: requestID}} {
			for _, listed := range must(f.openLister(admin1.key).ListPayments(filter, "", 10)).Items {
				views = append(views, &listed)
			}
		}
		events, _ := f.readEventsAfter(0)
		for _, event := range events {
			views = append(views, event.Payment)
		}
		retried := f.precheckLikeLeader(f.signPayment(agent1, requestID, requestID, 1_000_000))
		matchCount := 0
		for _, view := range append(views, retried.Payment) {
			if view != nil && view.RequestID == requestID && view.Status == api.StatusRefused && view.IsBeforeRecovery == expected {
				matchCount++
			}
		}
		expectEqual(t, fmt.Sprintf("views of %s with before_recovery = %t", requestID, expected), matchCount, 8)
		_, hasVerdict, err := f.LookUpVerdict(&peerproto.VerdictKey{Business: "acme", Wallet: "w", RequestID: requestID})
		expectEqual(t, "the replica signs a receipt for "+requestID, must(hasVerdict, err), !expected)
	}
	expectEqual(t, "before_recovery for other bytes", f.put(agent1, "earlier", f.newPayment("w", "fresh", 0, 1)).Payment.IsBeforeRecovery, true)
	f.expect(f.reserve("new", 250), "signing")
}

func TestAgentsLeaveNoRecordUntilTheUnfreeze(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("surviving", 1)), "signed")
	f.recoverShard(logformat.Recovery{})
	for _, isReconciled := range []bool{false, true} {
		if isReconciled {
			f.expect(f.reconcile(), "ok")
		}
		f.expect(f.reserve("surviving", 1), "signed")
		f.expect(f.reserve("new", math.MaxUint64), reconciliationRequired)
		f.expect(f.submitAsLeader(f.signPayment(agent1, "new", "new", 1)), reconciliationRequired)
		f.expect(f.submitAsLeader(f.signPayment(unauthorized, "new", "new", 1)), "forbidden")
		f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), reconciliationRequired)
	}
	f.expect(f.unfreezeBusiness(), "ok")
	f.expectBusinessTotal(1)
	f.expect(f.reserve("new", 1), "signing")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "signing")
}

func TestRecoveryEndsOpenPaymentsWithAnUnknownOutcome(t *testing.T) {
	for _, downtime := range []time.Duration{0, 72 * time.Hour} {
		f := newFixture(t)
		f.reserve("pending", 300)
		f.reserve("approved", 301)
		f.reserve("completed", 302)
		f.decide(approver1, "approved", api.DecisionApprove)
		f.decide(approver1, "completed", api.DecisionApprove)
		f.expect(f.reserve("completed", 302), "signing")
		f.put(agent1, "signing", f.newPayment("w", "memo", 0, 1))
		f.call(admin1, "PUT", withdrawalPath, testWithdrawal)
		f.expect(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)), "signing")

		f.recoverShard(logformat.Recovery{})
		f.recoverShard(logformat.Recovery{})
		f.advance(downtime)
		expectEqual(t, "unreconciled", *must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Unreconciled, 904)
		f.reconcileAndUnfreeze(newLostPayment("approved", 301))
		for _, requestID := range []string{"pending", "approved", "completed", "signing", "out"} {
			f.expectUnknownOutcome(f.getPayment(requestID))
			expectEqual(t, "day of "+requestID, f.getPayment(requestID).Payment.Day, "")
		}
		f.expectBudget(904, 0)
		expectEqual(t, "unreconciled", must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Unreconciled, nil)
		f.expect(f.put(agent1, "copy-1", f.newPayment("w", "memo", 0, 1)), "duplicate_transaction")
		f.expect(f.put(agent1, "copy-2", f.newPayment("w", "pending", 0, 300)), "duplicate_transaction")
	}
}

// Both seals have the same log time.
func TestUncommittedSealIsNeverOpened(t *testing.T) {
	for downtime, expectedTotal := range map[time.Duration]api.Amount{time.Second: 11, 72 * time.Hour: 10} {
		f := newFixture(t)
		committed, uncommitted := f.sealPayment("committed", 1), f.sealPayment("uncommitted", 10)
		for _, delay := range []time.Duration{downtime, time.Second} { // The second recovery charges nothing again.
			f.recoverShard(logformat.Recovery{CommittedSeals: listSealIDs(committed)})
			f.advance(delay)
			f.recordSeals(committed, uncommitted)
			f.expect(f.getPayment("committed"), "signed")
			f.expectUnknownOutcome(f.getPayment("uncommitted"))
			f.expect(f.reconcile(newLostPayment("uncommitted", 10)), "ok")
			f.expectBudget(expectedTotal, 0)
			f.expectBusinessTotal(expectedTotal)
		}
	}
}

func TestDiscardedSealCountsInTheRollingCapFromTheReconciliationOn(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Rolling24HourCap = new(api.Amount(150)) }), "ok")
	f.advance(time.Hour) // The fixture starts shortly before midnight.
	f.sealPayment("uncommitted", 100)
	f.recoverShard(logformat.Recovery{})
	f.advance(20 * time.Hour)
	f.reconcileAndUnfreeze()
	f.expectBudget(100, 0)
	f.advance(5 * time.Hour)
	f.expect(f.reserve("early", 100), "rolling_cap_exceeded")
	f.advance(20 * time.Hour)
	f.expect(f.reserve("late", 100), "signing")
}

func TestSealOfARequestIDThatADroppedLogSealedIsNeverOpened(t *testing.T) {
	for _, holdsSeals := range []bool{false, true} {
		f := newFixture(t)
		both, kept := f.sealPayment("both", 100), f.sealPayment("kept", 10)
		f.recoverShard(logformat.Recovery{HoldsSeals: holdsSeals, CommittedSeals: listSealIDs(both, kept), DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("both", 100)}})
		f.reconcileAndUnfreeze()
		f.recordSeals(both, kept)
		f.expectUnknownOutcome(f.reserve("both", 100))
		f.expect(f.reserve("kept", 10), "signed")
		f.expectBudget(210, 0)
	}
}

func TestDroppedSealIsConsumedAndChargedWhateverTheAdminsSend(t *testing.T) {
	for name, list := range map[string][]api.LostPayment{
		"omitted": nil, "listed": {newLostPayment("dropped", 200)}, "understated": {newLostPayment("dropped", 1)},
	} {
		t.Run(name, func(t *testing.T) {
			dropped, kept := newFixture(t), newFixture(t)
			var unrecorded logformat.Seal
			for _, f := range []*fixture{dropped, kept} {
				f.expect(f.finish(f.reserve("common", 1)), "signed")
				unrecorded = f.sealPayment("unrecorded", 20)
			}
			dropped.expect(dropped.finish(dropped.reserve("dropped", 200)), "signed")
			dropped.call(admin1, "PUT", withdrawalPath, testWithdrawal)
			dropped.expect(dropped.finish(dropped.submit(dropped.signWithdrawal(admin1, testWithdrawal, 1))), "signed")
			var recovery logformat.Recovery
			for _, payment := range must(dropped.ListSealedPayments(0, math.MaxInt)) {
				recovery.DroppedSeals = append(recovery.DroppedSeals, payment.MakeDroppedSeal())
			}
			for range 2 { // The dropped machine returns after the first recovery.
				kept.recoverShard(recovery)
				kept.recordSeals(unrecorded)
				kept.reconcileAndUnfreeze(list...)
				kept.expect(kept.getPayment("unrecorded"), "signed")
				kept.expectUnknownOutcome(kept.reserve("dropped", 200))
				kept.expectUnknownOutcome(kept.getPayment("out"))
				expectEqual(t, "budget", kept.getWallet("w").Budget, dropped.getWallet("w").Budget)
			}
		})
	}
}

func TestAdminsCanWaiveTheAmountOfAnInventedSeal(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("invented", math.MaxUint64), newDroppedSeal("paid", 7)}})
	f.expect(f.sendPlan(reconcile.Options{CountsOnlyListed: true}, newLostPayment("paid", 7)), "ok")
	f.expect(f.unfreezeBusiness(), "ok")
	f.expectBudget(7, 0)
	f.expectUnknownOutcome(f.reserve("invented", 1))
}

func TestDroppedSealOfALostBusinessIsConsumedAtItsCreation(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("first", 1), newDroppedSeal("both", 1)}})
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("both", 1)}})
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.createWallets(newWalletPolicy(), "w")
	f.expectUnknownOutcome(f.reserve("first", 1))
	f.expectUnknownOutcome(f.reserve("both", 1))
	expectEqual(t, "payments", len(must(f.openLister(admin1.key).ListPayments(api.PaymentFilter{}, "", 10)).Items), 2)
	f.expect(f.reserve("new", 1), reconciliationRequired)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), reconciliationRequired)

	expectEqual(t, "unreconciled", must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Unreconciled, new(api.Amount(2)))
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.reconcileAndUnfreeze(newLostPayment("first", 1))
	f.expectBusinessTotal(2)
	f.expect(f.reserve("new", 1), "signing")
	expectEqual(t, "unreconciled", must(f.GetBusinessBudget(admin1.key, "acme", f.now)).Unreconciled, nil)
}

// No report has a log with the business, so its creation equals that of a new one.
func TestBusinessThatNoLogHasCountsWhatItsAdminsList(t *testing.T) {
	f := newEmptyFixture(t, 1)
	f.recoverShard(logformat.Recovery{})
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.createWallets(newWalletPolicy(), "w")
	f.reconcileAndUnfreeze(newLostPayment("lost", 7))
	f.expectUnknownOutcome(f.reserve("lost", 7))
	f.expectBudget(7, 0)
}

func TestContinuationOfARecoveryOnlyAddsDroppedSeals(t *testing.T) {
	f := newFixture(t)
	both, kept := f.sealPayment("both", 100), f.sealPayment("kept", 10)
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(both, kept)})
	next := logformat.Recovery{
		Index: f.GetHead().Index + 1, IsContinuation: true, DroppedSeals: []logformat.DroppedSeal{newDroppedSeal("both", 100), newDroppedSeal("dropped", 1)},
	}
	f.applyEntry(logformat.EncodeEntry(0, logformat.AppendRecovery(nil, f.signRecovery(next, 1, 2, 3))))
	expectEqual(t, "losses", len(f.meta.Losses), 1)
	f.reconcileAndUnfreeze()
	f.recordSeals(both, kept)
	f.expectUnknownOutcome(f.reserve("both", 100))
	f.expectUnknownOutcome(f.reserve("dropped", 1))
	f.expect(f.reserve("kept", 10), "signed")
	f.expectBudget(211, 0)
}

func TestHeldSealOpensUnlessTheListNamesIt(t *testing.T) {
	f := newFixture(t)
	seals := []logformat.Seal{f.sealPayment("unlisted", 1), f.sealPayment("listed", 10), f.sealPayment("returned", 100)}
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(seals...)})
	f.recoverShard(logformat.Recovery{})
	f.advance(5 * time.Minute)
	f.recordSeals(seals...)
	for _, p := range f.ListOpenPayments() {
		expectEqual(t, "phase", p.Phase, record.PhaseHeld)
	}
	expectEqual(t, "open seals", f.ListOpenSeals(), listSealIDs(seals...))
	f.expect(f.reserve("unlisted", 1), reconciliationRequired)
	f.expect(f.getPayment("unlisted"), "signing")

	returned := newLostPayment("returned", 100)
	returned.TransactionID = append(append([]byte{}, seals[2].R...), seals[2].R...)
	f.expect(f.reconcile(newLostPayment("listed", 10), newLostPayment("returned", 100), returned), "ok")
	expectEqual(t, "index of the released seal", f.GetOpenPayment(seals[0].Payment).SealIndex, f.GetHead().Index)
	f.recordSeals(seals...)
	f.expect(f.reserve("unlisted", 1), "signed")
	f.expect(f.reserve("returned", 100), "signed")
	f.expectUnknownOutcome(f.reserve("listed", 10))
	f.expectBudget(221, 0)
}

func TestListsMarkThePaymentsThatWereSealedBeforeARecovery(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("recorded", 1)), "signed")
	unrecorded := f.sealPayment("unrecorded", 1)
	f.recoverShard(logformat.Recovery{LossTime: uint64(f.now + 1), CommittedSeals: listSealIDs(unrecorded)})
	f.recordSeals(unrecorded)
	f.reconcileAndUnfreeze(newLostPayment("unrecorded", 1), newLostPayment("lost", 1))
	f.expect(f.finish(f.reserve("later", 1)), "signed")
	for _, filter := range []api.PaymentFilter{{}, {Wallet: "w"}} {
		var summary string
		for _, payment := range must(f.openLister(admin1.key).ListPayments(filter, "", 10)).Items {
			summary += fmt.Sprintln(payment.RequestID, payment.MayHaveOtherSignature, len(payment.LostTransactionIDs))
		}
		expectEqual(t, "payments", summary, "later false 0\nlost false 1\nunrecorded true 1\nrecorded true 0\n")
	}
}

func TestListOfSealedPaymentsStopsBeyondItsLimit(t *testing.T) {
	f := newFixture(t)
	for _, id := range listIDs("sealed", 10) {
		f.expect(f.finish(f.reserve(id, 1)), "signed")
	}
	expectEqual(t, "payments beyond a limit of 3", len(must(f.ListSealedPayments(0, 3))), 4)
}

func TestVotesForALostWithdrawalEndWithTheFreeze(t *testing.T) {
	f := newQuorumFixture(t)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	f.recoverShard(logformat.Recovery{})
	f.expect(f.call(admin2, "POST", "/reconciliations", f.reconcile().Pending.Reconciliation), "ok")
	f.expect(f.unfreezeBusiness(), "pending")
	f.expect(f.submit(f.signUnfreeze(admin2, "/freeze")), "ok")
	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "pending")
}

func BenchmarkLargestRecovery(b *testing.B) {
	var recovery logformat.Recovery
	for _, requestID := range listIDs("dropped", 50_000) {
		recovery.DroppedSeals = append(recovery.DroppedSeals, newDroppedSeal(requestID, 1))
	}
	for b.Loop() {
		f := newFixture(b)
		f.mirror = nil
		start := time.Now()
		f.recoverShard(recovery)
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "recovery-ms")
		f.check(f.Flush())
		start = time.Now()
		f.expect(f.reconcile(), "ok")
		b.ReportMetric(float64(time.Since(start).Milliseconds()), "reconciliation-ms")
	}
}

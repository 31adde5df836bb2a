package ledger

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/reconcile"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func newLostPayment(requestID string, amount api.Amount) api.LostPayment {
	return api.LostPayment{Wallet: "w", RequestID: requestID, Payee: newPayee(0), Amount: amount, TransactionID: newTransactionID(requestID)}
}

func (f *fixture) newReconciliation(payments ...api.LostPayment) api.Reconciliation {
	if f.usesOffsets() {
		return must(f.planList(payments, reconcile.Options{})).Parts[0]
	}
	return api.Reconciliation{PolicyVersion: must(f.GetBusiness(admin1.key, "acme", f.now)).Version, Payments: payments}
}

func (f *fixture) reconcile(payments ...api.LostPayment) Outcome {
	f.t.Helper()
	if f.usesOffsets() {
		return f.sendPlan(reconcile.Options{}, payments...)
	}
	return f.call(admin1, "POST", "/reconciliations", f.newReconciliation(payments...))
}

// unfreezeBusiness first sends any confirmation that the shard awaits, and the list that an edit has made necessary.
func (f *fixture) unfreezeBusiness() Outcome {
	if f.store.LoadBusiness("acme").Fields.GetUint(record.TagOffsetState) == offsetsOutdated {
		f.expect(f.reconcile(), "ok")
	}
	if f.AwaitsPlatform() {
		f.expect(f.submit(f.signConfirmation(platform)), "ok")
	}
	return f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false })
}

func (f *fixture) reconcileAndUnfreeze(payments ...api.LostPayment) {
	f.t.Helper()
	f.expect(f.reconcile(payments...), "ok")
	f.expect(f.unfreezeBusiness(), "ok")
}

func TestRecoveryRequiresReconciliationByTheQuorum(t *testing.T) {
	f, first, second := newQuorumFixture(t), newLostPayment("first", 1), newLostPayment("second", 2)
	f.recoverShard(logformat.Recovery{})
	f.expect(f.call(admin2, "PUT", "", f.editBusiness(func(*api.BusinessPolicy) {}).Pending.BusinessPolicy), "ok")
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	for _, caller := range []actor{agent1, approver1, platform} {
		f.expect(f.call(caller, "POST", "/reconciliations", f.newReconciliation()), "forbidden")
	}
	f.expect(f.reconcile(first, second), "pending")
	f.expect(f.reconcile(first, second), "pending")
	f.expect(f.call(admin2, "POST", "/reconciliations", f.newReconciliation(first)), "pending")
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.expectBudget(0, 0)

	f.expect(f.call(admin2, "POST", "/reconciliations", f.newReconciliation(second, first)), "ok")
	id := f.expect(f.reconcile(first, second), "ok").Reconciliation.ID
	f.expectBudget(3, 0)
	f.expect(f.unfreezeBusiness(), "pending")
	f.expect(f.submit(f.signUnfreeze(admin2, "/freeze")), "ok")
	history := must(f.openLister(admin1.key).ListHistory("", api.ChangeReconciliation, "", 10)).Items
	expectEqual(t, "history", fmt.Sprint(len(history), history[0].ID, history[0].Reconciliation.Payments), fmt.Sprint(1, id, f.newReconciliation(first, second).Payments))
	expectEqual(t, "pending changes", len(must(f.openLister(admin1.key).ListChanges("", 10)).Items), 0)
}

func TestEachRecoveryNeedsItsOwnReconciliation(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	applied, delayed := f.newReconciliation(), f.newReconciliation(newLostPayment("lost", 1))
	f.expect(f.call(admin1, "POST", "/reconciliations", applied), "ok")
	f.recoverShard(logformat.Recovery{})
	for _, list := range []api.Reconciliation{applied, delayed} {
		f.expect(f.call(admin1, "POST", "/reconciliations", list), "version_conflict")
	}
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.reconcileAndUnfreeze()
}

func TestListedRequestIDsEndWithAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("lost", 700), newLostPayment("out", 0))
	described := f.newPayment("w", "memo", 0, 700)
	described.Intent.Description = "The list has no descriptions."
	f.expectUnknownOutcome(f.put(agent2, "lost", described))
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expectUnknownOutcome(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))
	expectEqual(t, "reason of the dry run", must(f.CheckWithdrawalTransaction(f.signWithdrawal(admin1, testWithdrawal, 1), f.now)).Reason.Code, api.ReasonOutcomeUnknown)
	f.expectBudget(700, 0)
}

// The lost log raised each limit, and signed two payments.
func TestListedPaymentsCountAgainstEveryCap(t *testing.T) {
	limit := new(api.Amount(200))
	for expected, setCap := range map[string]func(*api.BusinessPolicy, *api.WalletPolicy){
		"business_cap_exceeded": func(b *api.BusinessPolicy, _ *api.WalletPolicy) { b.DailyCap = limit },
		"daily_cap_exceeded":    func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.DailyCap = *limit },
		"payee_cap_exceeded":    func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.PayeeDailyCap = limit },
		"monthly_cap_exceeded":  func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.MonthlyCap = limit },
		"rolling_cap_exceeded":  func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.Rolling24HourCap = limit },
		"fee_cap_exceeded":      func(_ *api.BusinessPolicy, w *api.WalletPolicy) { w.DailyFeeCapLamports = new(uint64(400_000)) },
	} {
		f, payments := newFixture(t), []api.LostPayment{newLostPayment("first", 100), newLostPayment("second", 100)}
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { setCap(p, new(api.WalletPolicy)) }), "ok")
		f.expect(f.editWallet(func(p *api.WalletPolicy) { setCap(new(api.BusinessPolicy), p) }), "ok")
		f.recoverShard(logformat.Recovery{})
		f.advance(72 * time.Hour)
		payments[0].Fee, payments[1].Fee = 200_000, 200_000
		f.reconcileAndUnfreeze(payments...)
		f.expect(f.reserve("new", 1), expected)

		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.reconcileAndUnfreeze(newLostPayment("second", 99))
		f.expect(f.reserve("after-lowering", 1), "signing")
		if expected != "fee_cap_exceeded" {
			f.expect(f.reserve("beyond-lowering", 1), expected)
		}
	}
}

// The lost log signed "order" on the day of the recovery.
func TestListedPaymentCountsWhateverTheLogHasForItsRequestID(t *testing.T) {
	for expected, applyLastEntry := range map[string]func(*fixture){
		"signed":                     func(f *fixture) { f.finish(f.reserve("order", 100)) },
		"per_payment_limit_exceeded": func(f *fixture) { f.reserve("order", 1_000_000) },
		"outcome_unknown":            func(f *fixture) { f.expect(f.call(admin1, "POST", "/wallets/w/close", nil), "ok") },
	} {
		f := newFixture(t)
		applyLastEntry(f)
		f.recoverShard(logformat.Recovery{})
		f.advance(24 * time.Hour)
		f.reconcileAndUnfreeze(newLostPayment("order", 100))
		f.expect(f.getPayment("order"), expected)
		f.expectBusinessTotal(100)
	}
}

func TestListWithAMissingWalletIsRejected(t *testing.T) {
	f, listed := newFixture(t), newLostPayment("order", 100)
	listed.Wallet = "W"
	f.recoverShard(logformat.Recovery{})
	detail := f.expect(f.reconcile(newLostPayment("other", 1), listed), "invalid_request").Problem.Detail
	expectEqual(t, "the wallet is named in "+detail, strings.Contains(detail, `has no wallet "W"`), true)
	list := f.newReconciliation(newLostPayment("order", 100))
	list.Payments[0].Wallet = "W"
	f.expect(f.postList(list), "invalid_request")
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.createWallets(newWalletPolicy(), "W")
	f.reconcileAndUnfreeze(listed)
	f.expectBusinessTotal(100)
}

func TestDroppedSealOfAMissingWalletCountsAndStaysConsumed(t *testing.T) {
	f, seal := newFixture(t), newDroppedSeal("order", 100)
	seal.Wallet = "missing"
	f.recoverShard(logformat.Recovery{DroppedSeals: []logformat.DroppedSeal{seal}})
	f.reconcileAndUnfreeze(newLostPayment("other", 1))
	f.expectBusinessTotal(101)
	for _, filter := range []api.PaymentFilter{{}, {Status: api.StatusFailed}} {
		expectEqual(t, "listed payments", len(must(f.openLister(admin1.key).ListPayments(filter, "", 10)).Items), 2)
	}
	f.createWallets(newWalletPolicy(), "missing")
	f.expectUnknownOutcome(f.call(agent1, "PUT", "/wallets/missing/payments/order", f.newPayment("missing", "order", 0, 100)))
}

func TestPartsOfAListTakeEffectInOrder(t *testing.T) {
	f := newQuorumFixture(t)
	held := f.sealPayment("held", 1)
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(held)})
	first, last := f.newReconciliation(newLostPayment("first", 10)), f.newReconciliation(newLostPayment("held", 100))
	first.HasMore = true
	last.Previous = f.call(admin1, "POST", "/reconciliations", first).Pending.ID
	f.expect(f.call(admin1, "POST", "/reconciliations", last), "pending")
	f.expect(f.call(admin2, "POST", "/reconciliations", last), "version_conflict")
	f.expect(f.call(admin2, "POST", "/reconciliations", first), "ok")
	f.recordSeals(held)
	f.expect(f.unfreezeBusiness(), reconciliationRequired)
	f.expect(f.call(admin2, "POST", "/reconciliations", last), "ok")
	f.expectUnknownOutcome(f.getPayment("held"))
	f.expect(f.unfreezeBusiness(), "pending")
}

func TestReconciliationReleasesOnlyItsOwnSeals(t *testing.T) {
	f := newFixture(t)
	held := f.sealPayment("held", 1)
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(held)})
	f.mirror = nil
	f.reconcileBusiness(state.NewBusiness("other", 2), &api.Change{Reconciliation: new(api.Reconciliation)})
	expectEqual(t, "phase", f.GetOpenPayment(held.Payment).Phase, record.PhaseHeld)
}

func TestHeldSealOfARetiredEpochCountsUntilTheReconciliation(t *testing.T) {
	f := newEpochFixture(t)
	f.recoverShard(logformat.Recovery{HoldsSeals: true, CommittedSeals: listSealIDs(f.sealPayment("held", 1))})
	f.startEpochWithSeeds("rrrrr")
	expectEqual(t, "count before the retirement", f.CountRetiredHeldSeals(), 0)
	f.completeBatch(f.startResharing(1, 1, 2, 2), 1, 2, 3, 4, 5)
	expectEqual(t, "count after the retirement", f.CountRetiredHeldSeals(), 1)
	f.reconcileAndUnfreeze()
	expectEqual(t, "count after the reconciliation", f.CountRetiredHeldSeals(), 0)
}

func TestLaterListNeedsAFreeze(t *testing.T) {
	f := newFixture(t)
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze()
	f.reserve("repeated", 300)
	signing := f.reserve("signing", 200)
	f.expect(f.reconcile(newLostPayment("repeated", 900)), "invalid_request")
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	otherChain := newLostPayment("repeated", 900)
	otherChain.Payee = must(api.ParseAddress("0x000000000000000000000000000000000000dEaD"))
	f.expect(f.reconcile(otherChain), "invalid_request")
	f.reconcileAndUnfreeze(newLostPayment("repeated", 900))
	f.expectUnknownOutcome(f.getPayment("repeated"))
	f.expect(f.finish(signing), "daily_cap_exceeded")
}

func TestListedAmountsSaturateTheTotals(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "other")
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("first", math.MaxUint64), newLostPayment("second", 2))
	f.expectBudget(math.MaxUint64, 0)
	payFromOtherWallet := func(requestID string) Outcome {
		return f.call(agent1, "PUT", "/wallets/other/payments/"+requestID, f.newPayment("other", requestID, 0, 1))
	}
	f.expect(payFromOtherWallet("uncapped"), "signing")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(1000)) }), "ok")
	f.expect(payFromOtherWallet("capped"), "business_cap_exceeded")
}

func TestRandomListsCountEachTransactionOnce(t *testing.T) {
	for seed := range uint64(20) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		var transactions []api.LostPayment
		var expected api.Amount
		isCounted := map[int]bool{}
		for _, requestID := range listIDs("order", 6) {
			for number := range 3 {
				transaction := newLostPayment(requestID, api.Amount(1+random.IntN(100)))
				transaction.TransactionID = []api.TransactionID{newTransactionID("first"), newTransactionID("second"), nil}[number]
				if number == 0 && random.IntN(2) == 0 {
					transaction.TransactionID = f.finish(f.reserve(requestID, transaction.Amount)).Payment.Signature
					isCounted[len(transactions)], expected = true, expected+transaction.Amount
				}
				transactions = append(transactions, transaction)
			}
		}
		for round := range 5 {
			if round == 0 || random.IntN(2) == 0 {
				f.recoverShard(logformat.Recovery{})
			}
			var list []api.LostPayment
			for range random.IntN(10) {
				index := random.IntN(len(transactions))
				if list = append(list, transactions[index]); !isCounted[index] {
					isCounted[index], expected = true, expected+transactions[index].Amount
				}
			}
			f.expect(f.reconcile(list...), "ok")
			f.expectBudget(expected, 0)
			f.expectBusinessTotal(expected)
		}
	}
}

func BenchmarkLargestReconciliation(b *testing.B) {
	f := newFixture(b)
	f.mirror = nil
	f.recoverShard(logformat.Recovery{})
	for round := 0; b.Loop(); round++ {
		b.StopTimer()
		f.advance(24 * time.Hour) // The change quota is daily.
		var payments []api.LostPayment
		for _, requestID := range listIDs(fmt.Sprint("order-", round, "-"), api.MaxLostPayments) {
			payments = append(payments, newLostPayment(requestID, 1))
		}
		command := f.AppendRequest(nil, f.sign(admin1, "POST", "/reconciliations", f.newReconciliation(payments...)))
		b.StartTimer()
		f.apply(command)
	}
}

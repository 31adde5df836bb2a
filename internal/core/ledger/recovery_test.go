package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestRecoveryRequiresReconciliationByTheQuorum(t *testing.T) {
	const required = string(api.ProblemReconciliationRequired)
	f := newFixture(t)
	pay := func(caller actor, requestID string) Outcome {
		return f.submitAsLeader(f.sign(caller, "PUT", "/wallets/w/payments/"+requestID, f.newPayment("w", requestID, 0, 1)))
	}
	putPolicy := func(caller actor, document api.BusinessPolicy) Outcome {
		return f.submitAsLeader(f.sign(caller, "PUT", "", document))
	}
	f.expect(f.finish(f.reserve("surviving", 1)), "signed")
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	f.apply(f.signFreezeAll(2, 2, 7))
	unchanged := *must(f.GetBusiness(admin1.key, "acme", f.now))
	unchanged.Version++
	lifted, edited := unchanged, unchanged
	lifted.Frozen, edited.AdminQuorum = false, 1

	f.expect(pay(agent1, "surviving"), "signed")
	f.expect(pay(agent1, "lost"), required)
	f.expect(putPolicy(admin1, lifted), required)
	f.expect(putPolicy(admin1, edited), required)
	f.expect(pay(newActor("unknown"), "lost"), "forbidden")
	f.expect(putPolicy(agent1, lifted), "forbidden")

	f.expect(putPolicy(admin1, unchanged), "pending")
	f.expect(pay(agent1, "lost"), required)
	f.expect(putPolicy(admin2, unchanged), "ok")
	f.expect(pay(agent1, "lost"), "outcome_unknown")

	lifted.Version++
	f.expect(putPolicy(admin1, lifted), "pending")
	f.expect(putPolicy(admin2, lifted), "ok")
	f.expect(pay(agent1, "lost"), "outcome_unknown")
	f.expect(pay(agent1, "new"), "signing")
}

// recoverAfter applies a recovery's entry, which has no stamp, and an entry after downtime.
func (f *fixture) recoverAfter(downtime time.Duration) {
	f.applyEntry(logformat.EncodeEntry(0, f.signFreezeAll(2, 2, 7)))
	f.advance(downtime)
}

func (f *fixture) expectUnknownOutcome(outcome Outcome) {
	f.t.Helper()
	expectEqual(f.t, "status", f.expect(outcome, "outcome_unknown").Payment.Status, api.StatusFailed)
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

		f.recoverAfter(downtime)
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
		for _, requestID := range []string{"pending", "approved", "completed", "signing", "out"} {
			f.expectUnknownOutcome(f.getPayment(requestID))
		}
		f.expectBudget(904, 0)
		f.expect(f.put(agent1, "copy-1", f.newPayment("w", "memo", 0, 1)), "duplicate_transaction")
		f.expect(f.put(agent1, "copy-2", f.newPayment("w", "pending", 0, 300)), "duplicate_transaction")
	}
}

func TestLostRequestIDsEndWithAnUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Hour)
	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok")
	f.expectUnknownOutcome(f.put(agent1, "lost", f.newPayment("w", "memo", 0, 700)))
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expectUnknownOutcome(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))

	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.expectUnknownOutcome(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))
	f.expect(f.put(agent1, "copy", f.newPayment("w", "memo", 0, 700)), "duplicate_transaction")
	f.expect(f.reserve("over-cap", 301), "daily_cap_exceeded")
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.reserve("frozen", 1), "business_frozen")
}

func TestUnknownOutcomesSaturateTheTotals(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Hour)
	for index, expectedTotal := range []api.Amount{1 << 62, 2 << 62, 3 << 62, 1<<64 - 1, 1<<64 - 1} {
		f.expectUnknownOutcome(f.reserve(fmt.Sprint("lost-", index), 1<<62))
		f.expectBudget(expectedTotal, 0)
		expectEqual(t, "remaining amount", *f.getWallet("w").Budget.Remaining, 0)
		f.expectBusinessTotal(expectedTotal)
	}
}

func TestRefusalQuotaDoesNotStopAReconciliation(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").RefusalCount.Add(MaxRefusalsPerDay, f.now)
	f.recoverAfter(time.Second)
	f.expect(f.submitAsLeader(f.signPayment(agent1, "lost", "lost", 1)), "reconciliation_required")
	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok")
	f.expectUnknownOutcome(f.submitAsLeader(f.signPayment(agent1, "lost", "lost", 1)))
}

func TestVotesForALostWithdrawalEndWithTheFreeze(t *testing.T) {
	f := newQuorumFixture(t)
	f.recoverAfter(time.Hour)
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "pending")
	unfreeze := f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }).Pending.BusinessPolicy
	f.expect(f.call(admin2, "PUT", "", unfreeze), "ok")
	f.expect(f.call(admin2, "PUT", withdrawalPath, testWithdrawal), "pending")
}

// The manual's reconciliation relies on this order.
func TestAgentThatIsRestoredDuringTheFreezeMarksItsLostPayment(t *testing.T) {
	f, restored := newFixture(t), newActor("restored")
	f.recoverAfter(time.Hour)
	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok")
	f.expect(f.submitAsLeader(f.signPayment(restored, "lost", "first", 1)), "forbidden")
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = append([]api.Key{restored.key}, p.Agents...) }), "ok")
	f.advance(time.Minute)
	f.expectUnknownOutcome(f.submitAsLeader(f.signPayment(restored, "lost", "first", 1)))

	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.expectUnknownOutcome(f.submitAsLeader(f.signPayment(restored, "lost", "first", 1)))
	f.expect(f.submitAsLeader(f.signPayment(restored, "lost", "fresh", 1)), "request_id_conflict")
}

func TestUnknownOutcomesCountAgainstRestoredCaps(t *testing.T) {
	const paymentCount, amount = 30, 100
	for _, wasRefused := range []bool{false, true} {
		lost, recovered := newFixture(t), newFixture(t)
		setCaps := func(f *fixture, dailyCap api.Amount, feeCap uint64) {
			f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap, p.DailyFeeCapLamports = dailyCap, &feeCap }), "ok")
		}
		setCaps(lost, paymentCount*amount, 1_000_000)
		setCaps(recovered, 950, 52_000)
		recovered.expect(recovered.call(admin1, "POST", "/freeze", nil), "ok")
		for _, id := range listIDs("lost", paymentCount) {
			lost.expect(lost.finish(lost.reserve(id, amount)), "signed")
			if wasRefused {
				recovered.expect(recovered.reserve(id, amount), "business_frozen")
			}
		}
		recovered.recoverWithUncommitted(1)
		recovered.advance(time.Second)
		for _, id := range listIDs("lost", paymentCount) {
			recovered.expectUnknownOutcome(recovered.reserve(id, amount))
		}
		for _, dailyCap := range []api.Amount{950, 2000, 5000, paymentCount * amount} {
			setCaps(recovered, dailyCap, 1_000_000)
			recovered.expectBusinessTotal(paymentCount * amount)
		}
		recovered.expect(recovered.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
		expectEqual(t, "fee budget", *recovered.getWallet("w").Budget.Fees, *lost.getWallet("w").Budget.Fees)
		recovered.expect(recovered.reserve("new", 1), "daily_cap_exceeded")
	}
}

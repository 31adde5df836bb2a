package ledger

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestDivergenceDiscardsUncommittedSeals(t *testing.T) {
	for downtime, expectedTotal := range map[time.Duration]api.Amount{time.Second: 11, 72 * time.Hour: 10} {
		f := newVersion3Fixture(t)
		sealPayment := func(requestID string, amount api.Amount) logformat.Seal {
			seal := newSeal(f.reserve(requestID, amount).Open)
			f.now++
			f.apply(logformat.AppendSeal(nil, seal))
			return seal
		}
		seals := []logformat.Seal{sealPayment("committed", 1), sealPayment("uncommitted", 10)}
		startTime := f.now
		for _, delay := range []time.Duration{downtime, time.Second} { // The second recovery charges nothing again.
			f.recoverWithUncommitted(startTime)
			f.advance(delay)
			for _, seal := range seals {
				f.apply(logformat.AppendRecord(nil, newRecord(seal)))
			}
			f.expect(f.getPayment("committed"), "signed")
			f.expectUnknownOutcome(f.getPayment("uncommitted"))
			f.expectBudget(expectedTotal, 0)
			f.expectBusinessTotal(expectedTotal)
		}
	}
}

func TestRestartedRecoveryChargesTheCurrentDay(t *testing.T) {
	f := newVersion3Fixture(t)
	f.reserve("pending", 300)
	f.recoverWithUncommitted(f.now + 1)
	f.recoverWithUncommitted(f.now + 1)
	f.advance(72 * time.Hour)
	f.expectUnknownOutcome(f.getPayment("pending"))
	f.expectBudget(300, 0)
}

func TestRecoveryFreezeOfEntryVersion2SignsNoLostPayment(t *testing.T) {
	// Each list has the values of Frozen in the policies that follow the recovery's.
	for name, c := range map[string]struct {
		frozenValues []bool
		expected     string
	}{
		"unreconciled": {nil, "outcome_unknown"},
		"reconciled":   {[]bool{true, true}, "outcome_unknown"},
		"frozen again": {[]bool{true, false, true}, "business_frozen"},
	} {
		t.Run(name, func(t *testing.T) {
			f := newVersion3Fixture(t)
			f.reserve("pending", 300)
			f.recoverAfter(time.Second)
			freezeTime := f.now - time.Second.Milliseconds()
			f.reserve("resent", 1)
			for _, isFrozen := range c.frozenValues {
				f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = isFrozen }), "ok")
			}
			upgraded := f.replayInVersion2()
			upgraded.entryVersion = logformat.EntryVersion3
			upgraded.expect(upgraded.getPayment("pending"), "pending_approval")
			upgraded.expect(upgraded.getPayment("resent"), "business_frozen")
			upgraded.expect(upgraded.reserve("lost", 1), c.expected)
			upgraded.advance(time.Second)
			upgraded.expect(upgraded.getPayment("resent"), c.expected)
			if c.expected == "outcome_unknown" {
				upgraded.expectBudget(302, 0)
				events, _ := upgraded.readEventsAfter(0)
				expectEqual(t, "an event has lost_since", slices.ContainsFunc(events, func(e api.Event) bool {
					return e.Change != nil && e.Change.LostSince.UnixMilli() == freezeTime
				}), true)
			}
			upgraded.check(upgraded.Flush())
			expectEqual(t, "stored losses", fmt.Sprint(openLedger(upgraded.state, &recorder{}, 1).meta.Losses), fmt.Sprint(upgraded.meta.Losses))
			expectEqual(t, "the open payment has ended", upgraded.getPayment("pending").Payment.Status == api.StatusFailed, c.expected == "outcome_unknown")
		})
	}
}

func TestDiscardedSealCountsInTheRollingCapFromTheRecoveryOn(t *testing.T) {
	f := newVersion3Fixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Rolling24HourCap = new(api.Amount(150)) }), "ok")
	f.advance(time.Hour) // The fixture starts shortly before midnight.
	f.apply(logformat.AppendSeal(nil, newSeal(f.reserve("uncommitted", 100).Open)))
	f.recoverWithUncommitted(f.now)
	f.advance(20 * time.Hour)
	f.expectBudget(100, 0)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.advance(5 * time.Hour)
	f.expect(f.reserve("early", 100), "rolling_cap_exceeded")
	f.advance(20 * time.Hour)
	f.expect(f.reserve("late", 100), "signing")
}

func TestListsMarkThePaymentsThatWereSealedDuringALoss(t *testing.T) {
	f := newVersion3Fixture(t)
	f.expect(f.finish(f.reserve("common", 1)), "signed")
	f.advance(time.Second)
	f.expect(f.finish(f.reserve("forked", 1)), "signed")
	f.recoverWithUncommitted(f.now)
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.expect(f.finish(f.reserve("recovered", 1)), "signed")
	for _, filter := range []api.PaymentFilter{{}, {Wallet: "w"}, {RequestID: "forked"}} {
		markedIDs := ""
		for _, payment := range must(f.openLister(admin1.key).ListPayments(filter, "", 10)).Items {
			if payment.MayHaveOtherSignature {
				markedIDs += payment.RequestID
			}
		}
		expectEqual(t, "marked request IDs", markedIDs, "forked")
	}
}

// newVersion3Fixture is newFixture with entries of version 3.
func newVersion3Fixture(t *testing.T) *fixture {
	return newFixtureAtVersion(t, logformat.EntryVersion3)
}

func newFixtureAtVersion(t *testing.T, version logformat.EntryVersion) *fixture {
	f := newEmptyFixture(t, 1)
	f.entryVersion = version
	f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
	f.createWallets(newWalletPolicy(), "w")
	return f
}

// recoverAfter applies a recovery's entry, which has no timestamp, and an entry after downtime.
func (f *fixture) recoverAfter(downtime time.Duration) {
	f.applyEntry(logformat.EncodeEntry(0, f.signFreezeAll(2, 2, 7)))
	f.advance(downtime)
}

func TestLostRequestIDsEndWithAnUnknownOutcome(t *testing.T) {
	f := newVersion3Fixture(t)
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

func TestAuthorizationAloneEndsALostWithdrawal(t *testing.T) {
	f := newVersion3Fixture(t)
	f.recoverAfter(time.Hour)
	f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	result := must(f.CheckWithdrawalTransaction(f.signWithdrawal(admin1, testWithdrawal, 1), f.now))
	if result.Allowed || result.Reason.Code != api.ReasonOutcomeUnknown {
		t.Errorf("the dry run gave %+v, expected outcome_unknown", result)
	}
	f.expectUnknownOutcome(f.getPayment("out"))

	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
	f.expect(f.call(admin1, "PUT", withdrawalPath, testWithdrawal), "ok")
	f.expectUnknownOutcome(f.submit(f.signWithdrawal(admin1, testWithdrawal, 1)))
	f.expectBudget(0, 0)
}

// Each stage ends with the upgrade, after one more step of version 3's procedure.
func TestBusinessThatVersion3LeftFrozenIsReconciled(t *testing.T) {
	steps := []func(*fixture){
		func(f *fixture) { f.recoverWithUncommitted(f.now) },
		func(f *fixture) { f.expect(f.editBusiness(func(*api.BusinessPolicy) {}), "ok") },
		func(f *fixture) { f.expectUnknownOutcome(f.reserve("resent", 40)) },
	}
	for stage := range steps {
		f, list := newVersion3Fixture(t), []api.LostPayment{newLostPayment("lost", 2)}
		f.reserve("pending", 300)
		f.expect(f.reserve("refused", 501), "per_payment_limit_exceeded")
		for _, runStep := range steps[:stage+1] {
			runStep(f)
		}
		if stage < len(steps)-1 {
			list = append(list, newLostPayment("resent", 40))
		}
		f.entryVersion = 0
		f.advance(time.Second)
		f.expect(f.reserve("lost", 2), reconciliationRequired)
		f.expect(f.unfreezeBusiness(), reconciliationRequired)
		f.reconcileAndUnfreeze(list...)
		for requestID, amount := range map[string]api.Amount{"pending": 300, "refused": 501, "resent": 40, "lost": 2} {
			f.expectUnknownOutcome(f.reserve(requestID, amount))
		}
		f.expectBudget(843, 0)
		f.expect(f.reserve("new", 1), "signing")
	}
}

// replayInVersion2 returns a ledger that has applied f's entries under the rules of entry version 2.
func (f *fixture) replayInVersion2() *fixture {
	replayed := newEmptyFixture(f.t, 1)
	for _, entry := range f.entries {
		replayed.applyEntry(append([]byte{byte(logformat.EntryVersion2)}, entry[1:]...))
	}
	replayed.now = f.now
	return replayed
}

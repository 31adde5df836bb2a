package ledger

import (
	"archive/zip"
	"crypto/ed25519"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (f *fixture) applyDivergenceEntry(divergence logformat.Divergence, signers ...cluster.Operator) {
	for _, signer := range signers {
		divergence.Signatures[signer-1] = [64]byte(ed25519.Sign(newOperator(signer).private, divergence.AppendStatement(nil, f.store.ClusterID, 0)))
	}
	f.now += time.Minute.Milliseconds()
	freeze := f.signFreezeAll(2, 2, f.ChooseFreezeNonce(2, time.UnixMilli(f.now)))
	f.applyEntry(logformat.EncodeEntry(0, logformat.AppendDivergence(freeze, &divergence)))
}

// recoverWithUncommitted applies a recovery whose source had not committed the entries from StartTime on.
func (f *fixture) recoverWithUncommitted(startTime int64) {
	f.applyDivergenceEntry(logformat.Divergence{Index: f.meta.Head.Index + 1, LossTime: uint64(startTime), RefusalTime: uint64(startTime)}, 1, 2, 3)
}

func TestUncommittedRefusalsEndWithAnUnknownOutcome(t *testing.T) {
	for _, downtime := range []time.Duration{0, 72 * time.Hour} {
		f := newVersion3Fixture(t)
		f.expect(f.reserve("committed", 1_000_000), "per_payment_limit_exceeded")
		f.reserve("rejected", 300)
		f.advance(time.Second)
		startTime := f.now
		f.decide(approver1, "rejected", api.DecisionReject)
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.expect(f.put(agent1, "frozen", f.newPayment("w", "memo", 0, 7)), "business_frozen")

		f.recoverWithUncommitted(startTime)
		f.expectUnknownOutcome(f.getPayment("rejected"))
		f.expectUnknownOutcome(f.getPayment("frozen"))
		f.expect(f.getPayment("committed"), "per_payment_limit_exceeded")
		expectEqual(t, "next expiry", f.GetNextExpiry(), f.meta.Head.Time)
		f.advance(downtime)
		f.expectBudget(307, 0)

		f.recoverWithUncommitted(startTime)
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
		f.expectBudget(307, 0)
		for filter, expectedCount := range map[api.PaymentFilter]int{
			{}: 3, {Wallet: "w"}: 3, {Status: api.StatusFailed}: 2, {Status: api.StatusRefused}: 1,
			{Wallet: "w", Status: api.StatusRefused}: 1, {RequestID: "frozen", Status: api.StatusFailed}: 1,
		} {
			expectEqual(t, fmt.Sprintf("payments for %+v", filter), len(must(f.openLister(admin1.key).ListPayments(filter, "", 10)).Items), expectedCount)
		}
		outcome := f.precheckLikeLeader(f.signPayment(agent1, "frozen", "memo", 7))
		f.expectUnknownOutcome(outcome)
		events, _ := f.readEventsAfter(0)
		for _, event := range events {
			if p := event.Payment; p != nil && p.Status == api.StatusRefused {
				expectEqual(t, "request ID of a refusal", p.RequestID, "committed")
			}
		}
		f.expect(f.put(agent1, "copy-1", f.newPayment("w", "memo", 0, 7)), "duplicate_transaction")
		f.expect(f.put(agent1, "copy-2", f.newPayment("w", "rejected", 0, 300)), "duplicate_transaction")
	}
}

func TestDivergenceNeedsThreeSignaturesAndItsIndex(t *testing.T) {
	f := newVersion3Fixture(t)
	f.reserve("refused", 1_000_000)
	f.applyDivergenceEntry(logformat.Divergence{Index: f.meta.Head.Index + 1, LossTime: 1, RefusalTime: 1}, 1, 2)
	f.applyDivergenceEntry(logformat.Divergence{Index: f.meta.Head.Index, LossTime: 1, RefusalTime: 1}, 1, 2, 3)
	f.expect(f.getPayment("refused"), "per_payment_limit_exceeded")
}

func TestLossOfUnknownStartSupersedesEveryRefusalOfVersion2Logs(t *testing.T) {
	archive := must(zip.OpenReader("testdata/version-2-logs.zip"))
	defer archive.Close()
	supersededCount, supersedingCount := 0, 0
	for _, file := range archive.File {
		f, _ := replayVersion2Log(t, archive, file.Name)
		f.entryVersion = logformat.EntryVersion3
		f.recoverWithUncommitted(1)
		f.advance(time.Second)
		for number := range f.meta.BusinessCount {
			b := f.store.LoadBusinessByNumber(number + 1)
			for position := uint64(1); position <= b.EventCount; position++ {
				if event, _ := f.store.LoadEvent(b, position); event.Payment != nil && event.Payment.Status == api.StatusRefused {
					supersededCount++
					expectEqual(t, "the refusal is superseded", f.store.FindSupersedingEvent(b, position, event) != 0, true)
				} else if event.Payment != nil && event.Payment.SupersedesRefusal() {
					supersedingCount++
				}
			}
		}
	}
	expectEqual(t, "the logs have refusals", supersededCount > 0, true)
	expectEqual(t, "superseding records", supersedingCount, supersededCount)
}

func TestSupersededRefusalsChargeTheBusinessInFull(t *testing.T) {
	f := newVersion3Fixture(t)
	dailyCap := *f.getWallet("w").Budget.DailyCap
	for i := range dailyCap/300 + 2 {
		f.reserve(fmt.Sprint("rejected-", int(i)), 300)
		f.decide(approver1, fmt.Sprint("rejected-", int(i)), api.DecisionReject)
	}
	f.recoverWithUncommitted(1)
	f.advance(time.Second)
	f.expectBudget((dailyCap/300+2)*300, 0)
	f.expectBusinessTotal((dailyCap/300 + 2) * 300)
}

func TestRefusalsAreSupersededInBoundedSteps(t *testing.T) {
	slowtest.SkipIfShort(t)
	const refusalCount, maxEventsPerEntry = 6000, 2500
	f := newVersion3Fixture(t)
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.put(agent1, "oldest", f.newPayment("w", "memo", 0, 7)), "business_frozen")
	for i := range refusalCount - 1 {
		f.reserve(fmt.Sprint("refused-", i), 1)
	}
	expectBoundedStep := func(applyEntry func()) {
		t.Helper()
		previousCount := f.store.LoadBusiness("acme").EventCount
		if applyEntry(); f.store.LoadBusiness("acme").EventCount > previousCount+maxEventsPerEntry {
			t.Fatalf("one entry appended %d events, expected at most %d", f.store.LoadBusiness("acme").EventCount-previousCount, maxEventsPerEntry)
		}
		f.expectUnknownOutcome(f.getPayment("oldest"))
		for _, event := range must(f.openLister(admin1.key).ListEvents(0, 100)).Items {
			expectEqual(t, "the event is a refusal", event.Payment != nil && event.Payment.Status == api.StatusRefused, false)
		}
		outcome := f.precheckLikeLeader(f.signPayment(agent1, "oldest", "memo", 7))
		f.expectUnknownOutcome(outcome)
	}
	unfreezeBusiness := func() Outcome { return f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }) }
	expectBoundedStep(func() { f.recoverWithUncommitted(1) })
	expectBoundedStep(func() { f.expect(unfreezeBusiness(), "overloaded") })
	_, err := f.openLister(admin1.key).ListPayments(api.PaymentFilter{Status: api.StatusRefused}, "", 10)
	if problem, isProblem := errors.AsType[*api.Problem](err); !isProblem || problem.Code != api.ProblemOverloaded {
		t.Errorf("ListPayments returned %v, expected %s", err, api.ProblemOverloaded)
	}
	// A second recovery with a later RefusalTime keeps the rest of the first one's range.
	expectBoundedStep(func() { f.recoverWithUncommitted(f.now) })
	for range 2 * refusalCount / maxEventsPerEntry {
		expectBoundedStep(func() { f.advance(time.Second) })
	}
	f.expect(unfreezeBusiness(), "ok")
	f.expect(f.put(agent1, "copy", f.newPayment("w", "memo", 0, 7)), "duplicate_transaction")
	failedCount, lister := 0, f.openLister(admin1.key)
	for cursor, isFirstPage := "", true; isFirstPage || cursor != ""; isFirstPage = false {
		page := must(lister.ListPayments(api.PaymentFilter{Status: api.StatusFailed}, cursor, api.MaxPageSize))
		failedCount, cursor = failedCount+len(page.Items), page.NextCursor
	}
	expectEqual(t, "failed payments", failedCount, refusalCount)
}

func TestSupersededRefusalsCountTheirFullFees(t *testing.T) {
	f := newVersion3Fixture(t)
	f.editWallet(func(p *api.WalletPolicy) { p.DailyFeeCapLamports = new(uint64(102_000)) })
	for _, id := range listIDs("refused", 25) {
		f.reserve(id, 1_000_000)
	}
	f.recoverWithUncommitted(1)
	f.advance(time.Second)
	expectEqual(t, "fee budget", *f.getWallet("w").Budget.Fees, api.FeeBudget{DailyCap: 102_000, Signed: 125_000})
}

func TestBusinessesWithoutPendingRefusalsDoNotShortenAStep(t *testing.T) {
	f := newVersion3Fixture(t)
	f.mirror = nil
	for _, id := range listIDs("refused", 2*supersessionStepSize-10) {
		f.reserve(id, 1_000_000)
	}
	f.recoverWithUncommitted(1)
	// A step does not load a business without PendingRefusals, so the others need no records.
	f.meta.BusinessCount = supersessionStepSize
	f.advance(time.Second)
	f.advance(time.Second)
	expectEqual(t, "businesses with pending refusals", f.meta.Supersession.BusinessCount, 0)
}

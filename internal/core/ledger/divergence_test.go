package ledger

import (
	"crypto/ed25519"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/wire"
)

func (f *fixture) applyRecovery(divergence wire.Divergence, signers ...cluster.Operator) {
	for _, signer := range signers {
		divergence.Signatures[signer-1] = [64]byte(ed25519.Sign(newOperator(signer).private, divergence.AppendStatement(nil, f.clusterID, 0)))
	}
	f.now += time.Minute.Milliseconds()
	freeze := f.signFreezeAll(2, 2, f.ChooseFreezeNonce(2, time.UnixMilli(f.now)))
	f.applyEntry(wire.EncodeEntry(0, wire.AppendDivergence(freeze, &divergence)))
}

// recoverWithUncommitted applies a recovery whose source had not committed the entries from startTime on.
func (f *fixture) recoverWithUncommitted(startTime int64) {
	f.applyRecovery(wire.Divergence{Index: f.head.Index + 1, EventTime: uint64(startTime), RefusalTime: uint64(startTime)}, 1, 2, 3)
}

func (f *fixture) expectCursorConflict(cursor, replacement uint64) {
	f.t.Helper()
	_, err := f.openLister(admin1.key).ListEvents(cursor, 1)
	problem, isProblem := errors.AsType[*api.Problem](err)
	if !isProblem || problem.Code != api.ProblemVersionConflict || !strings.Contains(problem.Detail, fmt.Sprintf("after=%d,", replacement)) {
		f.t.Errorf("ListEvents(%d) = %v, expected a conflict that names after=%d", cursor, err, replacement)
	}
}

func TestUncommittedRefusalsEndWithAnUnknownOutcome(t *testing.T) {
	for _, downtime := range []time.Duration{0, 72 * time.Hour} {
		f := newFixture(t)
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
		expectEqual(t, "next expiry", f.GetNextExpiry(), f.head.Time)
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
		outcome, _ := f.FindStoredRetry(f.signPayment(agent1, "frozen", "memo", 7)).ReadOutcome()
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
	f := newFixture(t)
	f.reserve("refused", 1_000_000)
	f.applyRecovery(wire.Divergence{Index: f.head.Index + 1, EventTime: 1, RefusalTime: 1}, 1, 2)
	f.applyRecovery(wire.Divergence{Index: f.head.Index, EventTime: 1, RefusalTime: 1}, 1, 2, 3)
	f.expect(f.getPayment("refused"), "per_payment_limit_exceeded")
}

// Two recoveries renumber any two suffixes of four events.
func TestCursorIsAConflictExactlyIfItsEventWasRenumbered(t *testing.T) {
	const eventCount = 4
	for combination := range eventCount * eventCount {
		f := newFixture(t)
		var times []int64
		for i := range eventCount {
			f.advance(time.Second)
			f.reserve(fmt.Sprint("refused-", i), 1_000_000)
			times = append(times, f.now)
		}
		for _, startTime := range []int64{times[combination/eventCount], times[combination%eventCount]} {
			before, _ := f.readEventsAfter(0)
			f.applyRecovery(wire.Divergence{Index: f.head.Index + 1, EventTime: uint64(startTime)}, 3, 4, 5)
			var lastValid uint64
			for i, event := range before {
				if event.Time.UnixMilli() >= startTime {
					f.expectCursorConflict(event.Sequence, lastValid)
					f.expectCursorConflict(event.Sequence+100, lastValid)
					continue
				}
				lastValid = event.Sequence
				later, _ := f.readEventsAfter(event.Sequence)
				expectEqual(t, "later events with the freeze", len(later), len(before)-i)
			}
		}
	}
}

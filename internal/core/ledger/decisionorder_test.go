package ledger

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// signDecisionWithOffset signs a decision on payment "a" with a clock that is ahead by offset.
func (f *fixture) signDecisionWithOffset(decision api.Decision, offset time.Duration) *logformat.Request {
	defer func(now, timestamp int64) { f.now, f.timestamp = now, timestamp }(f.now, f.timestamp)
	f.now += offset.Milliseconds()
	f.timestamp = f.now
	return f.signDecision(approver1, decision)
}

func TestRetractionVoidsEveryEarlierApproval(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	var approvals []*logformat.Request
	for _, offset := range []time.Duration{time.Minute, 2 * time.Minute, 3 * time.Minute} {
		approvals = append(approvals, f.signDecisionWithOffset(api.DecisionApprove, offset))
	}
	f.expect(f.submit(approvals[0]), "approved")
	f.expect(f.submit(approvals[1]), "version_conflict")
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	for _, approval := range approvals {
		f.expect(f.submit(approval), "version_conflict")
	}
	f.expect(f.reserve("a", 300), "pending_approval")
}

func TestDelayedRejectionFromAFastClockUndoesNoApproval(t *testing.T) {
	const clockError = 3 * time.Second
	f := newFixture(t)
	f.reserve("a", 300)
	rejection := f.signDecisionWithOffset(api.DecisionReject, clockError)
	f.now += 1000
	f.expect(f.submit(f.signDecisionWithOffset(api.DecisionApprove, clockError)), "approved")
	f.now = rejection.Timestamp
	f.expect(f.submit(rejection), "version_conflict")
	f.expect(f.getPayment("a"), "approved")
}

func TestDecisionOfAnotherApproverBlocksNoRejection(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	rejection := f.signDecision(approver2, api.DecisionReject)
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.expect(f.submit(rejection), "approval_rejected")
}

func TestDecisionIDOutlastsTheRemovalOfItsApprover(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	approval := f.signDecision(approver2, api.DecisionApprove)
	f.decide(approver2, "a", api.DecisionRetract)
	f.replaceApprovers(0, 0)
	expectEqual(t, "ID count", len(f.getPayment("a").Payment.DecisionIDs), 0)
	f.decide(approver1, "a", api.DecisionRetract)
	f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = listKeys(approver2) })
	f.expect(f.submit(approval), "version_conflict")
}

func TestDelayedStopDuringSigningHasNoEffect(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	rejection := f.signDecision(approver1, api.DecisionReject)
	f.decide(approver1, "a", api.DecisionApprove)
	f.expect(f.reserve("a", 300), "signing")
	f.expect(f.submit(rejection), "version_conflict")
	f.advance(time.Minute)
	f.expect(f.getPayment("a"), "approved")
}

// The approver reads and signs at random times and with random clocks. Its calls are delayed and repeated.
func TestOnlyTheSuccessorOfTheLatestDecisionTakesEffect(t *testing.T) {
	slowtest.SkipIfShort(t)
	statuses := map[api.Decision]string{api.DecisionApprove: "approved", api.DecisionRetract: "pending_approval", api.DecisionReject: "approval_rejected"}
	decisions := append(slices.Repeat([]api.Decision{api.DecisionApprove, api.DecisionRetract}, 4), api.DecisionReject)
	for seed := range uint64(60) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.reserve("a", 300)
		var calls, executed []*logformat.Request
		executedCountAtRead, status := map[*logformat.Request]int{}, "pending_approval"
		for step := 0; step < 20 && status != "approval_rejected"; step++ {
			call := f.signDecisionWithOffset(decisions[random.IntN(len(decisions))], time.Duration(1000*random.IntN(480)-240_000+step)*time.Millisecond)
			calls, executedCountAtRead[call] = append(calls, call), len(executed)
			if random.IntN(3) > 0 {
				call = calls[random.IntN(len(calls))]
			}
			outcome := f.submit(call)
			if executedCountAtRead[call] == len(executed) {
				executed, status = append(executed, call), statuses[call.Decision]
			}
			if f.expect(f.getPayment("a"), status); outcome.Problem == nil {
				f.expect(outcome, statuses[call.Decision])
			}
		}
		for _, call := range calls {
			expectEqual(t, "HasExecuted", must(f.HasExecuted(call)), slices.Contains(executed, call))
		}
	}
}

func TestRetractionOfAnEarlierEntryVersionStaysInForce(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	approval := f.signDecisionWithOffset(api.DecisionApprove, time.Minute)
	f.submit(approval)
	f.decide(approver1, "a", api.DecisionRetract)
	for _, version := range []logformat.EntryVersion{logformat.EntryVersion2, logformat.EntryVersion3} {
		upgraded := newEmptyFixture(t, 1)
		for _, entry := range f.entries {
			upgraded.applyEntry(append([]byte{byte(version)}, entry[1:]...))
		}
		upgraded.apply(nil)
		upgraded.expect(upgraded.submit(approval), "version_conflict")
		expectEqual(t, "HasExecuted", must(upgraded.HasExecuted(approval)), true)
		upgraded.expect(upgraded.decide(approver1, "a", api.DecisionApprove), "approved")
	}
}

func (f *fixture) replaceApprovers(generation, count int) (approvers []actor) {
	for i := range count {
		approvers = append(approvers, newActor(fmt.Sprint("approver", generation, i)))
	}
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Approvers = append(listKeys(approvers...), approver1.key) }), "ok")
	return approvers
}

func (f *fixture) decideWithPadding(caller actor, decision api.Decision, paddingSize int) Outcome {
	body := must(api.Encode(api.DecisionRequest{Decision: decision, Intent: f.getPayment("a").Payment.Intent}))
	return f.submit(f.signBody(caller, "POST", f.getDecisionPath(caller, "a"), append(body, bytes.Repeat([]byte{' '}, paddingSize)...)))
}

func TestRetractionsDoNotGrowAPaymentsRecord(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	for generation := range 3 {
		for i, approver := range f.replaceApprovers(generation, 10) {
			f.expect(f.decideWithPadding(approver, api.DecisionApprove, 15000+10*generation+i), "approved")
			f.expect(f.decideWithPadding(approver, api.DecisionRetract, 15000+10*generation+i), "pending_approval")
			decoded := &f.ListOpenPayments()[0].Record
			if size := len(decoded.Append(nil, f.now)); size > maxRetractionBytes+1000 || !record.HasCaller(decoded.Retractions, approver.key) {
				t.Fatalf("the record has %d bytes, and retractions by %v", size, record.ListCallers(decoded.Retractions))
			}
		}
	}
}

func TestApprovalsOfAPaymentAreBounded(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	approvers := f.replaceApprovers(0, 5)
	for i, expected := range []string{"approved", "approved", "approved", "approved", "too_large"} {
		f.expect(f.decideWithPadding(approvers[i], api.DecisionApprove, 15000+i), expected)
	}
	f.expect(f.decideWithPadding(approvers[4], api.DecisionApprove, 15000), "approved")

	f = newFixture(t)
	f.reserve("a", 300)
	for range maxApprovalCount {
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
		f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	}
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "too_large")
	f.expect(f.decide(approver1, "a", api.DecisionReject), "approval_rejected")
}

func TestDecisionsOfAPaymentAreBounded(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	f.reserve("a", 300)
	for range maxDecisionCount {
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	}
	f.expect(f.decide(approver2, "a", api.DecisionApprove), "too_large")
	f.expect(f.decide(approver2, "a", api.DecisionRetract), "approved")
	expectEqual(t, "decision count", f.ListOpenPayments()[0].GetDecisionCount(), maxDecisionCount)
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	f.expect(f.decide(approver2, "a", api.DecisionReject), "approval_rejected")
}

func TestDecisionsOfAShardAreBounded(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.decideWithPadding(approver1, api.DecisionApprove, 15000)
	f.decideWithPadding(approver2, api.DecisionRetract, 15000)
	f.check(f.Flush())
	b := f.store.LoadBusiness("acme")
	expectEqual(t, "size in units of 15,000 bytes", b.DecisionSize/15000, 2)
	expectEqual(t, "size after a restart", openLedger(f.state, &recorder{}, 0).decisionSize, b.DecisionSize)

	const otherSize = maxDecisionBytesPerShard / 2
	f.mirror, f.decisionSize, b.DecisionSize = nil, f.decisionSize+otherSize, b.DecisionSize+otherSize
	f.expect(f.decide(approver2, "a", api.DecisionApprove), "quota_exceeded")
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	expectEqual(t, "size after the retraction", f.decisionSize, otherSize)
}

func TestTrimmedDecisionOfAFinalPaymentCountsAsExecuted(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	approval := f.signDecision(approver1, api.DecisionApprove)
	f.expect(f.submit(approval), "approved")
	f.decide(approver1, "a", api.DecisionRetract)
	for _, approver := range f.replaceApprovers(0, 3) {
		f.expect(f.decideWithPadding(approver, api.DecisionApprove, 15000), "approved")
		f.expect(f.decideWithPadding(approver, api.DecisionRetract, 15000), "pending_approval")
	}
	expectEqual(t, "HasExecuted of the open payment", must(f.HasExecuted(approval)), true)
	f.expect(f.call(admin1, "DELETE", "/wallets/w/payments/a", nil), "canceled")
	expectEqual(t, "HasExecuted of the final payment", must(f.HasExecuted(approval)), true)
}

func TestStopDoesNotChangeASealedPayment(t *testing.T) {
	f := newFixture(t)
	f.apply(logformat.AppendSeal(nil, newSeal(f.reserve("a", 100).Open)))
	for _, stop := range []*logformat.Request{f.signDecision(approver1, api.DecisionReject), f.sign(admin1, "DELETE", "/wallets/w/payments/a", nil)} {
		f.expect(f.submit(stop), "signing")
		expectEqual(t, "HasExecuted", must(f.HasExecuted(stop)), false)
	}
	f.expectBudget(100, 0)
}

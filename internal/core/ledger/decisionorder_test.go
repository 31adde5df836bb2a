package ledger

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// signDecisionWithOffset signs a decision on payment "a" with a clock that is ahead by offset.
func (f *fixture) signDecisionWithOffset(decision api.Decision, offset time.Duration) *logformat.Request {
	defer func(timestamp int64) { f.timestamp = timestamp }(f.timestamp)
	f.timestamp = f.now + offset.Milliseconds()
	return f.signDecision(approver1, decision)
}

func TestRetractionVoidsEveryEarlierApproval(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	for _, offset := range []time.Duration{time.Minute, 2 * time.Minute} {
		first, second := f.signDecisionWithOffset(api.DecisionApprove, offset), f.signDecisionWithOffset(api.DecisionApprove, offset+time.Second)
		f.expect(f.submit(first), "approved")
		f.expect(f.submit(second), "approved")
		f.advance(time.Second)
		f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
		f.expect(f.submit(first), "version_conflict")
		expectEqual(t, "latest timestamp", f.expect(f.submit(second), "version_conflict").Problem.LatestTimestamp, second.Timestamp)
	}
}

// The calls are delivered in a random order, with repetitions. The latest one so far must be in effect.
func TestDecisionsOfOneClockTakeEffectInTheirOrder(t *testing.T) {
	statuses := map[api.Decision]string{api.DecisionApprove: "approved", api.DecisionRetract: "pending_approval", api.DecisionReject: "approval_rejected"}
	decisions := []api.Decision{api.DecisionApprove, api.DecisionApprove, api.DecisionRetract, api.DecisionRetract, api.DecisionReject}
	for seed := range uint64(60) {
		f, random := newFixture(t), rand.New(rand.NewPCG(seed, 0))
		f.reserve("a", 300)
		var calls []*logformat.Request
		for range 6 {
			f.now += 10 + random.Int64N(2000)
			calls = append(calls, f.signDecisionWithOffset(decisions[random.IntN(len(decisions))], time.Duration(seed%2)*time.Minute))
		}
		for latest, deliveryCount := 0, 0; deliveryCount < 12 && !f.getPayment("a").Payment.Status.IsFinal(); deliveryCount++ {
			index := random.IntN(len(calls))
			f.submit(calls[index])
			latest = max(latest, index)
			f.expect(f.getPayment("a"), statuses[calls[latest].Decision])
		}
	}
}

func TestRetractionOfEntryVersion2StaysInForce(t *testing.T) {
	f, upgraded := newFixture(t), newEmptyFixture(t, 1)
	f.reserve("a", 300)
	approval := f.signDecisionWithOffset(api.DecisionApprove, time.Minute)
	f.submit(approval)
	f.decide(approver1, "a", api.DecisionRetract)
	for _, entry := range f.entries {
		upgraded.applyEntry(append([]byte{byte(logformat.EntryVersion2)}, entry[1:]...))
	}
	upgraded.apply(nil)
	upgraded.expect(upgraded.submit(approval), "version_conflict")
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
	return f.submit(f.signBody(caller, "POST", "/wallets/w/payments/a/approvals", append(body, bytes.Repeat([]byte{' '}, paddingSize)...)))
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

func TestRecentDecidersAreBounded(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	f.reserve("a", 300)
	f.decide(approver1, "a", api.DecisionApprove)
	f.advance(2 * api.MaxClockSkew)
	const generationSize = 50
	for generation := range maxRecentDeciders / generationSize {
		for _, approver := range f.replaceApprovers(generation, generationSize) {
			f.expect(f.decide(approver, "a", api.DecisionRetract), "approved")
		}
	}
	late := f.replaceApprovers(-1, 1)[0]
	f.expect(f.decide(late, "a", api.DecisionApprove), "quota_exceeded")
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	f.advance(2 * api.MaxClockSkew)
	f.expect(f.decide(late, "a", api.DecisionApprove), "approved")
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

func TestDisplacedDecisionOfEntryVersion2CountsAsExecuted(t *testing.T) {
	f, upgraded := newFixture(t), newEmptyFixture(t, 1)
	f.reserve("a", 300)
	approval := f.signDecision(approver1, api.DecisionApprove)
	f.expect(f.submit(approval), "approved")
	for _, decision := range []api.Decision{api.DecisionRetract, api.DecisionApprove, api.DecisionRetract} {
		f.decide(approver1, "a", decision)
	}
	for _, entry := range f.entries {
		upgraded.applyEntry(append([]byte{byte(logformat.EntryVersion2)}, entry[1:]...))
	}
	upgraded.apply(nil)
	expectEqual(t, "HasExecuted", must(upgraded.HasExecuted(approval)), true)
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
	var violation error
	if !must(f.HasExecuted(approval)) {
		violation = errors.New("HasExecuted is false for an approval that took effect")
	}
	knownbug.ExpectFailure(t, violation)
}

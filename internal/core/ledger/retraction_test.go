package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) signDecision(caller actor, decision api.Decision) *logformat.Request {
	body := api.DecisionRequest{Decision: decision, Intent: f.getPayment("a").Payment.Intent}
	return f.sign(caller, "POST", f.getDecisionPath(caller, "a"), body)
}

func TestRetractionReturnsAPaymentToPendingApproval(t *testing.T) {
	f := newFixture(t)
	deadline := f.reserve("a", 300).Payment.ExpiresAt
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.advance(time.Minute)
	f.expect(f.decide(admin1, "a", api.DecisionRetract), "forbidden")
	f.expect(f.decide(approver2, "a", api.DecisionRetract), "approved")
	pending := f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval").Payment
	expectEqual(t, "approver count", len(pending.ApprovedBy), 0)
	expectEqual(t, "deadline", pending.ExpiresAt, deadline)
	f.expectBudget(0, 300)
	f.expect(f.reserve("a", 300), "pending_approval")

	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
	f.expect(f.decide(approver2, "a", api.DecisionRetract), "approved")
	signing := f.reserve("a", 300)
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "signing")
	expectEqual(t, "approvers", f.expect(f.finish(signing), "signed").Payment.ApprovedBy, listKeys(approver1))
}

func TestOldDecisionDoesNotUndoALaterOne(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	delayed := f.signDecision(approver1, api.DecisionApprove)
	retraction := f.signDecision(approver1, api.DecisionRetract)
	f.expect(f.submit(retraction), "pending_approval")
	f.expect(f.submit(retraction), "pending_approval")
	f.check(f.Flush())
	f.Ledger = openLedger(f.state, &f.recorder, 0)
	f.expect(f.submit(delayed), "version_conflict")
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	f.expect(f.submit(retraction), "version_conflict")
	f.expect(f.getPayment("a"), "approved")
}

func TestRetractionVoidsAnApprovalFromAClockThatIsAhead(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.timestamp += time.Minute.Milliseconds()
	approval := f.signDecision(approver1, api.DecisionApprove)
	f.timestamp -= time.Minute.Milliseconds()
	f.expect(f.submit(approval), "approved")
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	f.expect(f.submit(approval), "version_conflict")
	f.expect(f.decide(approver1, "a", api.DecisionReject), "approval_rejected")
}

func TestRetractionIsMalformedInEntryVersion1(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.decide(approver1, "a", api.DecisionApprove)
	f.expect(f.decide(approver1, "a", api.DecisionRetract), "pending_approval")
	old := newEmptyFixture(t, 1)
	lastIndex := len(f.entries) - 1
	for _, entry := range f.entries[:lastIndex] { // The wallet's dealings need version 2.
		old.applyEntry(entry)
	}
	old.meta.Version, old.mirror = logformat.EntryVersion1, nil
	old.applyEntry(append([]byte{byte(logformat.EntryVersion1)}, f.entries[lastIndex][1:]...))
	expectEqual(t, "outcome count", len(old.outcomes), 0)
	old.expect(old.getPayment("a"), "approved")
}

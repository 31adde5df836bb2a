package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func (f *fixture) requireApprovals(count int) {
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Above: 250, Required: count}} })
}

func TestLoweredTierApprovesAPendingPayment(t *testing.T) {
	compareVersions(t, "approved", "signing", func(f *fixture, expected string) {
		f.requireApprovals(2)
		f.reserve("a", 300)
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "pending_approval")
		poll := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 300))
		f.expect(f.submit(poll), "pending_approval")
		f.requireApprovals(1)
		f.expect(f.getPayment("a"), "approved")
		f.expect(f.submit(poll), "approved")
		f.expect(f.reserve("a", 300), expected)
	})
}

func TestFreezeRefusesNoPaymentThatReadsPending(t *testing.T) {
	compareVersions(t, "wallet_frozen", "pending_approval", func(f *fixture, expected string) {
		f.reserve("a", 300)
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
		f.call(admin1, "POST", "/wallets/w/freeze", nil)
		f.requireApprovals(2)
		poll := f.sign(agent1, "PUT", "/wallets/w/payments/a", f.newPayment("w", "a", 0, 300))
		if f.expect(f.submit(poll), expected); expected == "pending_approval" {
			f.expect(f.submit(f.signUnfreeze(admin1, "/wallets/w/freeze")), "ok")
			f.expect(f.decide(approver2, "a", api.DecisionApprove), "approved")
			f.expect(f.submit(poll), "approved")
			f.expect(f.finish(f.reserve("a", 300)), "signed")
		}
	})
}

func TestApprovalWithoutPreviousDoesNotHideADelayedRetraction(t *testing.T) {
	compareVersions(t, "approved", "version_conflict", func(f *fixture, expected string) {
		intent := f.reserve("a", 300).Payment.Intent
		f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
		f.expect(f.call(approver1, "POST", "/wallets/w/payments/a/approvals", api.DecisionRequest{Decision: api.DecisionApprove, Intent: intent}), expected)
	})
}

func TestRetryWithExpiredBytesKeepsItsRequestID(t *testing.T) {
	f, newBody := newSmallBasePayment(t)
	body := newBody(5 * time.Second)
	f.advance(6 * time.Minute)
	f.expect(f.put(agent1, "b", body), "invalid_request")
	f.expect(f.finish(f.put(agent1, "b", newBody(time.Minute))), "signed")
}

func TestRepeatedOutagesDoNotEndTheWaitForFreshBytes(t *testing.T) {
	compareVersions(t, "expired", "approved", func(f *fixture, expected string) {
		f.reserve("a", 1)
		f.advance(time.Minute)
		for range 2 * replacementStepCount {
			f.advance(5800 * time.Millisecond)
		}
		f.advance(25 * time.Second)
		f.expect(f.getPayment("a"), expected)
		f.abandonPayments()
		f.expect(f.getPayment("a"), "expired")
	})
}

func TestOutagesExtendTheWaitForADayAtMost(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 1)
	for range 24 + replacementStepCount {
		f.advance(time.Hour)
	}
	f.expect(f.getPayment("a"), "expired")
}

package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestResumingAWaitingPaymentUsesNoQuota(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	var rejected *logformat.Request
	for i := range MaxRejectionsPerKey + 1 {
		rejected = f.signPayment(agent1, "a", fmt.Sprint(i), 300)
		f.expect(f.submitAsLeader(rejected), "request_id_conflict")
	}
	expectEqual(t, "stored rejections", f.countStoredRejections(), 0)
	f.decide(approver1, "a", api.DecisionApprove)
	f.expect(f.submit(rejected), "request_id_conflict")
	expectEqual(t, "latest timestamp", f.expect(f.getPayment("a"), "approved").Payment.LatestTimestamp, rejected.Timestamp)
	f.expect(f.submit(f.signPayment(agent1, "a", "fresh", 300)), "signing")
}

// newApprovedBasePayment returns a function that sends the approved payment "a" with an authorization of
// the given validity.
func newApprovedBasePayment(t *testing.T) (*fixture, func(validity time.Duration) Outcome) {
	f, base := newEmptyFixture(t, 1), evm.New(testManifest.Base)
	f.mirror, f.store.Chains = nil, map[api.Chain]chain.Chain{api.ChainBase: base}
	intent := api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Amount: 300}
	document := newWalletPolicy()
	document.Payees = []api.Address{intent.Payee}
	f.call(platform, "PUT", "", newBusinessPolicy())
	f.createWallets(document, "w")
	transfer := chain.Transfer{Wallet: f.getWallet("w").Address, Payee: intent.Payee, Amount: intent.Amount}
	putAuthorization := func(validity time.Duration) Outcome {
		options := evm.AuthorizationOptions{ValidBefore: uint64(record.ConvertTime(f.now).Add(validity).Unix())}
		return f.put(agent1, "a", api.PaymentRequest{Intent: intent, Transaction: must(base.BuildAuthorization(transfer, options))})
	}
	putAuthorization(time.Minute)
	f.expect(f.decide(approver1, "a", api.DecisionApprove), "approved")
	return f, putAuthorization
}

func TestExpiredBytesLeaveAPaymentApproved(t *testing.T) {
	f, putAuthorization := newApprovedBasePayment(t)
	f.expect(putAuthorization(0), "invalid_request")
	f.expect(f.getPayment("a"), "approved")
	f.expectBudget(0, 300)
	f.expect(f.finish(putAuthorization(time.Minute)), "signed")

	f, putAuthorization = newApprovedBasePayment(t)
	expectEqual(t, "status", f.expect(putAuthorization(2*time.Hour), "fee_limit_exceeded").Payment.Status, api.StatusRefused)
}

func TestOutageWhileSigningKeepsTheApprovals(t *testing.T) {
	f, putAuthorization := newApprovedBasePayment(t)
	deadline := f.getPayment("a").Payment.ExpiresAt
	for _, validity := range []time.Duration{5 * time.Second, time.Hour} {
		signing := putAuthorization(validity)
		f.now += min(validity.Milliseconds(), SigningTimeout)
		expectEqual(t, "deadline", f.expect(f.finish(signing), "approved").Payment.ExpiresAt, deadline)
		f.expectBudget(0, 300)
	}
	f.expect(putAuthorization(time.Hour), "signing")
	f.advance(24 * time.Hour)
	f.expect(f.getPayment("a"), "expired")
}

// listStops returns the retraction, the rejection and the cancellation of payment "a".
func listStops() []func(*fixture) Outcome {
	return []func(*fixture) Outcome{
		func(f *fixture) Outcome { return f.decide(approver1, "a", api.DecisionRetract) },
		func(f *fixture) Outcome { return f.decide(approver2, "a", api.DecisionReject) },
		func(f *fixture) Outcome { return f.call(admin1, "DELETE", "/wallets/w/payments/a", nil) },
	}
}

func TestStopDuringSigningPreventsAReturnToApproved(t *testing.T) {
	for _, stopPayment := range listStops() {
		f, putAuthorization := newApprovedBasePayment(t)
		putAuthorization(5 * time.Second)
		f.expect(stopPayment(f), "signing")
		f.advance(5 * time.Second)
		f.expect(f.getPayment("a"), "expired")
	}
}

func TestStopDuringSigningPreventsAReturnToPendingApproval(t *testing.T) {
	for _, stopPayment := range listStops() {
		f := newFixture(t)
		f.reserve("a", 300)
		f.decide(approver1, "a", api.DecisionApprove)
		signing := f.reserve("a", 300)
		f.expect(stopPayment(f), "signing")
		f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Above: 250, Required: 2}} })
		f.expect(f.finish(signing), "expired")
		f.expectBudget(0, 0)
	}
}

func TestCopyOfARetryThatGot202CompletesNoPayment(t *testing.T) {
	f := newFixture(t)
	f.expect(f.submitAsLeader(f.signPayment(agent1, "a", "stale", 300)), "pending_approval")
	retry := f.signPayment(agent1, "a", "stale", 300)
	f.expect(f.submitAsLeader(retry), "pending_approval")
	entryCount := len(f.entries)
	f.expect(f.submitAsLeader(retry), "pending_approval")
	expectEqual(t, "entries after a copy of the retry", len(f.entries), entryCount)
	f.decide(approver1, "a", api.DecisionApprove)
	f.expect(f.submit(retry), "approved")
	f.expect(f.submit(f.signPayment(agent1, "a", "fresh", 300)), "signing")
}

package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const signingTimeout = SigningTimeout * time.Millisecond

// signReplaceable returns a PUT whose valid_until is lifetime from now.
func (f *fixture) signReplaceable(caller actor, path string, body any, lifetime time.Duration) *logformat.Request {
	return f.sign(caller, "PUT", fmt.Sprintf("%s?valid_until=%d", path, f.now+lifetime.Milliseconds()), body)
}

func (f *fixture) putReplaceable(body api.PaymentRequest, lifetime time.Duration) Outcome {
	f.t.Helper()
	return f.submit(f.signReplaceable(agent1, "/wallets/w/payments/a", body, lifetime))
}

func (f *fixture) expectRejectedTransaction(outcome Outcome, expected api.ReasonCode) *api.TransactionLimits {
	f.t.Helper()
	problem := f.expect(outcome, "transaction_rejected").Problem
	expectEqual(f.t, "reason", problem.Reason.Code, expected)
	expectEqual(f.t, "cluster time", problem.ClusterTime, f.now)
	return problem.Limits
}

// abandonPayments lets the time pass in which approved payments take fresh bytes.
func (f *fixture) abandonPayments() {
	for range replacementStepCount {
		f.advance(replacementStep * time.Millisecond)
	}
}

func (f *fixture) setMaxFee(lamports uint64) {
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.MaxFeeLamports = &lamports }), "ok")
}

func TestRejectedBytesLeaveTheRequestIDUnused(t *testing.T) {
	f := newFixture(t)
	f.reserve("other", 1)
	valid := f.newPayment("w", "a", 0, 1)
	for code, transaction := range map[api.ReasonCode][]byte{
		api.ReasonTransactionInvalid:   {1},
		api.ReasonTransactionMismatch:  f.newPayment("w", "a", 1, 1).Transaction,
		api.ReasonDuplicateTransaction: f.newPayment("w", "other", 0, 1).Transaction,
	} {
		body := api.PaymentRequest{Intent: valid.Intent, Transaction: transaction}
		f.expectRejectedTransaction(f.putReplaceable(body, time.Minute), code)
		f.expect(f.put(agent1, string(code), body), string(code))
	}
	f.expectRejectedTransaction(f.putReplaceable(valid, 0), api.ReasonTransactionInvalid)
	f.expect(f.finish(f.putReplaceable(valid, time.Millisecond)), "signed")
}

func TestRejectedBytesNeverTakeEffect(t *testing.T) {
	f := newFixture(t)
	f.setMaxFee(1)
	body := f.newPayment("w", "a", 0, 1)
	costly, late := f.signReplaceable(agent1, "/wallets/w/payments/a", body, time.Minute), f.signReplaceable(agent1, "/wallets/w/payments/a", body, 0)
	expectEqual(t, "limit", f.expectRejectedTransaction(f.submit(costly), api.ReasonFeeLimitExceeded).MaxFeeLamports, 1)
	f.expect(f.submit(late), "transaction_rejected")
	expectEqual(t, "stored rejections", f.countStoredRejections(), 1)
	f.setMaxFee(5000)
	for _, isFrozen := range []bool{true, false} {
		f.editWallet(func(p *api.WalletPolicy) { p.Frozen = isFrozen })
		f.expect(f.submit(costly), "transaction_rejected")
		f.expect(f.submit(late), "transaction_rejected")
	}
	f.expect(f.putReplaceable(body, time.Minute), "signing")
}

func TestRejectedBytesBeyondTheRefusalQuotaStayOutOfTheLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	f := newFixture(t)
	f.mirror = nil
	request := f.signReplaceable(agent1, "/wallets/w/payments/a", api.PaymentRequest{Intent: f.newPayment("w", "a", 0, 1).Intent, Transaction: []byte{1}}, time.Minute)
	var commands []byte
	for range MaxRefusalsPerDay {
		commands = f.AppendRequest(commands, request)
	}
	f.apply(commands)
	outcome, done, err := f.Precheck(request, f.now)
	f.check(err)
	expectEqual(t, "done", done, true)
	f.expectRejectedTransaction(outcome, api.ReasonTransactionInvalid)
}

func TestRejectedBytesKeepTheApprovals(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 300)
	f.decide(approver1, "a", api.DecisionApprove)
	f.setMaxFee(1)
	f.expectRejectedTransaction(f.putReplaceable(f.newPayment("w", "fresh", 0, 300), time.Minute), api.ReasonFeeLimitExceeded)
	f.expectBudget(0, 300)
	f.setMaxFee(5000)
	signing := f.putReplaceable(f.newPayment("w", "fresh", 0, 300), time.Second)
	f.advance(time.Second)
	f.expect(f.finish(signing), "approved")
	f.expect(f.finish(f.putReplaceable(f.newPayment("w", "fresh", 0, 300), time.Second)), "signed") // Its own bytes are no duplicate.
}

func TestBytesAreNotSealedFromValidUntil(t *testing.T) {
	f := newFixture(t)
	request := f.signReplaceable(agent1, "/wallets/w/payments/a", f.newPayment("w", "stale", 0, 1), time.Second)
	signing := f.submit(request)
	f.now += 1000
	f.expect(f.finish(signing), "approved")
	f.expectRejectedTransaction(f.submit(request), api.ReasonTransactionInvalid)
	f.expect(f.finish(f.putReplaceable(f.newPayment("w", "fresh", 0, 1), time.Second)), "signed")
	f.expectBudget(1, 0)
}

// runForRestartableCopies runs test for each kind of request whose copy may be signed after signingTimeout.
func runForRestartableCopies(t *testing.T, test func(f *fixture, signBytes func(label string) *logformat.Request, rejectionCode string)) {
	t.Run("version 5 without valid_until", func(t *testing.T) {
		f := newFixtureOfVersion(t, logformat.EntryVersion5)
		test(f, func(label string) *logformat.Request { return f.signPayment(agent1, "a", label, 1) }, "invalid_request")
	})
	t.Run("with valid_until", func(t *testing.T) {
		f := newFixture(t)
		test(f, func(label string) *logformat.Request {
			return f.signReplaceable(agent1, "/wallets/w/payments/a", f.newPayment("w", label, 0, 1), time.Hour)
		}, "transaction_rejected")
	})
}

func TestCopyRestartsTheSigningWhileItsBlockhashIsValid(t *testing.T) {
	runForRestartableCopies(t, func(f *fixture, signBytes func(string) *logformat.Request, rejectionCode string) {
		request := signBytes("stale")
		firstSeal := newSeal(f.submit(request).Open)
		f.advance(signingTimeout)
		f.expect(f.submit(request), "signing")
		f.apply(logformat.AppendSeal(nil, firstSeal))
		f.advance(signingTimeout)
		f.expectBudget(0, 1)
		f.expect(f.submit(request), rejectionCode)
		f.expect(f.submit(signBytes("stale")), rejectionCode)
		fresh := signBytes("fresh")
		f.expect(f.submit(fresh), "signing")
		f.advance(signingTimeout)
		f.expect(f.submit(request), "approved")
		f.expect(f.finish(f.submit(fresh)), "signed")
	})
}

func TestCopyDoesNotRestartTheSigningAfterOtherBytes(t *testing.T) {
	f := newFixture(t)
	request := f.signPayment(agent1, "a", "stale", 1)
	f.submit(request)
	f.expect(f.submit(f.signPayment(agent1, "a", "fresh", 1)), "request_id_conflict")
	f.advance(signingTimeout)
	f.expect(f.submit(request), "approved")
}

func TestOutagesLeaveTimeToReplaceBytes(t *testing.T) {
	for _, gap := range []time.Duration{5 * time.Second, 72 * time.Hour} {
		f := newFixture(t)
		f.reserve("a", 1)
		f.advance(max(gap, signingTimeout))
		for range 6 {
			f.expect(f.getPayment("a"), "approved")
			f.expectBudget(0, 1)
			expectEqual(t, "next expiry", f.GetNextExpiry(), f.now+5000)
			f.advance(gap)
		}
		f.expect(f.getPayment("a"), "expired")
		f.expectBudget(0, 0)
	}
}

func TestBytesThatFailAReevaluationLeaveThePaymentApproved(t *testing.T) {
	f := newFixture(t)
	request := f.signPayment(agent1, "a", "costly", 1)
	signing := f.submit(request)
	f.setMaxFee(1)
	f.expect(f.finish(signing), "approved")
	f.expect(f.submit(request), "approved")
	f.setMaxFee(5000)
	f.expect(f.finish(f.submit(f.signPayment(agent1, "a", "fresh", 1))), "signed")
}

func TestInterruptedPaymentWaitsForANewTier(t *testing.T) {
	f := newFixture(t)
	f.reserve("a", 100)
	f.editWallet(func(p *api.WalletPolicy) { p.Approvals = []api.ApprovalTier{{Above: 1, Required: 1}} })
	for range 10 {
		f.advance(signingTimeout)
	}
	f.expect(f.getPayment("a"), "pending_approval")
}

func TestWithdrawalTakesFreshBytes(t *testing.T) {
	f := newFixture(t)
	f.call(admin1, "PUT", withdrawalPath, testWithdrawal)
	invalid := f.signReplaceable(admin1, withdrawalPath+"/transaction", api.WithdrawalTransaction{Transaction: []byte{1}}, time.Minute)
	f.expectRejectedTransaction(f.submit(invalid), api.ReasonTransactionInvalid)
	stale := f.signWithdrawal(admin1, testWithdrawal, 1)
	f.expect(f.submit(stale), "signing")
	f.advance(time.Minute)
	f.expect(f.call(agent1, "DELETE", "/wallets/w/payments/out", nil), "approved")
	f.expect(f.decide(approver1, "out", api.DecisionReject), "approved")
	f.expect(f.put(agent1, "out", f.newPayment("w", "out", 9, 5000)), "request_id_conflict")
	f.expect(f.submit(stale), "invalid_request")
	f.expect(f.finish(f.submit(f.signWithdrawal(admin2, testWithdrawal, 2))), "signed")
	f.expectBudget(0, 0)
}

func TestInterruptedWithdrawalEndsWithItsAuthorization(t *testing.T) {
	for _, c := range []struct {
		expected string
		end      func(*fixture)
	}{
		{"expired", func(f *fixture) { f.advance(api.WithdrawalLifetime - signingTimeout) }},
		{"canceled", func(f *fixture) { f.call(admin2, "POST", "/wallets/w/freeze", nil) }},
		{"canceled", func(f *fixture) { f.call(admin2, "DELETE", "/wallets/w/payments/out", nil) }},
	} {
		f := newFixture(t)
		f.call(admin1, "PUT", withdrawalPath, testWithdrawal)
		f.submit(f.signWithdrawal(admin1, testWithdrawal, 1))
		f.advance(signingTimeout)
		c.end(f)
		f.submit(f.signWithdrawal(admin1, testWithdrawal, 2))
		f.expect(f.getPayment("out"), c.expected)
	}
}

// Two processes of one agent can sign different bytes in the same millisecond.
func TestRejectedBytesWithTheSameTimestampAreNoCopy(t *testing.T) {
	runForRestartableCopies(t, func(f *fixture, signBytes func(string) *logformat.Request, _ string) {
		first := signBytes("first")
		f.timestamp = first.Timestamp - 1
		second := signBytes("second")
		expectEqual(f.t, "timestamp", second.Timestamp, first.Timestamp)
		f.expect(f.submit(first), "signing")
		f.expect(f.submit(second), "request_id_conflict")
		f.advance(signingTimeout)
		expectEqual(f.t, "latest timestamp", f.expect(f.submit(second), "approved").Payment.LatestTimestamp, first.Timestamp)
		f.expect(f.finish(f.submit(first)), "signed")
	})
}

// The answer to the first copy can be lost, and the client needs the limits to build other bytes.
func TestEachCopyOfRejectedBytesGetsTheLimits(t *testing.T) {
	f := newFixture(t)
	f.setMaxFee(1)
	withdrawal := testWithdrawal
	withdrawal.MaxFee = 1
	f.expect(f.call(admin1, "PUT", withdrawalPath, withdrawal), "ok")
	withdrawalBody := api.WithdrawalTransaction{Transaction: f.signWithdrawal(admin1, withdrawal, 1).Transaction}
	for _, request := range []*logformat.Request{
		f.signReplaceable(agent1, "/wallets/w/payments/a", f.newPayment("w", "a", 0, 1), time.Minute),
		f.signReplaceable(admin1, withdrawalPath+"/transaction", withdrawalBody, time.Minute),
	} {
		for range 2 {
			expectEqual(t, "limit", f.expectRejectedTransaction(f.submit(request), api.ReasonFeeLimitExceeded).MaxFeeLamports, 1)
		}
		outcome, _, err := f.Precheck(request, f.now)
		f.check(err)
		f.expectRejectedTransaction(outcome, api.ReasonFeeLimitExceeded)
	}
}

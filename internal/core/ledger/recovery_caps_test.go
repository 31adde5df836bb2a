package ledger

import (
	"errors"
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func (f *fixture) expectBusinessTotal(expected api.Amount) {
	f.t.Helper()
	expectEqual(f.t, "the business's total", f.store.LoadBusiness("acme").Signed.Get(f.now), expected)
}

// The lost entries raised the wallet's cap of 1000, signed 1500, and lowered it again.
func TestPaymentsUnderALostTemporaryCapCountAgainstTheBusiness(t *testing.T) {
	f := newFixture(t)
	f.recoverAfter(time.Hour)
	for _, id := range listIDs("lost", 15) {
		f.expectUnknownOutcome(f.reserve(id, 100))
	}
	f.expectBusinessTotal(1500)
}

func TestRestoredCapChargesNoSurvivingPaymentAgain(t *testing.T) {
	f := newFixture(t)
	f.expect(f.finish(f.reserve("surviving", 100)), "signed")
	f.recoverAfter(time.Second)
	for _, dailyCap := range []api.Amount{1, 1000} {
		f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = dailyCap }), "ok")
		f.expectBusinessTotal(100)
	}
}

// The lost entries raised max_fee_lamports, and signed the payment.
func TestUnknownOutcomeCountsAFeeAboveTheSurvivingLimit(t *testing.T) {
	for _, wasRefused := range []bool{false, true} {
		f := newFixture(t)
		setFeeLimit := func(limit uint64) {
			f.expect(f.editWallet(func(p *api.WalletPolicy) { p.MaxFeeLamports = &limit }), "ok")
		}
		setFeeLimit(solana.LamportsPerSignature - 1)
		payment := f.newPayment("w", "memo", 0, 1)
		if wasRefused {
			f.expect(f.put(agent1, "lost", payment), "fee_limit_exceeded")
		}
		f.recoverWithUncommitted(1)
		f.advance(time.Second)
		f.expectUnknownOutcome(f.put(agent1, "lost", payment))
		expectEqual(t, "signed fees", f.getWallet("w").Budget.Fees.Signed, solana.LamportsPerSignature)

		setFeeLimit(solana.LamportsPerSignature)
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen = false }), "ok")
		f.expect(f.put(agent1, "copy", payment), "duplicate_transaction")
	}
}

// newSaturatedFixture returns an unfrozen business with dailyCap, whose wallet "w" has an unknown outcome of the
// largest amount, and a function that pays from another of its wallets.
func newSaturatedFixture(t *testing.T, dailyCap *api.Amount) (*fixture, func(requestID string) Outcome) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "other")
	f.recoverAfter(time.Hour)
	f.expectUnknownOutcome(f.reserve("lost", math.MaxUint64))
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.Frozen, p.DailyCap = false, dailyCap }), "ok")
	return f, func(requestID string) Outcome {
		return f.call(agent1, "PUT", "/wallets/other/payments/"+requestID, f.newPayment("other", requestID, 0, 1))
	}
}

func TestSaturatedBusinessTotalRefusesOnlyUnderACap(t *testing.T) {
	f, payFromOtherWallet := newSaturatedFixture(t, nil)
	f.expect(payFromOtherWallet("uncapped"), "signing")
	f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(1000)) }), "ok")
	f.expect(payFromOtherWallet("capped"), "business_cap_exceeded")
}

func TestUnknownOutcomeLeavesTheBusinessCapToOtherWallets(t *testing.T) {
	_, payFromOtherWallet := newSaturatedFixture(t, new(api.Amount(5000)))
	var violation error
	if reason := payFromOtherWallet("new").Payment.Reason; reason != nil {
		violation = errors.New(reason.Message)
	}
	knownbug.ExpectFailure(t, violation)
}

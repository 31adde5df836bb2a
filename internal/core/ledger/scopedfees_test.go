package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

// highestFeeValue is that of highestDefaultFee in micro-dollars. The allowance of each fee cap is ten of them.
const highestFeeValue = 20_000

// payHighestFee sends one micro-dollar with highestDefaultFee.
func (f *fixture) payHighestFee(caller actor, walletID string, payee int) Outcome {
	requestID, options := fmt.Sprint("fee", f.timestamp), highestDefaultFee
	body := f.newPayment(walletID, requestID, payee, 1)
	options.Memo = requestID
	body.Transaction = must(solana.BuildTransfer(f.store.LoadWallet(f.store.LoadBusiness("acme"), walletID).MakeTransfer(&body.Intent), options))
	return f.call(caller, "PUT", "/wallets/"+walletID+"/payments/"+requestID, body)
}

// useFeeCap has count payments signed, but reserves the last one while it sends a further one, whose outcome it returns.
func (f *fixture) useFeeCap(caller actor, payee, count int) Outcome {
	f.t.Helper()
	for range count - 1 {
		f.expect(f.finish(f.payHighestFee(caller, "w", payee)), "signed")
	}
	last, further := f.payHighestFee(caller, "w", payee), f.payHighestFee(caller, "w", payee)
	f.expect(f.finish(last), "signed")
	return further
}

func (f *fixture) raiseDailyCap() {
	f.editScopedCaps(func(p *api.WalletPolicy) { p.DailyCap = 100 * api.Dollar })
}

func TestAgentCapsBoundFees(t *testing.T) {
	compareVersions(t, "signing", "fee_cap_exceeded", func(f *fixture, expected string) {
		f.raiseDailyCap()
		f.limitAgent(agent1, 2*highestFeeValue, 5*highestFeeValue)
		f.expect(f.useFeeCap(agent1, 0, 12), expected)
		f.expect(f.payHighestFee(agent2, "w", 0), "signing")
		f.advance(time.Hour)
		f.expect(f.useFeeCap(agent1, 0, 3), expected)
		f.advance(24 * time.Hour)
		f.rotateKey(agent1, unauthorized)
		f.expect(f.payHighestFee(unauthorized, "w", 0), expected)
	})
}

func TestUnlistedCapBoundsFees(t *testing.T) {
	for requiredApprovals, expected := range []string{"fee_cap_exceeded", "pending_approval"} {
		f := newFixture(t)
		f.raiseDailyCap()
		f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 1, DailyCap: highestFeeValue, RequiredApprovals: requiredApprovals})
		outcome := f.expect(f.useFeeCap(agent1, unlistedPayee, 11), expected)
		if reason := outcome.Payment.Reason; reason != nil && !strings.Contains(reason.Message, string(api.CapUnlistedDaily)) {
			t.Errorf("message %q does not name %s", reason.Message, api.CapUnlistedDaily)
		}
		f.expect(f.payHighestFee(agent2, "w", unlistedPayee+1), expected)
		f.expect(f.payHighestFee(agent1, "w", 0), "signing")
		f.advance(time.Hour)
		f.expect(f.payHighestFee(agent1, "w", unlistedPayee), "signing")
	}
}

func TestExplicitFeeCapRaisesAnAgentsInProportion(t *testing.T) {
	f := newFixture(t)
	f.editScopedCaps(func(p *api.WalletPolicy) { p.DailyCap, p.DailyFeeCapLamports = api.Dollar, new(uint64(3*5*api.Dollar)) })
	f.limitAgent(agent1, highestFeeValue, api.Dollar)
	f.expect(f.useFeeCap(agent1, 0, 13), "fee_cap_exceeded")
}

func TestMonthlyCapBoundsTheFeesOfAMonth(t *testing.T) {
	compareVersions(t, "signing", "fee_cap_exceeded", func(f *fixture, expected string) {
		f.advance(time.Hour)
		f.editScopedCaps(func(p *api.WalletPolicy) { p.DailyCap, p.MonthlyCap = api.Dollar, new(api.Amount(highestFeeValue)) })
		f.useFeeCap(agent1, 0, 11)
		f.advance(24 * time.Hour)
		f.expect(f.payHighestFee(agent1, "w", 0), expected)
		f.advance(28 * 24 * time.Hour)
		f.expect(f.payHighestFee(agent1, "w", 0), "signing")
	})
}

func TestBusinessCapBoundsTheFeesOfAllWallets(t *testing.T) {
	compareVersions(t, "signing", "fee_cap_exceeded", func(f *fixture, expected string) {
		document := newWalletPolicy()
		f.createWallets(document, "other")
		document.DailyFeeCapLamports = new(uint64(1_000_000))
		f.createWallets(document, "explicit")
		f.expect(f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = new(api.Amount(highestFeeValue)) }), "ok")
		f.useFeeCap(agent1, 0, 10)
		reserved := f.expect(f.payHighestFee(agent1, "other", 0), "signing")
		f.expect(f.payHighestFee(agent1, "other", 0), expected)
		f.expect(f.finish(reserved), "signed")
		f.expect(f.payHighestFee(agent1, "other", 0), expected)
		f.expect(f.payHighestFee(agent1, "explicit", 0), "signing")
	})
}

func TestListedFeeCountsForItsAgentUntilItIsLowered(t *testing.T) {
	f := newFixture(t)
	f.raiseDailyCap()
	f.limitAgent(agent1, highestFeeValue, highestFeeValue)
	for _, test := range []struct {
		fee      uint64
		expected string
	}{{1_100_000, "fee_cap_exceeded"}, {5000, "signing"}} {
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.expect(f.reconcile(api.LostPayment{Wallet: "w", RequestID: "lost", Payee: newPayee(0), Amount: 1, Fee: test.fee, Agent: agent1.key}), "ok")
		f.expect(f.unfreezeBusiness(), "ok")
		f.expect(f.payHighestFee(agent1, "w", 0), test.expected)
	}
}

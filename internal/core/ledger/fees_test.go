package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

// reserveWithOptions sends a payment whose transaction has the fee and the rent that options give it.
func (f *fixture) reserveWithOptions(requestID string, amount api.Amount, options solana.BuildOptions) Outcome {
	body := f.newPayment("w", requestID, 0, amount)
	options.Memo = requestID
	body.Transaction = must(solana.BuildTransfer(f.store.LoadWallet(f.store.LoadBusiness("acme"), "w").MakeTransfer(&body.Intent), options))
	return f.put(agent1, requestID, body)
}

// highestDefaultFee makes a transaction cost 100,000 lamports.
var highestDefaultFee = solana.BuildOptions{ComputeUnitLimit: 95_000, ComputeUnitPrice: 1_000_000}

func TestDefaultFeeCapBoundsTheLoss(t *testing.T) {
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = api.Dollar / 100 })
	for _, id := range listIDs("p", 10) {
		f.expect(f.finish(f.reserveWithOptions(id, 1, highestDefaultFee)), "signed")
	}
	f.expect(f.reserveWithOptions("eleventh", 1, highestDefaultFee), "fee_cap_exceeded")
	expectEqual(t, "fees", *f.getWallet("w").Budget.Fees, api.FeeBudget{DailyCap: 1_050_000, Signed: 1_000_000, Remaining: 50_000})
}

func TestFeeCap(t *testing.T) {
	const fee, rent = 5000, 2_039_280
	f := newFixture(t)
	f.editWallet(func(p *api.WalletPolicy) {
		p.MaxFeeLamports, p.DailyFeeCapLamports = new(uint64(rent+fee)), new(uint64(rent+2*fee))
	})
	f.expect(f.reserveWithOptions("pending", 300, solana.BuildOptions{CreatePayeeAccount: true}), "pending_approval")
	f.expect(f.finish(f.reserve("exact", 1)), "signed")
	f.expect(f.reserve("over", 1), "fee_cap_exceeded")
	f.expect(f.finish(f.reserveWithOptions("sponsored", 1, solana.BuildOptions{FeePayer: newPayee(9)})), "signed")
	expectEqual(t, "listed wallet", &must(f.openLister(admin1.key).ListWallets("", "", "", 1)).Items[0], f.getWallet("w"))

	// A reservation carries over midnight, and new bytes replace its fee.
	f.advance(time.Hour)
	expectEqual(t, "fees", *f.getWallet("w").Budget.Fees, api.FeeBudget{DailyCap: rent + 2*fee, Reserved: rent + fee, Remaining: fee})
	f.decide(approver1, "pending", api.DecisionApprove)
	f.expect(f.finish(f.reserve("pending", 300)), "signed")
	expectEqual(t, "fees", *f.getWallet("w").Budget.Fees, api.FeeBudget{DailyCap: rent + 2*fee, Signed: fee, Remaining: rent + fee})
}

func TestBudgetShowsTheTightestCap(t *testing.T) {
	limit := api.Amount(500)
	for name, setCap := range map[api.CapName]func(*fixture){
		api.CapDaily:         func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.DailyCap = limit }) },
		api.CapMonthly:       func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.MonthlyCap = &limit }) },
		api.CapRolling24Hour: func(f *fixture) { f.editWallet(func(p *api.WalletPolicy) { p.Rolling24HourCap = &limit }) },
		api.CapBusinessDaily: func(f *fixture) { f.editBusiness(func(p *api.BusinessPolicy) { p.DailyCap = &limit }) },
	} {
		f := newFixture(t)
		setCap(f)
		f.finish(f.reserve("signed", 150))
		f.reserve("pending", 300)
		budget := f.getWallet("w").Budget
		expectEqual(t, "remaining and limited_by", []any{*budget.Remaining, budget.LimitedBy}, []any{api.Amount(50), name})
		expectEqual(t, "listed budget", must(f.openLister(admin1.key).ListWallets("", "", "", 1)).Items[0].Budget, budget)
		expectEqual(t, "status above remaining", f.reserve("over", 51).Payment.Status, api.StatusRefused)
		f.expect(f.reserve("exact", 50), "signing")
	}
}

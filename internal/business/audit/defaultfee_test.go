package audit

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestVerifyAcceptsVotesWithAndWithoutTheDefaultFee(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	omitted := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	explicit := omitted
	explicit.MaxFee = policy.DefaultWithdrawalFeeLamports
	wallet := must(f.secondAdmin.OpenWallet(ctx, business, walletID))
	for id, votes := range map[string][2]api.Withdrawal{"a": {omitted, explicit}, "b": {explicit, omitted}} {
		_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, id, votes[0])
		must(wallet.Withdraw(ctx, id, votes[1], builder))
	}
	f.export(ctx)
	if summary := must(f.verify(f.lines)); summary.WithdrawalCount != 2 {
		t.Errorf("the summary is %+v, expected 2 withdrawals", summary)
	}
}

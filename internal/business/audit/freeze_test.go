package audit

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestVerifyAcceptsFreezesOfAClosedWallet(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	withdrawal := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	_, _ = f.admin.CloseWallet(ctx, business, walletID)
	closed := must(f.secondAdmin.CloseWallet(ctx, business, walletID))
	_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal)
	must(0, f.secondAdmin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal))
	for range 2 {
		if frozen := must(f.admin.FreezeWallet(ctx, business, walletID)); frozen.Version != closed.Version+1 {
			t.Errorf("the version is %d, expected %d", frozen.Version, closed.Version+1)
		}
	}
	_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal)
	must(must(f.secondAdmin.OpenWallet(ctx, business, walletID)).Withdraw(ctx, "exit", withdrawal, builder))
	f.export(ctx)
	if summary := must(f.verify(f.lines)); summary.WithdrawalCount != 1 {
		t.Errorf("the summary is %+v, expected 1 withdrawal", summary)
	}
}

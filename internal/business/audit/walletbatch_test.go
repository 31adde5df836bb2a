package audit

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestVerifyChecksTheEffectsOfABatch(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	withdrawal := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	items := []api.BatchWithdrawal{{Wallet: walletID, RequestID: "exit", Withdrawal: withdrawal}}
	for _, batch := range []api.WalletBatch{{Close: []string{walletID}}, {Withdrawals: items, FreezeCount: must(f.admin.GetWallet(ctx, business, walletID)).FreezeCount}} {
		_ = f.admin.SendWalletBatch(ctx, business, batch)
		must(0, f.secondAdmin.SendWalletBatch(ctx, business, batch))
	}
	must(must(f.admin.OpenWallet(ctx, business, walletID)).SignWithdrawal(ctx, "exit", withdrawal, builder))
	f.export(ctx)
	if summary := must(f.verify(f.lines)); summary.WithdrawalCount != 1 {
		t.Errorf("the summary is %+v, expected 1 withdrawal", summary)
	}
	findGrant := func(events []*record.Event) int {
		return slices.IndexFunc(events, func(e *record.Event) bool {
			return e != nil && e.Change != nil && e.Change.Kind == api.ChangeWithdrawal
		})
	}
	withdrawal.Units = api.NewUnits(2e9)
	larger := record.NewWithdrawalChange(business, walletID, "exit", &withdrawal)
	for _, edit := range []func(events []*record.Event, grant int){
		func(e []*record.Event, i int) { e[i].Change.Content, e[i].Change.ID = larger.Content, larger.ID },
		func(e []*record.Event, i int) { e[i].Change.ID[0]++ },
		func(e []*record.Event, i int) { e[i].Change.Cause[0]++ },
		func(e []*record.Event, i int) { e[i].Time++ },
		func(e []*record.Event, i int) { e[i+1] = e[i] },
	} {
		f.expectEditsRejected(t, map[string]func([]*record.Event){"does not follow from its cause": func(e []*record.Event) { edit(e, findGrant(e)) }})
	}
}

func TestVerifyChecksTheWithdrawalDelay(t *testing.T) {
	first, second, now := client.GenerateKey().Public(), client.GenerateKey().Public(), time.UnixMilli(1e12)
	v := verifier{}
	document := &api.BusinessPolicy{Version: 1, Admins: []api.Key{first, second}, AdminQuorum: 2, WithdrawalDelaySeconds: 3600}
	must(0, v.policies.business.add(policy.NewBusiness(document), 1, 0))
	v.policies.wallets = map[string]*walletHistory{walletID: {}}
	must(0, v.policies.wallets[walletID].versions.add(policy.NewWallet(&api.WalletPolicy{Version: 1}), 1, 0))
	calls := []logformat.SignedCall{{Key: first, Timestamp: now.Add(-time.Hour).UnixMilli()}, {Key: second, Timestamp: now.UnixMilli()}}
	for elapsed, isValid := range map[time.Duration]bool{time.Hour - api.MaxClockSkew: true, time.Hour - api.MaxClockSkew - time.Millisecond: false} {
		for _, change := range []api.Change{
			{Withdrawal: &api.Withdrawal{Payee: payee}},
			{Wallet: walletID, WalletPolicy: &api.WalletPolicy{DailyFeeCapWei: new(uint64(1))}},
			{Wallet: walletID, WalletPolicy: &api.WalletPolicy{MaxFeeWei: new(uint64(policy.DefaultMaxFeeWei + 1))}},
		} {
			change.Time = now.Add(elapsed)
			if err := v.checkDelay(calls, &change); (err == nil) != isValid {
				t.Errorf("the error of %+v after %s is %v", change, elapsed, err)
			}
		}
	}
}

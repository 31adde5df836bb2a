package audit

import (
	"bytes"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func TestVerifyChecksWithdrawalsAndDerivedPolicies(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	rotation := api.AgentRotation{
		OldKey: must(f.admin.GetWallet(ctx, business, walletID)).Policy.Agents[0], NewKey: new(client.GenerateKey().Public()), Wallets: []string{walletID},
	}
	withdrawal := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	_ = f.admin.RotateAgent(ctx, business, rotation)
	must(0, f.secondAdmin.RotateAgent(ctx, business, rotation))
	_, _ = f.admin.CloseWallet(ctx, business, walletID)
	must(f.secondAdmin.CloseWallet(ctx, business, walletID))
	must(f.admin.WithKey(client.PrivateKey(f.cluster.PlatformKey)).FreezeBusiness(ctx, business))
	_ = f.admin.AuthorizeWithdrawal(ctx, business, walletID, "exit", withdrawal)
	wallet := must(f.secondAdmin.OpenWallet(ctx, business, walletID))
	must(wallet.Withdraw(ctx, "exit", withdrawal, builder))
	f.export(ctx)
	if summary := must(f.verify(f.lines)); summary.WithdrawalCount != 1 || summary.SignedAmount != 201*api.Dollar {
		t.Errorf("the summary is %+v, expected 1 withdrawal without an amount in dollars", summary)
	}

	const rotated, closed, granted, withdrawn = walletEdit + 3, walletEdit + 6, walletEdit + 9, walletEdit + 10
	f.expectEditsRejected(t, map[string]func([]*record.Event){
		"did not authorize":       func(e []*record.Event) { e[granted] = e[granted-1] },
		"or it was signed before": func(e []*record.Event) { e[withdrawn].Payment.Withdrawal.MaxFee++ },
		"had ended":               func(e []*record.Event) { e[granted].Change, e[closed+1].Change = e[closed+1].Change, e[granted].Change },
		"was not an admin":        func(e []*record.Event) { e[withdrawn].Payment.Agent[0]++ },
		"transaction_mismatch": func(e []*record.Event) {
			e[withdrawn].Payment.CompactTransaction = e[smallPayment].Payment.CompactTransaction
		},
		"1 authorized keys": func(e []*record.Event) { e[granted].Change.Calls = e[granted].Change.Calls[:1] },
		"0 authorized keys": func(e []*record.Event) { e[rotated-1] = e[rotated] },
		"implies":           func(e []*record.Event) { e[rotated] = e[closed] },
	})
}

func TestUnexecutableSOLWithdrawalOfAnEarlierReleaseIsValid(t *testing.T) {
	admin, address := client.GenerateKey().Public(), api.Address{Chain: api.ChainSolana, Bytes: client.GenerateKey().Public()}
	withdrawal := api.Withdrawal{Asset: api.AssetSOL, Payee: payee, Units: api.NewUnits(1e9)}
	transaction := must(solana.BuildTransfer(chain.NewWithdrawalTransfer(address, &withdrawal), solana.BuildOptions{ComputeUnitLimit: 0x010203}))
	transaction = bytes.Replace(transaction, []byte{2, 3, 2, 1, 0}, []byte{2, 100, 0, 0, 0}, 1) // The builder refuses a limit of 100.
	v := verifier{
		chains:   map[api.Chain]chain.Chain{api.ChainSolana: solana.New()},
		policies: policyHistory{wallets: map[string]*walletHistory{walletID: {grants: map[string]withdrawalGrant{"exit": {withdrawal: withdrawal, expiresAt: 1}}}}},
	}
	record := &record.Payment{Wallet: walletID, RequestID: "exit", Agent: admin, Withdrawal: &withdrawal}
	if err := v.checkWithdrawal(record, transaction, policy.NewBusiness(&api.BusinessPolicy{Admins: []api.Key{admin}}), address); err != nil {
		t.Error(err)
	}
}

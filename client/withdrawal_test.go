package client_test

import (
	"context"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

func TestCanceledWithdrawalIsNoUnknownOutcome(t *testing.T) {
	f := newFixture(t)
	freezingTransfer := client.SolanaTransfer{GetBlockhash: func(ctx context.Context) ([32]byte, error) {
		_, err := f.admin.FreezeWallet(ctx, "acme", "travel")
		return [32]byte{1}, err
	}}
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(1)}
	_, err := must(f.admin.OpenWallet(t.Context(), "acme", "travel")).Withdraw(t.Context(), "exit", withdrawal, freezingTransfer)
	expectProblem(t, err, api.ProblemForbidden)
}

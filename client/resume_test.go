package client_test

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestResumePaymentRejectsOtherRequestIDs(t *testing.T) {
	f, ctx := newFixture(t), t.Context()
	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(uint64(api.Dollar))}
	must(must(f.admin.OpenWallet(ctx, "acme", "travel")).Withdraw(ctx, "withdrawal", withdrawal, transfer))
	must(f.wallet.Pay(ctx, "other-amount", newIntent(2), transfer))
	must(f.wallet.ResumePayment(ctx, "other-amount", newIntent(2), transfer))
	for requestID, expected := range map[string]api.ProblemCode{
		"unused": api.ProblemNotFound, "other-amount": api.ProblemRequestIDConflict, "withdrawal": api.ProblemRequestIDConflict,
	} {
		_, err := f.wallet.ResumePayment(ctx, requestID, withdrawal.GetIntent(), transfer)
		expectProblem(t, err, expected)
	}
}

package e2e

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/devcluster"
	"github.com/cuvane/cuvane/internal/node/config"
)

func TestDryRunAppliesDenyRules(t *testing.T) {
	f := startFixture(t, devcluster.Options{EditConfig: func(node cluster.NodeID, settings *config.Node) {
		settings.Deny.AmountAbove = map[cluster.Operator]*string{1: new("10"), 3: new("20"), 5: new("20")}[node.Operator()]
	}})
	business := f.businesses[0]
	// A dry run omits an operator that answers late, so a loaded machine may need several.
	waitForResult := func(runCheck func() (*api.CheckResult, error), isAllowed bool, deniedBy ...int) {
		f.waitUntil("a dry run has the expected result", func() bool {
			result := must(runCheck())
			return result.Allowed == isAllowed && slices.Equal(result.DeniedBy, deniedBy) && (isAllowed || result.Reason.Code == api.ReasonSignerDisagreement)
		})
	}
	checkPayment := func(dollars api.Amount) func() (*api.CheckResult, error) {
		return func() (*api.CheckResult, error) {
			return f.agent.CheckPayment(t.Context(), business, walletID, api.CheckRequest{Intent: newIntent(dollars * api.Dollar)})
		}
	}
	waitForResult(checkPayment(10), true)
	waitForResult(checkPayment(11), true, 1)
	waitForResult(checkPayment(21), false, 1, 3, 5)
	_, err := f.wallets[0].Pay(t.Context(), "denied", newIntent(21*api.Dollar), builder)
	f.expectRefusal(err, api.ReasonSignerDisagreement)

	withdrawal := api.Withdrawal{Asset: api.AssetUSDC, Payee: payee, Units: api.NewUnits(uint64(21 * api.Dollar))}
	f.check(f.admin.AuthorizeWithdrawal(t.Context(), business, walletID, "withdrawal", withdrawal))
	transaction := must(builder.BuildTransaction(t.Context(), f.wallets[0].PayerAddress(), "withdrawal", withdrawal.GetIntent()))
	waitForResult(func() (*api.CheckResult, error) {
		return f.admin.CheckWithdrawal(t.Context(), business, walletID, "withdrawal", transaction)
	}, false, 1, 3, 5)

	// Operator 1 is now in every round.
	f.check(errors.Join(f.Kill(4), f.Kill(5)))
	waitForResult(checkPayment(11), false, 1)
	waitForResult(checkPayment(10), true)
}

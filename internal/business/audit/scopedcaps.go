package audit

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// addScopedSpending checks that a sealed payment counts in the caps that its policies require, and adds it to them.
func (w *walletHistory) addScopedSpending(sealed *record.Payment, business *policy.Business, wallet *policy.Wallet) error {
	scope, amount, limits := sealed.GetScope()&^policy.ScopeFees, sealed.Intent.Amount, wallet.UnlistedPayees
	var expected policy.Scope
	if sealed.GetPayeeWallet() == "" && wallet.IsUnlisted(business, sealed.Intent.Payee) {
		if expected = policy.ScopeUnlistedCap; limits.RequiredApprovals > 0 && scope.Has(policy.ScopeUnlistedApprovals) {
			expected = policy.ScopeUnlistedApprovals
		}
	}
	if wallet.HasAgentLimits(sealed.Agent) {
		expected |= policy.ScopeAgentCaps
		w.agents.AddPayment(sealed.Agent, amount, 0, wallet.Version, sealed.DecidedAt)
	}
	switch {
	//guard:reject I4 TestVerifyChecksScopedCaps
	case scope != expected:
		return errors.New("it does not count under the unlisted_payees and agent_limits of its policy")
	case !scope.Has(policy.ScopeUnlistedCap):
		return nil
	case amount > limits.PerPaymentLimit:
		return fmt.Errorf("amount %s exceeds unlisted_payees.per_payment_limit %s", amount, limits.PerPaymentLimit)
	}
	return w.spending.add(capPeriod{name: api.CapUnlistedDaily, period: policy.FormatDay(sealed.DecidedAt)}, amount, wallet.Version, &limits.DailyCap)
}

// checkAgentCaps follows the wallet's last payment. Its bound is that of spendingTable.add.
func (w *walletHistory) checkAgentCaps(walletID string) (err error) {
	checkCap := func(period policy.AgentPeriod, name api.CapName, limit *api.Amount, signed api.Amount) {
		//guard:reject I4 TestVerifyChecksScopedCaps
		if limit != nil && signed > *limit {
			err = cmp.Or(err, fmt.Errorf("wallet %q: the %s that agent %s had signed on %s exceed %s %s of version %d",
				walletID, signed, period.Agent, policy.FormatDay(period.DayStart), name, *limit, period.Version))
		}
	}
	getLimits := func(period policy.AgentPeriod) api.AgentLimits {
		return w.versions.find(period.Version, 0).AgentLimits[period.Agent]
	}
	w.agents.VisitPeriods(
		func(period policy.AgentPeriod, signed api.Amount) {
			checkCap(period, api.CapAgentDaily, getLimits(period).DailyCap, signed)
		},
		func(period policy.AgentPeriod, signed api.Amount) {
			checkCap(period, api.CapAgentTotal, getLimits(period).TotalCap, signed)
		},
	)
	return err
}

func (h *policyHistory) checkAgentCaps() error {
	for _, id := range slices.Sorted(maps.Keys(h.wallets)) {
		if err := h.wallets[id].checkAgentCaps(id); err != nil {
			return err
		}
	}
	return nil
}

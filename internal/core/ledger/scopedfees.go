package ledger

import (
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.ScopedFeeCaps.

// selectFeeScope returns the sums in which c, if it is reserved with scope, counts fee.
func (l *Ledger) selectFeeScope(c *candidate, scope policy.Scope, fee uint64) policy.Scope {
	if fee == 0 || !l.hasRule(rule.ScopedFeeCaps) {
		return 0
	}
	return policy.SelectCappedFeeScope(c.business.Policy, c.wallet.Policy, scope)
}

// checkScopedFee returns a refusal if a fee cap that feeScope selects has no room for fee.
func (l *Ledger) checkScopedFee(c *candidate, feeScope policy.Scope, fee uint64, now int64) *policy.Refusal {
	if feeScope == 0 {
		return nil
	}
	return l.store.NewFeeCheck(c.business, c.wallet, feeScope, c.agent, now).CheckFee(fee)
}

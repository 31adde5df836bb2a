package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.ScopedCaps: unlisted_payees and agent_limits. journal/scoped-caps.md has the design.

// checkScopedCaps returns the scope under which c may be reserved with fee, or a refusal.
func (l *Ledger) checkScopedCaps(c *candidate, fee uint64, now int64) (scope policy.Scope, _ *policy.Refusal) {
	w, amount := c.wallet, c.intent.Amount
	if w.Policy.HasAgentLimits(c.agent) {
		//guard:reject I4 TestAgentCapsCountSignedAndReservedAmounts
		if refusal := policy.CheckAgentBudget(l.store.ComputeAgentBudget(w, c.agent, now), amount); refusal != nil {
			return 0, refusal
		}
		scope = policy.ScopeAgentCaps
	}
	if c.payeeWallet != "" || !w.Policy.IsUnlisted(c.business.Policy, c.intent.Payee) {
		return scope, nil
	}
	limits, feeScope := w.Policy.UnlistedPayees, l.selectFeeScope(c, policy.ScopeUnlistedCap, fee)&policy.ScopeUnlistedFees
	switch refusal := cmp.Or(policy.CheckUnlistedLimits(limits, amount, l.store.ComputeUnlistedBudget(c.business, w, now).Remaining), l.checkScopedFee(c, feeScope, fee, now)); {
	// A payment that went to the approvers stays outside the cap, even if the cap has room again.
	case limits.RequiredApprovals > 0 && (refusal != nil || c.previousScope.Has(policy.ScopeUnlistedApprovals)):
		return scope | policy.ScopeUnlistedApprovals, nil
	//guard:reject I4 TestUnlistedCapCountsSignedAndReservedAmounts
	case refusal != nil:
		return 0, refusal
	}
	return scope | policy.ScopeUnlistedCap, nil
}

// chargeScopedCaps adds p's amount to the totals that its scope selects, and appends the resulting warnings.
func (l *Ledger) chargeScopedCaps(p *Payment, warnings []api.CapWarning) []api.CapWarning {
	r, w, amount, now := &p.Record, p.Wallet, p.Record.Intent.Amount, l.meta.Head.Time
	if r.GetScope().Has(policy.ScopeUnlistedCap) {
		total := w.GetUnlistedTotal()
		total.Add(amount, now)
		//guard:effect I4 TestUnlistedCapCountsSignedAndReservedAmounts
		w.SetUnlistedTotal(total)
		if limits := w.Policy.UnlistedPayees; limits != nil {
			warnings = policy.AppendCapWarning(warnings, api.CapUnlistedDaily, &limits.DailyCap, total.Get(now), amount)
		}
	}
	if r.GetScope().Has(policy.ScopeAgentCaps) {
		spending, limits := l.store.LoadAgentSpending(w, r.Agent), w.Policy.AgentLimits[r.Agent]
		if l.hasRule(rule.RotationOverlap) {
			spending.KeepUnstoredRotation()
		}
		spending.Charge(amount, r.GetScope().SelectFee(policy.ScopeAgentFees, policy.ConvertFee(p.Fee, w.ChainID)), now)
		//guard:effect I4 TestAgentCapsCountSignedAndReservedAmounts
		l.store.SaveAgentSpending(w, r.Agent, spending)
		warnings = policy.AppendCapWarning(warnings, api.CapAgentDaily, limits.DailyCap, spending.Day.Get(now), amount)
		warnings = policy.AppendCapWarning(warnings, api.CapAgentTotal, limits.TotalCap, spending.Total, amount)
	}
	return warnings
}

// refundScopedCaps removes amount and fee, which are a part of charge, from the totals that its scope selects and from the scoped fees.
func (l *Ledger) refundScopedCaps(w *state.Wallet, charge *record.Charge, amount, fee api.Amount) {
	w.UpdateScopedFees(charge.Scope, state.FeeUpdate{Fee: fee, Time: charge.Time, IsRefund: true})
	if charge.Scope.Has(policy.ScopeUnlistedCap) {
		total := w.GetUnlistedTotal()
		total.Refund(amount, charge.Time)
		w.SetUnlistedTotal(total)
	}
	if charge.Scope.Has(policy.ScopeAgentCaps) {
		l.refundAgentCharge(w, charge, amount, charge.Scope.SelectFee(policy.ScopeAgentFees, fee))
	}
}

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
	if !w.Policy.IsUnlisted(c.business.Policy, c.intent.Payee) {
		return scope, nil
	}
	limits := w.Policy.UnlistedPayees
	switch refusal := cmp.Or(policy.CheckUnlistedLimits(limits, amount, w.ComputeUnlistedBudget(now).Remaining), l.checkUnlistedFee(c, fee, now)); {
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
		spending.Charge(amount, l.convertScopedFee(w, p.Fee), now)
		//guard:effect I4 TestAgentCapsCountSignedAndReservedAmounts
		l.saveAgentSpending(w, r.Agent, spending)
		warnings = policy.AppendCapWarning(warnings, api.CapAgentDaily, limits.DailyCap, spending.Day.Get(now), amount)
		warnings = policy.AppendCapWarning(warnings, api.CapAgentTotal, limits.TotalCap, spending.Total, amount)
	}
	return warnings
}

// refundScopedCaps removes refund, which is a part of charge, from the totals that its scope selects and from the scoped fees.
func (l *Ledger) refundScopedCaps(b *state.Business, w *state.Wallet, charge *record.Charge, refund record.Cost) {
	amount, fee := api.Amount(refund.Amount), l.convertScopedFee(w, refund.Fee)
	updateScopedFees(b, w, charge.Scope, feeUpdate{fee: fee, time: charge.Time, isRefund: true})
	if charge.Scope.Has(policy.ScopeUnlistedCap) {
		total := w.GetUnlistedTotal()
		total.Refund(amount, charge.Time)
		w.SetUnlistedTotal(total)
	}
	if charge.Scope.Has(policy.ScopeAgentCaps) {
		for _, key := range l.listChargedKeys(w, charge.Agent) {
			spending := l.store.LoadAgentSpending(w, key)
			spending.Refund(amount, fee, charge.Time)
			l.saveAgentSpending(w, key, spending)
		}
	}
}

func (l *Ledger) saveAgentSpending(w *state.Wallet, agent api.Key, spending policy.AgentSpending) {
	if !l.hasRule(rule.RotationOverlap) {
		spending.Inherited = policy.InheritedSums{}
	}
	l.store.SaveAgentSpending(w, agent, spending)
}

// rotateAgentSpending must precede the change of w's policy.
func (l *Ledger) rotateAgentSpending(w *state.Wallet, oldKey, newKey api.Key) {
	load, empty := l.store.NewAgentLoader(w), policy.AgentSpending{}
	if !w.Policy.HasAgentLimits(oldKey) && !w.Policy.HasAgentLimits(newKey) && load(oldKey) == empty && load(newKey) == empty {
		return
	}
	previous, next := load.ComputeRotation(oldKey, newKey, l.meta.Head.Time)
	l.saveAgentSpending(w, oldKey, previous)
	//guard:effect I4 TestAgentLimitsAndTotalsFollowRotations
	l.saveAgentSpending(w, newKey, next)
}

// findLostScope returns the scope of r's charge. It does not depend on the presence of the limits, because the lost log
// may have added them.
func findLostScope(r *lostRequest) (scope policy.Scope) {
	if !r.wallet.Policy.ListsPayee(r.business.Policy, r.payee) {
		scope = policy.ScopeUnlistedCap
	}
	if r.agent != (api.Key{}) {
		scope |= policy.ScopeAgentCaps
	}
	return scope
}

// chargeReplacedKeys adds a lost payment to the totals of its agent and of that key's successors, because it may have
// preceded their rotations. It leaves the last key to chargePayment, and returns it.
func (l *Ledger) chargeReplacedKeys(w *state.Wallet, charge *record.Charge) (lastKey api.Key) {
	keys := l.listChargedKeys(w, charge.Agent)
	for index, successor := range keys[1:] {
		spending := l.store.LoadAgentSpending(w, keys[index])
		//guard:effect I4 TestLostPaymentCountsForItsKeyAndAllSuccessors
		spending.Charge(api.Amount(charge.Amount), l.convertScopedFee(w, charge.Fee), charge.Time)
		spending.Successor = successor
		l.saveAgentSpending(w, keys[index], spending)
	}
	return keys[len(keys)-1]
}

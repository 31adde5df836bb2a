package policy

import "github.com/cuvane/cuvane/api"

// Scope is the set of the rules of unlisted_payees, agent_limits and fee caps that a payment's last evaluation applied. The payment
// is reserved, released and charged under that set, whatever the policies have become.
type Scope uint8

// The members of a Scope. Their values are stored.
const (
	// ScopeUnlistedCap counts in the daily cap of unlisted_payees.
	ScopeUnlistedCap Scope = 1 << iota
	// ScopeUnlistedApprovals needs the required_approvals of unlisted_payees instead.
	ScopeUnlistedApprovals
	// ScopeAgentCaps counts in the totals of its agent.
	ScopeAgentCaps
	// Each of these counts the payment's fee in one sum of scopedfees.go.
	ScopeUnlistedFees
	ScopeAgentFees
	ScopeMonthFees
	ScopeSharedFees

	// ScopeFees has all members for fees.
	ScopeFees = ScopeUnlistedFees | ScopeAgentFees | ScopeMonthFees | ScopeSharedFees
	// ScopeUnlisted has both members for an unlisted payee.
	ScopeUnlisted = ScopeUnlistedCap | ScopeUnlistedApprovals
)

// Has reports whether s has any of members.
func (s Scope) Has(members Scope) bool { return s&members != 0 }

// SetsScopedCaps reports whether document has the key unlisted_payees or agent_limits.
func SetsScopedCaps(document *api.WalletPolicy) bool {
	return document.UnlistedPayees != nil || document.AgentLimits != nil
}

// IsUnlisted reports whether only unlisted_payees allows payee.
func (w *Wallet) IsUnlisted(business *Business, payee api.Address) bool {
	return w.UnlistedPayees != nil && !w.ListsPayee(business, payee)
}

// HasAgentLimits reports whether agent_limits has key.
func (w *Wallet) HasAgentLimits(key api.Key) bool {
	_, found := w.AgentLimits[key]
	return found
}

// ComputeUnlistedBudget takes the amounts with ScopeUnlistedCap that were sealed today and that are reserved.
func ComputeUnlistedBudget(limits *api.UnlistedPayees, sealed, reserved api.Amount) api.UnlistedBudget {
	return api.UnlistedBudget{DailyCap: limits.DailyCap, Signed: sealed, Reserved: reserved, Remaining: computeRemainder(limits.DailyCap, sealed, reserved)}
}

// CheckUnlistedLimits returns a refusal if amount exceeds the limit for one payment, or what remains of the daily cap.
func CheckUnlistedLimits(limits *api.UnlistedPayees, amount, remaining api.Amount) *Refusal {
	switch limit := limits.PerPaymentLimit; {
	case amount > limit:
		return &Refusal{Code: api.ReasonUnlistedLimitExceeded, Limit: uint64(limit), Remaining: uint64(limit)}
	case amount > remaining:
		return &Refusal{Code: api.ReasonUnlistedCapExceeded, Limit: uint64(limits.DailyCap), Remaining: uint64(remaining)}
	}
	return nil
}

// AddScoped adds a reserved amount to the sums that scope selects.
func (r *Reservations) AddScoped(scope Scope, agent api.Key, amount api.Amount) {
	if scope.Has(ScopeUnlistedCap) {
		r.Unlisted += amount
	}
	if scope.Has(ScopeAgentCaps) {
		if r.Agents == nil {
			r.Agents = make(map[api.Key]api.Amount)
		}
		r.Agents[agent] += amount
	}
}

// RemoveScoped undoes AddScoped.
func (r *Reservations) RemoveScoped(scope Scope, agent api.Key, amount api.Amount) {
	if r.AddScoped(scope, agent, -amount); r.Agents[agent] == 0 {
		delete(r.Agents, agent)
	}
}

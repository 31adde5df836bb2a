package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// GetUnlistedTotal returns the sum of w's sealed payments with policy.ScopeUnlistedCap.
func (w *Wallet) GetUnlistedTotal() (total policy.DayTotal[api.Amount]) {
	if d := codec.NewDecoder(w.CounterFields.Get(record.TagUnlistedTotal)); d.Len() > 0 {
		total.Read(&d)
	}
	return total
}

// SetUnlistedTotal requires that the caller marks w as dirty.
func (w *Wallet) SetUnlistedTotal(total policy.DayTotal[api.Amount]) {
	w.CounterFields = w.CounterFields.With(record.TagUnlistedTotal, total.Append(nil))
}

// ComputeUnlistedBudget requires a policy with unlisted_payees.
func (s *Store) ComputeUnlistedBudget(b *Business, w *Wallet, now int64) api.UnlistedBudget {
	total := w.GetUnlistedTotal()
	//guard:effect I4 ledger.TestLostPaymentCountsAsUnlistedInEitherOrder
	total.Add(api.Amount(s.sumDelistedCharges(b, w, now).Amount), now)
	return policy.ComputeUnlistedBudget(w.Policy.UnlistedPayees, total.Get(now), w.Reservations.Unlisted)
}

func (s *Store) makeAgentKey(w *Wallet, agent api.Key) []byte {
	return append(s.MakeWalletKey(prefixAgentSpending, w.WalletKey), agent[:]...)
}

// LoadAgentSpending returns the zero value for a key that has none.
func (s *Store) LoadAgentSpending(w *Wallet, agent api.Key) (spending policy.AgentSpending) {
	s.Decode(s.makeAgentKey(w, agent), spending.Read)
	return spending
}

// NewAgentLoader binds LoadAgentSpending to w.
func (s *Store) NewAgentLoader(w *Wallet) policy.AgentLoader {
	return func(agent api.Key) policy.AgentSpending { return s.LoadAgentSpending(w, agent) }
}

// SaveAgentSpending buffers a write.
func (s *Store) SaveAgentSpending(w *Wallet, agent api.Key, spending policy.AgentSpending) {
	s.SetShared(s.makeAgentKey(w, agent), spending.Append(nil))
}

// PreloadAgentSpending prepares Store.LoadAgentSpending.
func (l *Loader) PreloadAgentSpending(w *Wallet, agent api.Key) {
	l.preloadValue(new(Store).makeAgentKey(w, agent))
}

// ComputeAgentBudget requires an agent with limits.
func (s *Store) ComputeAgentBudget(w *Wallet, agent api.Key, now int64) api.AgentBudget {
	spending := s.LoadAgentSpending(w, agent)
	return spending.ComputeBudget(w.Policy.AgentLimits[agent], w.Reservations.Agents[agent], now)
}

// DescribeWalletTo is DescribeWallet with the budgets of the agents. An agent with limits gets only its own, which also
// bounds what the wallet and its fees have left.
func (s *Store) DescribeWalletTo(caller api.Key, b *Business, w *Wallet, now int64) api.Wallet {
	description := s.DescribeWallet(b, w, now)
	describeAgent := func(agent api.Key) (api.AgentBudget, policy.FeeCheck) {
		budget, fees := s.ComputeAgentBudget(w, agent, now), s.NewFeeCheck(b, w, policy.ScopeAgentFees, agent, now)
		budget.FeesRemaining = fees.ComputeLargestFee()
		return budget, fees
	}
	switch budget := &description.Budget; {
	case IsLimitedAgent(caller, FullReadRoles, b, w):
		own, fees := describeAgent(caller)
		fees.LimitBudget(budget.Fees)
		if budget.Agents = map[api.Key]api.AgentBudget{caller: own}; own.Remaining <= *budget.Remaining {
			budget.Remaining, budget.LimitedBy = &own.Remaining, own.LimitedBy
		}
	case len(w.Policy.AgentLimits) > 0:
		budget.Agents = make(map[api.Key]api.AgentBudget, len(w.Policy.AgentLimits))
		for agent := range w.Policy.AgentLimits {
			budget.Agents[agent], _ = describeAgent(agent)
		}
	}
	return description
}

// IsLimitedAgent reports whether caller has agent_limits in w, and none of the allowed roles in b.
func IsLimitedAgent(caller api.Key, allowed RoleSet, b *Business, w *Wallet) bool {
	return w.Policy.HasAgentLimits(caller) && !b.HasRole(caller, allowed)
}

// IsHiddenFrom reports whether IsLimitedAgent holds and p is another key's, which no rotation has replaced with caller.
func (s *Store) IsHiddenFrom(p *Payment, caller api.Key, allowed RoleSet) bool {
	return IsLimitedAgent(caller, allowed, p.Business, p.Wallet) && !p.Record.MayBelongTo(caller) &&
		s.NewAgentLoader(p.Wallet).FindCurrentKey(p.Wallet.Policy, p.Record.Agent) != caller
}

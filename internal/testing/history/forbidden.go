package history

import "github.com/cuvane/cuvane/api"

func (c *checker) mayHaveLackedRole(r *record, start, end Time) bool {
	return c.wallets[r.wallet].policies.containsFunc(start, end, func(policy *api.WalletPolicy) bool {
		return !isAgent(policy, c.agents.get(r.agent), end.Add(c.options.ClockError))
	})
}

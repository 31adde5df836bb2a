package history

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

// Beyond maxSingleRejections, the rejection of a key without a role also covers that key's other requests to the wallet
// with timestamps in the same rejectionInterval, even once the key has its role again (docs/policy.md).
const (
	maxSingleRejections = 100
	rejectionInterval   = 5 * time.Second
)

type walletAgent struct {
	wallet WalletID
	agent  uint32
}

func (c *checker) mayHaveLackedRole(r *record, start, end Time) bool {
	return c.wallets[r.wallet].policies.containsFunc(start, end, func(policy *api.WalletPolicy) bool {
		return !isAgent(policy, c.agents.get(r.agent), end.Add(c.options.ClockError))
	})
}

// listUnauthorizedRequests returns, in order, when each agent signed the payments that got a 403 for its missing role.
func (c *checker) listUnauthorizedRequests() map[walletAgent][]Time {
	sentTimes, isListed := map[walletAgent][]Time{}, map[PaymentID]bool{}
	for _, p := range c.problems {
		if r := c.payments.get(p.payment); p.Code == api.ProblemForbidden && !isListed[r.id] && c.mayHaveLackedRole(r, r.sent, p.call.End) {
			key := walletAgent{r.wallet, r.agent}
			sentTimes[key], isListed[r.id] = append(sentTimes[key], r.sent), true
		}
	}
	for _, times := range sentTimes {
		slices.Sort(times)
	}
	return sentTimes
}

// isForbiddenJustified takes the result of listUnauthorizedRequests. The log remembers the rejection of an earlier copy.
func (c *checker) isForbiddenJustified(r *record, p *problem, unauthorized map[walletAgent][]Time) bool {
	sentTimes := unauthorized[walletAgent{r.wallet, r.agent}]
	index, _ := slices.BinarySearch(sentTimes, r.sent.Add(-rejectionInterval))
	sharesInterval := index < len(sentTimes) && sentTimes[index] < p.call.Start.Add(rejectionInterval)
	return c.mayHaveLackedRole(r, r.sent, p.call.End) || len(sentTimes) > maxSingleRejections && sharesInterval
}

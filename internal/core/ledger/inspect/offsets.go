package inspect

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// requestOffsets holds the offsets of a request ID's latest lines. None of them counts from before firstTime.
type requestOffsets struct {
	costs     map[record.Counter]record.Cost
	firstTime int64
}

func hasOffsets(list *api.Reconciliation) bool {
	return list.UnreconciledHash != nil || list.WalletEditCount != 0 || len(list.Payments) > 0 && list.Payments[0].Offsets != nil
}

// countOffsets takes a list of rule.Offsets, which charges nothing else.
func (c *businessCheck) countOffsets(list *api.Reconciliation, logTime int64) {
	c.endQueuedCharges(false)
	clear(c.doubtful)
	for lines := range api.GroupByRequest(list.Payments) {
		name := requestName{lines[0].Wallet, lines[0].RequestID}
		if c.offsets[name] == nil {
			c.offsets[name] = &requestOffsets{firstTime: logTime}
		}
		costs := make(map[record.Counter]record.Cost)
		for _, line := range lines {
			for _, offset := range line.Offsets {
				counter := record.NewCounter(&line, &offset)
				costs[counter] = costs[counter].Add(record.GetOffsetCost(&offset))
			}
		}
		c.offsets[name].costs = costs
	}
}

// addOffsets follows the last event. It leaves out the request IDs that this log may have sealed, whose offsets can be that seal's charge.
func (c *businessCheck) addOffsets() {
	for name := range c.neverSealed {
		offsets := c.offsets[name]
		if offsets == nil {
			continue
		}
		for counter, cost := range offsets.costs {
			switch intent := (api.Intent{Payee: counter.Payee, Amount: api.Amount(cost.Amount)}); {
			case counter.Kind == api.CounterWallet:
				c.addCharge(name.wallet, &intent, cost.Fee, offsets.firstTime)
			case counter.Kind.IsAgent():
				c.countScopedLostCharge(&lostCharge{walletID: name.wallet, agent: counter.Agent, intent: intent})
			case counter.Kind.IsShared():
				visitCounterKeys(counter.Group, func(key counterKey) {
					if key.group == counter.Group && key.shared.Period.Format(offsets.firstTime) == key.shared.Period.Format(c.meta.Head.Time) {
						c.counters[key] = c.counters[key].Add(record.Cost{Amount: cost.Amount})
					}
				})
			case policy.GetNextMidnight(offsets.firstTime) > c.meta.Head.Time:
				totals := c.getScopedTotals(name.wallet)
				totals.unlisted = api.Amount(cost.Add(record.Cost{Amount: uint64(totals.unlisted)}).Amount)
			}
		}
	}
}

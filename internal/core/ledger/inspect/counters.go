package inspect

import (
	"cmp"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A counterKey names the total of one of policy.SharedCaps. group is empty for policy.OwnerBusiness.
type counterKey struct {
	shared *policy.SharedCap
	group  string
}

func (c *businessCheck) setGroup(walletID, group string) {
	if c.memberships[walletID] != group {
		c.memberships[walletID] = group
	}
}

// visitCounterKeys visits the totals that a payment in group, which may be empty, counts in.
func visitCounterKeys(group string, visit func(counterKey)) {
	for i := range policy.SharedCaps {
		if shared := &policy.SharedCaps[i]; shared.Owner == policy.OwnerBusiness {
			visit(counterKey{shared, ""})
		} else if group != "" {
			visit(counterKey{shared, group})
		}
	}
}

// getMonthCountStart returns the log time up to which a business's month lacks the fees, and the charges of missing wallets.
func (c *businessCheck) getMonthCountStart() int64 {
	return int64(c.meta.Fields.GetUint(record.TagMonthCountStart))
}

// chargeCounters adds cost, whose fee is that of policy.Counter.
func (c *businessCheck) chargeCounters(group string, cost record.Cost, hasWallet bool, logTime int64) {
	if !policy.IsSameMonth(logTime, c.meta.Head.Time) {
		return
	}
	visitCounterKeys(group, func(key counterKey) {
		switch isToday := policy.GetNextMidnight(logTime) > c.meta.Head.Time; {
		case isToday || key.shared.Period == policy.PeriodMonth && logTime > c.getMonthCountStart():
			c.counters[key] = c.counters[key].Add(cost)
		case key.shared.Period == policy.PeriodMonth && hasWallet:
			c.counters[key] = c.counters[key].Add(record.Cost{Amount: cost.Amount})
		}
	})
}

// checkCounters must follow the business's last payment.
func (c *businessCheck) checkCounters() (err error) {
	now, walletCounts := c.meta.Head.Time, map[string]uint64{"": 0}
	for name := range c.business.Policy.Groups {
		walletCounts[name] = 0
	}
	for key := range c.counters {
		walletCounts[key.group] = 0
	}
	for _, group := range c.memberships {
		walletCounts[group]++
	}
	for group, walletCount := range walletCounts {
		visitCounterKeys(group, func(key counterKey) {
			if key.shared.Period == policy.PeriodMonth && !c.meta.Version.Has(rule.SharedCaps) {
				return
			}
			counter, expected := c.store.LoadCounters(c.business, group)[key.shared.Owner], c.counters[key]
			name := fmt.Sprintf("total for %s %.160q", key.shared.Name, cmp.Or(key.group, c.business.ID))
			hasUnknownFees := key.shared.Period == policy.PeriodMonth && policy.IsSameMonth(c.getMonthCountStart(), now)
			//guard:effect I4 ledger.TestRecoveryRefusesForgedSharedTotals
			err = cmp.Or(err, compareTotal(name, counter.Signed.Get(key.shared.Period, now), api.Amount(expected.Amount), c.isLowerBound),
				compareTotal("fees' "+name, counter.Fees.Get(key.shared.Period, now), api.Amount(expected.Fee), c.isLowerBound || hasUnknownFees))
		})
		//guard:reject I4 ledger.TestRecoveryRefusesForgedSharedTotals only=WalletCount
		if group != "" && c.store.LoadGroup(c.business, group).WalletCount != walletCount {
			err = cmp.Or(err, fmt.Errorf("the wallet count of group %.160q is not %d", group, walletCount))
		}
	}
	return err
}

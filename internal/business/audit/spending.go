package audit

import (
	"cmp"
	"fmt"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A capPeriod names a cap's total in one day or month. group is empty unless the cap is a group's.
type capPeriod struct {
	name          api.CapName
	group, period string
}

// A spendingTable has, for each total, one element for each version of a policy with sealed payments, in ascending order.
// Its zero value is empty.
type spendingTable map[capPeriod][]versionSpending

type versionSpending struct {
	version uint64
	// total includes the period's payments under earlier versions.
	total api.Amount
	limit *api.Amount
}

// add compares each version's total with its limit, which may be nil. That bound holds whatever the order of the events,
// because the last payment that was evaluated under a version counted all others of that and earlier versions.
func (t *spendingTable) add(key capPeriod, amount api.Amount, version uint64, limit *api.Amount) error {
	if *t == nil {
		*t = make(spendingTable)
	}
	totals := (*t)[key]
	index, found := slices.BinarySearchFunc(totals, version, func(s versionSpending, version uint64) int { return cmp.Compare(s.version, version) })
	if !found {
		added := versionSpending{version: version, limit: limit}
		if index > 0 {
			added.total = totals[index-1].total
		}
		totals = slices.Insert(totals, index, added)
		(*t)[key] = totals
	}
	for i := index; i < len(totals); i++ {
		s := &totals[i]
		//guard:reject I4 TestDailyCapCheckIsExactInAnyOrderOfEvents only=amount
		if s.limit != nil && amount > *s.limit-min(s.total, *s.limit) {
			return fmt.Errorf("amount %s and the other %s signed on %s exceed %s %s of version %d", amount, s.total, key.period, key.name, *s.limit, s.version)
		}
		s.total += min(amount, math.MaxUint64-s.total)
	}
	return nil
}

// addSharedSpending checks that a sealed payment counts in the group of its policy, and adds it to each of policy.SharedCaps.
func (h *policyHistory) addSharedSpending(sealed *record.Payment, business *policy.Business, wallet *policy.Wallet) (err error) {
	//guard:reject I4 TestVerifyChecksSharedCaps
	if group := sealed.GetGroup(); group != wallet.Group {
		return fmt.Errorf("it counts in group %.160q, but its policy has group %q", group, wallet.Group)
	}
	if sealed.GetSharedAmount() == 0 {
		return nil
	}
	for i, limit := range business.GetSharedLimits(wallet.Group) {
		shared := &policy.SharedCaps[i]
		key := capPeriod{name: shared.Name, period: shared.Period.Format(sealed.DecidedAt)}
		if shared.Owner == policy.OwnerGroup {
			if key.group = wallet.Group; key.group == "" {
				continue
			}
		}
		//guard:effect I4 TestVerifyChecksSharedCaps
		err = cmp.Or(err, h.sharedSpending.add(key, sealed.Intent.Amount, business.Version, limit))
	}
	return err
}

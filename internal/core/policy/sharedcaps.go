package policy

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
)

// A SharedCap describes a cap on the payments of several wallets: one Period of one Owner's Counter.
type SharedCap struct {
	Name   api.CapName
	Code   api.ReasonCode
	Owner  Owner
	Period Period
}

// SharedCaps has all of them, in the order of their evaluation.
var SharedCaps = [...]SharedCap{
	{api.CapBusinessDaily, api.ReasonBusinessCapExceeded, OwnerBusiness, PeriodDay},
	{api.CapBusinessMonthly, api.ReasonBusinessMonthlyCapExceeded, OwnerBusiness, PeriodMonth},
	{api.CapGroupDaily, api.ReasonGroupCapExceeded, OwnerGroup, PeriodDay},
	{api.CapGroupMonthly, api.ReasonGroupCapExceeded, OwnerGroup, PeriodMonth},
}

// SharedLimits holds the limit of each of SharedCaps, or nil.
type SharedLimits [len(SharedCaps)]*api.Amount

// GetSharedLimits returns the limits of a wallet in group, which may be empty.
func (b *Business) GetSharedLimits(group string) SharedLimits {
	var limits api.GroupLimits
	if group != "" {
		limits = b.Groups[group]
	}
	return SharedLimits{b.DailyCap, b.MonthlyCap, limits.DailyCap, limits.MonthlyCap}
}

// visitSharedCaps visits the caps that have both a limit and a counter.
func visitSharedCaps(business *Business, group string, counters Counters, visit func(*SharedCap, *api.Amount, *Counter)) {
	for i, limit := range business.GetSharedLimits(group) {
		if shared := &SharedCaps[i]; limit != nil && counters[shared.Owner] != nil {
			visit(shared, limit, counters[shared.Owner])
		}
	}
}

// FindTightestSharedCap is FindTightestCap for the caps of counters alone. Both results are zero if there is none.
func FindTightestSharedCap(business *Business, group string, counters Counters, now int64) (name api.CapName, remaining *api.Amount) {
	visitSharedCaps(business, group, counters, func(shared *SharedCap, limit *api.Amount, counter *Counter) {
		if remainder := computeRemainder(*limit, counter.Signed.Get(shared.Period, now), counter.Reserved); remaining == nil || remainder < *remaining {
			name, remaining = shared.Name, &remainder
		}
	})
	return name, remaining
}

// AddSharedCaps is AddCap for each cap of counters.
func (c *FeeCheck) AddSharedCaps(business *Business, group string, counters Counters, now int64) {
	visitSharedCaps(business, group, counters, func(shared *SharedCap, limit *api.Amount, counter *Counter) {
		c.AddCap(shared.Name, limit, counter.Fees.Get(shared.Period, now), counter.ReservedFees)
	})
}

// encodeGroups returns the value of tagGroups, which is empty if groups is.
func encodeGroups(groups map[string]api.GroupLimits) (data []byte) {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		data = appendOptional(appendOptional(codec.AppendBytes(data, name), groups[name].DailyCap), groups[name].MonthlyCap)
	}
	return data
}

func readGroups(d *codec.Decoder) map[string]api.GroupLimits {
	groups := make(map[string]api.GroupLimits)
	for d.Len() > 0 {
		name := d.ReadString()
		groups[name] = api.GroupLimits{DailyCap: readOptional[api.Amount](d), MonthlyCap: readOptional[api.Amount](d)}
	}
	return groups
}

func validateGroups(groups map[string]api.GroupLimits) error {
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		if err := api.CheckID("groups name", name); err != nil {
			return err
		}
	}
	return checkLength("groups", len(groups), api.MaxGroups)
}

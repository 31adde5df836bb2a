package history

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// sharedReasons are those of the limits in a business's policy.
var sharedReasons = []api.ReasonCode{api.ReasonBusinessCapExceeded, api.ReasonBusinessMonthlyCapExceeded, api.ReasonGroupCapExceeded}

// checkSharedCaps checks the caps of b and of its groups.
func (c *checker) checkSharedCaps(b *business, payments []*record) {
	c.checkLimit(newLimit(api.ReasonBusinessCapExceeded, b.policies, func(p *api.BusinessPolicy) *api.Amount { return p.DailyCap }), payments)
	monthly := newLimit(api.ReasonBusinessMonthlyCapExceeded, b.policies, func(p *api.BusinessPolicy) *api.Amount { return p.MonthlyCap })
	monthly.getExpiry = getNextMonth
	c.checkLimit(monthly, payments)

	groups := map[string]bool{"": true} // A wallet without a group must get no refusal of one.
	for _, id := range b.wallets {
		for _, version := range c.wallets[id].policies {
			groups[version.policy.Group] = true
		}
	}
	for _, group := range slices.Sorted(maps.Keys(groups)) {
		c.checkGroupCaps(b, group, payments)
	}
}

// checkGroupCaps gives each check the payments that certainly or that possibly counted, as checkScopedLimit does.
func (c *checker) checkGroupCaps(b *business, group string, payments []*record) {
	daily := newLimit(api.ReasonGroupCapExceeded, b.policies, func(p *api.BusinessPolicy) *api.Amount { return p.Groups[group].DailyCap })
	monthly := newLimit(api.ReasonGroupCapExceeded, b.policies, func(p *api.BusinessPolicy) *api.Amount { return p.Groups[group].MonthlyCap })
	if monthly.getExpiry = getNextMonth; !c.canBind(daily, payments) && !c.canBind(monthly, payments) {
		return
	}
	// Both caps have one code, so a refusal is wrong only if each had room.
	hadDailyRoom := make(map[*record]bool)
	daily.hasOtherCause = func(r *record) bool {
		hadDailyRoom[r] = true
		return true
	}
	monthly.hasOtherCause = func(r *record) bool { return !hadDailyRoom[r] || c.getRules(r).wallet.Group != group }

	sealed := selectRecords(payments, func(r *record) bool { return r.isCharged() && c.getRules(r).wallet.Group == group })
	certain := selectRecords(payments, func(r *record) bool {
		return !c.mayHaveRules(r, func(rules rules) bool { return rules.wallet.Group != group })
	})
	possible := selectRecords(payments, func(r *record) bool {
		return c.mayHaveRules(r, func(rules rules) bool { return rules.wallet.Group == group })
	})
	for _, l := range []*limit{daily, monthly} {
		c.checkSeals(l, sealed)
		c.checkReservations(l, certain)
		c.checkRefusals(l, possible)
	}
}

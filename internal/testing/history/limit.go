package history

import (
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	day = 24 * time.Hour
	// exactPayeeCount is the number of payees a day whose totals are exact even while a wallet has no
	// payee cap. Beyond it, a cap that is added later may count too much.
	exactPayeeCount = 32
)

// limit is a bound on the sum of some payments: a business's, a wallet's, or a part of a wallet's.
type limit struct {
	reason api.ReasonCode
	// caps holds the bound under policy version v at index v-1; nil means none.
	caps         []*api.Amount
	findVersions func(start, end Time) (first, last uint32)
	// getExpiry returns the log time from which a payment sealed at a log time no longer has to count.
	getExpiry func(sealed Time) Time
	// expirySlack is how much longer the cluster may count it, because it sums a window in buckets.
	expirySlack time.Duration
	// mayOvercount disables the check that refusals were necessary.
	mayOvercount bool
	// hasOtherCause, unless it is nil, takes each refusal that this limit did not need, and reports whether another may have.
	hasOtherCause func(*record) bool
}

func (l *limit) getVersion(r *record) uint32 {
	if slices.Contains(sharedReasons, l.reason) {
		return r.businessVersion
	}
	return r.walletVersion
}

// getWeight returns what a payment adds to the sum. A rate counts each payment as one unit.
func (l *limit) getWeight(r *record) api.Amount {
	if l.reason == api.ReasonRateLimitExceeded {
		return 1
	}
	return r.amount
}

func (l *limit) formatSum(sum api.Amount) any {
	if l.reason == api.ReasonRateLimitExceeded {
		return uint64(sum)
	}
	return sum
}

func (l *limit) isAlwaysSet() bool { return !slices.Contains(l.caps, nil) }

func isLimitReason(reason api.ReasonCode) bool {
	switch reason {
	case api.ReasonDailyCapExceeded, api.ReasonPayeeCapExceeded,
		api.ReasonMonthlyCapExceeded, api.ReasonRollingCapExceeded, api.ReasonRateLimitExceeded,
		api.ReasonUnlistedCapExceeded, api.ReasonAgentDailyCapExceeded, api.ReasonAgentTotalCapExceeded:
		return true
	}
	return slices.Contains(sharedReasons, reason)
}

func getNextDay(t Time) Time { return (t/Time(day) + 1) * Time(day) }

func getNextMonth(t Time) Time {
	year, month, _ := t.toUTC().Date()
	return convertTime(time.Date(year, month+1, 1, 0, 0, 0, 0, time.UTC))
}

func newLimit[Policy any](reason api.ReasonCode, log policyLog[Policy], getCap func(*Policy) *api.Amount) *limit {
	l := &limit{reason: reason, caps: make([]*api.Amount, len(log)), findVersions: log.findVersions, getExpiry: getNextDay}
	for i, version := range log {
		l.caps[i] = getCap(version.policy)
	}
	return l
}

// setWindow makes l a sliding window. Buckets are narrow while the policy has the rule, and wide before.
func (l *limit) setWindow(length, narrowBucket, wideBucket time.Duration) {
	l.getExpiry = func(sealed Time) Time { return sealed.Add(length) }
	l.expirySlack = wideBucket
	if l.isAlwaysSet() {
		l.expirySlack = narrowBucket
	}
}

func (c *checker) checkWalletLimits(w *wallet, payments []*record) {
	if len(payments) == 0 {
		return
	}
	daily := newLimit(api.ReasonDailyCapExceeded, w.policies, func(p *api.WalletPolicy) *api.Amount { return &p.DailyCap })
	c.checkLimit(daily, payments)

	monthly := newLimit(api.ReasonMonthlyCapExceeded, w.policies, func(p *api.WalletPolicy) *api.Amount { return p.MonthlyCap })
	monthly.getExpiry = getNextMonth
	c.checkLimit(monthly, payments)

	rolling := newLimit(api.ReasonRollingCapExceeded, w.policies, func(p *api.WalletPolicy) *api.Amount { return p.Rolling24HourCap })
	rolling.setWindow(day, 5*time.Minute, time.Hour)
	c.checkLimit(rolling, payments)

	rate := newLimit(api.ReasonRateLimitExceeded, w.policies, func(p *api.WalletPolicy) *api.Amount {
		if p.PaymentsPerMinute == nil {
			return nil
		}
		return new(api.Amount(*p.PaymentsPerMinute))
	})
	rate.setWindow(time.Minute, 250*time.Millisecond, 15*time.Second)
	c.checkLimit(rate, payments)
	c.checkScopedCaps(w, payments)

	perPayee := newLimit(api.ReasonPayeeCapExceeded, w.policies, func(p *api.WalletPolicy) *api.Amount { return p.PayeeDailyCap })
	if !c.canBind(perPayee, payments) {
		return
	}
	byPayee := groupBy(payments, func(r *record) uint32 { return r.payee })
	perPayee.mayOvercount = len(byPayee) > exactPayeeCount && !perPayee.isAlwaysSet()
	for _, payee := range slices.Sorted(maps.Keys(byPayee)) {
		c.checkLimit(perPayee, byPayee[payee])
	}
}

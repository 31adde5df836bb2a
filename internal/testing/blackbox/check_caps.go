package main

// This file checks P2: caps, rate limits and budgets.

import (
	"cmp"
	"slices"
	"strings"
	"time"
)

// clockTolerance is how far the cluster's time may be from the recorder's.
const clockTolerance = time.Second

// A capRule describes one cap. Payments share a total if they are in one period and one scope.
type capRule struct {
	getCap         func(*policy) amount
	periodLength   int // The length of the prefix of a date that names the period. A run is shorter than the rolling 24 hours.
	perBusiness    bool
	perGroup       bool // It needs perBusiness.
	perPayee       bool
	isOnlyUnlisted bool
}

// capRules has the caps by their refusal code, which a space and a period follow if two caps have it.
var capRules = map[string]capRule{
	"daily_cap_exceeded":    {getCap: func(p *policy) amount { return p.DailyCap }, periodLength: len(time.DateOnly)},
	"business_cap_exceeded": {getCap: func(p *policy) amount { return p.DailyCap }, periodLength: len(time.DateOnly), perBusiness: true},
	"payee_cap_exceeded":    {getCap: func(p *policy) amount { return p.PayeeDailyCap }, periodLength: len(time.DateOnly), perPayee: true},
	"monthly_cap_exceeded":  {getCap: func(p *policy) amount { return p.MonthlyCap }, periodLength: len("2006-01")},
	"rolling_cap_exceeded":  {getCap: func(p *policy) amount { return p.RollingCap }},

	"business_monthly_cap_exceeded": {getCap: func(p *policy) amount { return p.MonthlyCap }, periodLength: len("2006-01"), perBusiness: true},
	"group_cap_exceeded day":        {getCap: func(p *policy) amount { return p.DailyCap }, periodLength: len(time.DateOnly), perBusiness: true, perGroup: true},
	"group_cap_exceeded month":      {getCap: func(p *policy) amount { return p.MonthlyCap }, periodLength: len("2006-01"), perBusiness: true, perGroup: true},

	"unlisted_cap_exceeded":    {getCap: func(p *policy) amount { return p.UnlistedPayees.DailyCap }, periodLength: len(time.DateOnly), isOnlyUnlisted: true},
	"agent_daily_cap_exceeded": {getCap: func(p *policy) amount { return p.getAgentLimits().DailyCap }, periodLength: len(time.DateOnly)},
	"agent_total_cap_exceeded": {getCap: func(p *policy) amount { return p.getAgentLimits().TotalCap }},
}

func getRefusalCode(ruleName string) string {
	code, _, _ := strings.Cut(ruleName, " ")
	return code
}

// getPolicy presents a group's caps as a policy with the version of its business.
func (r capRule) getPolicy(p *paymentHistory) *policy {
	if r.perGroup {
		limits := p.businessPolicy.Groups[p.walletPolicy.Group]
		return &policy{Version: p.businessPolicy.Version, DailyCap: limits.DailyCap, MonthlyCap: limits.MonthlyCap}
	}
	if r.perBusiness {
		return p.businessPolicy
	}
	return p.walletPolicy
}

func (r capRule) countsPayment(p *paymentHistory) bool { return !r.isOnlyUnlisted || p.isUnlisted() }

func (r capRule) getPeriod(day string) string { return day[:min(len(day), r.periodLength)] }

type capScope struct {
	wallet       *walletHistory
	group, payee string
}

func (r capRule) getScope(p *paymentHistory) (scope capScope) {
	if !r.perBusiness {
		scope.wallet = p.wallet
	}
	if r.perGroup {
		scope.group = p.walletPolicy.Group
	}
	if r.perPayee {
		scope.payee = p.Intent.Payee
	}
	return scope
}

// listDays returns the first and the last UTC date that the cluster can have had from start to end.
func (h *history) listDays(start, end time.Duration) []string {
	formatDay := func(at time.Duration) string { return h.Start.Add(at).UTC().Format(time.DateOnly) }
	return slices.Compact([]string{formatDay(start - clockTolerance), formatDay(end + clockTolerance)})
}

// checkCaps adds up the signed payments in the order of their policy versions, which is the order of
// their seals. So each total must be within the cap of the version that it has reached.
func (h *history) checkCaps() {
	signed := slices.DeleteFunc(slices.Clone(h.payments), func(p *paymentHistory) bool { return !p.isSigned() })
	for _, p := range signed {
		if days := h.listDays(p.getEarliestSeal(), p.confirmed); !slices.Contains(days, p.Day) {
			h.addViolation("P2.day", p, "it is charged to %q, expected one of %v", p.Day, days)
		}
	}
	type totalKey struct {
		scope  capScope
		period string
	}
	for code, rule := range capRules {
		slices.SortFunc(signed, func(a, b *paymentHistory) int {
			return cmp.Compare(rule.getPolicy(a).Version, rule.getPolicy(b).Version)
		})
		totals := map[totalKey]amount{}
		for _, p := range signed {
			if !rule.countsPayment(p) {
				continue
			}
			key := totalKey{rule.getScope(p), rule.getPeriod(p.Day)}
			totals[key] += p.Intent.Amount
			if limit := rule.getCap(rule.getPolicy(p)); limit > 0 && totals[key] > limit {
				h.addViolation("P2.cap", p, "%s: %v is signed under a cap of %v", code, totals[key], limit)
			}
		}
	}
}

// mayExceedCap reports whether the signed and reserved amounts can have left no room for p when it was evaluated.
func (h *history) mayExceedCap(p *paymentHistory, rule capRule) bool {
	limit, scope, others := rule.getCap(rule.getPolicy(p)), rule.getScope(p), p.wallet.reserving
	if rule.perBusiness {
		others = h.listReserving()
	}
	return limit > 0 && rule.countsPayment(p) && slices.ContainsFunc(h.listDays(p.sent, p.confirmed), func(day string) bool {
		total := p.Intent.Amount
		for _, other := range others {
			if other == p || other.sent > p.confirmed || rule.getScope(other) != scope || !rule.countsPayment(other) {
				continue
			}
			if other.mayBeOpen(p.sent, p.confirmed) || other.isSigned() && rule.getPeriod(other.Day) == rule.getPeriod(day) {
				total += other.Intent.Amount
			}
		}
		return total > limit
	})
}

func (h *history) listReserving() (payments []*paymentHistory) {
	for _, w := range h.wallets {
		payments = append(payments, w.reserving...)
	}
	return payments
}

func (w *walletHistory) countReserving(matches func(*paymentHistory) bool) (count int) {
	for _, p := range w.reserving {
		if matches(p) {
			count++
		}
	}
	return count
}

func (h *history) checkRateLimits() {
	for _, first := range h.payments {
		limit := first.walletPolicy.PaymentsPerMinute
		if limit == 0 {
			continue
		}
		count := first.wallet.countReserving(func(p *paymentHistory) bool {
			return p.isSigned() && p.sent >= first.sent && p.confirmed < first.sent+time.Minute
		})
		if count > limit {
			h.addViolation("P2.rate_limit", first, "%d payments are signed in the next minute under a limit of %d", count, limit)
		}
	}
}

func (p *paymentHistory) mayExceedRateLimit() bool {
	limit := p.walletPolicy.PaymentsPerMinute
	return limit > 0 && limit <= p.wallet.countReserving(func(other *paymentHistory) bool {
		return other != p && other.mayBeOpen(p.sent-time.Minute-clockTolerance, p.confirmed)
	})
}

func (h *history) checkBudgets() {
	all := h.listReserving()
	for _, seen := range h.budgets {
		h.checkBudget(seen, all)
	}
	for _, w := range h.wallets {
		for _, seen := range w.views {
			h.checkBudget(view[budget]{seen.attempt, seen.call, seen.value.Budget}, w.reserving)
		}
	}
}

// checkBudget checks that a budget lies between what was confirmed before the read started and what was sent
// before it ended. For a final read the two bounds are equal.
func (h *history) checkBudget(seen view[budget], payments []*paymentHistory) {
	if days := h.listDays(seen.Start, seen.End); !slices.Contains(days, seen.value.Day) {
		h.addViolation("P2.budget_day", seen.call, "day is %q, expected one of %v", seen.value.Day, days)
	}
	h.checkFrozenFlag(seen)
	var low, high budget
	for _, p := range payments {
		if p.isSigned() && p.Day == seen.value.Day && p.sent <= seen.End {
			high.Signed += p.Intent.Amount
			if p.confirmed < seen.Start {
				low.Signed += p.Intent.Amount
			}
		}
		if p.mayBeOpen(seen.Start, seen.End) {
			high.Reserved += p.Intent.Amount
			if p.views[0].End < seen.Start && (p.isWaiting() || p.getEarliestSeal() > seen.End) {
				low.Reserved += p.Intent.Amount
			}
		}
	}
	if signed := seen.value.Signed; signed < low.Signed || signed > high.Signed {
		h.addViolation("P2.budget_signed", seen.call, "signed is %v, expected %v to %v", signed, low.Signed, high.Signed)
	}
	if reserved := seen.value.Reserved; reserved < low.Reserved || reserved > high.Reserved {
		h.addViolation("P2.budget_reserved", seen.call, "reserved is %v, expected %v to %v", reserved, low.Reserved, high.Reserved)
	}
}

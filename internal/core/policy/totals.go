package policy

import (
	"iter"

	"github.com/cuvane/cuvane/api"
)

// Totals holds the exact sums that a wallet's limits bound at one time. Its zero value is empty.
type Totals struct {
	Day, Month, Rolling api.Amount
	MinuteCount         uint64
	// Fees and Payees belong to the day.
	Fees   uint64
	Payees map[api.Address]api.Amount
}

// Add counts a payment that was charged at logTime in the totals at now. The payments can come in any order.
func (t *Totals) Add(intent *api.Intent, fee uint64, logTime, now int64) {
	if logTime/day == now/day {
		if t.Payees == nil {
			t.Payees = make(map[api.Address]api.Amount)
		}
		t.Day, t.Fees = addSaturating(t.Day, intent.Amount), addSaturating(t.Fees, fee)
		t.Payees[intent.Payee] = addSaturating(t.Payees[intent.Payee], intent.Amount)
	}
	if getMonth(logTime) == getMonth(now) {
		t.Month = addSaturating(t.Month, intent.Amount)
	}
	if logTime > now-day {
		t.Rolling = addSaturating(t.Rolling, intent.Amount)
	}
	if logTime > now-minute {
		t.MinuteCount++
	}
}

// GetTotals returns what s counts at now, without Fees. A payee's total lacks the part that NeedsPayeeTotal leaves to the caller.
func (s *Spending) GetTotals(payees iter.Seq[api.Address], now int64) Totals {
	totals := Totals{
		Day: s.GetDayTotal(now), Month: s.getMonthTotal(now), Rolling: api.Amount(s.amountWindow.sum(now, day)),
		MinuteCount: s.countWindow.sum(now, minute), Payees: make(map[api.Address]api.Amount),
	}
	for payee := range payees {
		totals.Payees[payee] = s.getPayeeTotal(&payee, now)
	}
	return totals
}

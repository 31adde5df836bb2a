package policy

import (
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// subtractUnsaturated keeps a saturated total, whose other terms are unknown. value must be a part of total.
func subtractUnsaturated[T ~uint64](total *T, value T) {
	//guard:require I4 ledger.TestLoweredLineLeavesOtherPaymentsCounted
	if *total != math.MaxUint64 {
		*total -= value
	}
}

// Refund removes a part of what Add has added at chargedAt, unless the sum has restarted since.
func (t *DayTotal[T]) Refund(value T, chargedAt int64) {
	//guard:require I4 ledger.TestLoweredLineLeavesOtherPaymentsCounted
	if t.day == chargedAt/day {
		subtractUnsaturated(&t.total, value)
	}
}

// Refund removes a part of a Charge at chargedAt from the totals that still have it. hasPayeeTotal is the result of
// NeedsPayeeTotal before that Charge.
func (s *Spending) Refund(intent *api.Intent, chargedAt int64, hasPayeeTotal bool) {
	//guard:require I4 ledger.TestLoweredLineLeavesOtherPaymentsCounted
	if s.lastTime/day == chargedAt/day {
		subtractUnsaturated(&s.dayTotal, intent.Amount)
		if index := findPayee(s.payeeTotals, &intent.Payee); index >= 0 {
			subtractUnsaturated(&s.payeeTotals[index].total, intent.Amount)
		} else if !hasPayeeTotal {
			subtractUnsaturated(&s.untrackedTotal, intent.Amount)
		}
	}
	if getMonth(s.lastTime) == getMonth(chargedAt) {
		subtractUnsaturated(&s.monthTotal, intent.Amount)
	}
	if index := slices.IndexFunc(s.amountWindow, func(b bucket) bool { return b.lastTime >= chargedAt }); index >= 0 && chargedAt > s.lastTime-day {
		subtractUnsaturated(&s.amountWindow[index].total, uint64(intent.Amount))
	}
}

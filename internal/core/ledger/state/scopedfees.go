package state

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

type dayFees = policy.DayTotal[api.Amount]

// feeTotal is a pointer to a sum of fees that a codec.Fields holds.
type feeTotal[T any] interface {
	*T
	Get(now int64) api.Amount
	Add(value api.Amount, now int64)
	Refund(value api.Amount, chargedAt int64)
	Append(data []byte) []byte
	Read(d *codec.Decoder)
}

func readFeeTotal[T any, P feeTotal[T]](fields codec.Fields, tag codec.FieldTag) P {
	total := P(new(T))
	if d := codec.NewDecoder(fields.Get(tag)); d.Len() > 0 {
		total.Read(&d)
	}
	return total
}

// A FeeUpdate adds Fee, a result of policy.ConvertFee, to a sum at Time, or refunds it.
type FeeUpdate struct {
	Fee      api.Amount
	Time     int64
	IsRefund bool
}

func updateFeeTotal[T any, P feeTotal[T]](fields *codec.Fields, tag codec.FieldTag, update FeeUpdate) {
	total := readFeeTotal[T, P](*fields, tag)
	if update.IsRefund {
		total.Refund(update.Fee, update.Time)
	} else {
		total.Add(update.Fee, update.Time)
	}
	*fields = fields.With(tag, total.Append(nil))
}

// UpdateScopedFees changes the sums that scope selects, except those of policy.AgentSpending and policy.Counters. The caller marks
// w as dirty.
func (w *Wallet) UpdateScopedFees(scope policy.Scope, update FeeUpdate) {
	if scope.Has(policy.ScopeUnlistedFees) {
		//guard:effect I4 ledger.TestUnlistedCapBoundsFees
		updateFeeTotal[dayFees](&w.CounterFields, record.TagUnlistedFees, update)
	}
	if scope.Has(policy.ScopeMonthFees) {
		//guard:effect I4 ledger.TestMonthlyCapBoundsTheFeesOfAMonth
		updateFeeTotal[policy.MonthTotal](&w.CounterFields, record.TagMonthFees, update)
	}
}

// GetUnlistedFees returns the sealed fees with policy.ScopeUnlistedFees on the day of now.
func (w *Wallet) GetUnlistedFees(now int64) api.Amount {
	return readFeeTotal[dayFees](w.CounterFields, record.TagUnlistedFees).Get(now)
}

// GetMonthFees returns the sealed fees with policy.ScopeMonthFees in the month of now.
func (w *Wallet) GetMonthFees(now int64) api.Amount {
	return readFeeTotal[policy.MonthTotal](w.CounterFields, record.TagMonthFees).Get(now)
}

// NewFeeCheck returns the check of the fee caps that feeScope selects. Only policy.ScopeAgentFees uses agent.
func (s *Store) NewFeeCheck(b *Business, w *Wallet, feeScope policy.Scope, agent api.Key, now int64) policy.FeeCheck {
	check := policy.NewFeeCheck(b.Policy, w.Policy, w.ChainID)
	if feeScope.Has(policy.ScopeUnlistedFees) {
		fees := s.sumDelistedCharges(b, w, now).Add(record.Cost{Fee: uint64(w.GetUnlistedFees(now))}).Fee
		check.AddCap(api.CapUnlistedDaily, &w.Policy.UnlistedPayees.DailyCap, api.Amount(fees), w.Reservations.UnlistedFees)
	}
	if feeScope.Has(policy.ScopeAgentFees) {
		limits, sealed, reserved := w.Policy.AgentLimits[agent], s.LoadAgentSpending(w, agent).Fees, w.Reservations.AgentFees[agent]
		check.AddCap(api.CapAgentTotal, limits.TotalCap, sealed.Total, reserved)
		check.AddCap(api.CapAgentDaily, limits.DailyCap, sealed.Day.Get(now), reserved)
	}
	if feeScope.Has(policy.ScopeMonthFees) {
		check.AddCap(api.CapMonthly, w.Policy.MonthlyCap, w.GetMonthFees(now), w.Reservations.MonthFees)
	}
	if feeScope.Has(policy.ScopeSharedFees) {
		check.AddSharedCaps(b.Policy, w.Policy.Group, s.LoadCounters(b, w.Policy.Group), now)
	}
	return check
}

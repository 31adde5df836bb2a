package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.ScopedFeeCaps. A wallet with an explicit daily fee cap has none for its month or its business.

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

// A feeUpdate adds fee to a sum at time, or refunds it.
type feeUpdate struct {
	fee      api.Amount
	time     int64
	isRefund bool
}

func updateFeeTotal[T any, P feeTotal[T]](fields *codec.Fields, tag codec.FieldTag, update feeUpdate) {
	total := readFeeTotal[T, P](*fields, tag)
	if update.isRefund {
		total.Refund(min(update.fee, total.Get(update.time)), update.time) // The charge may predate the rule or the cap.
	} else {
		total.Add(update.fee, update.time)
	}
	*fields = fields.With(tag, total.Append(nil))
}

// convertScopedFee returns what a fee of w counts in the scoped sums.
func (l *Ledger) convertScopedFee(w *state.Wallet, fee uint64) api.Amount {
	if !l.hasRule(rule.ScopedFeeCaps) {
		return 0
	}
	return policy.ConvertFee(fee, w.ChainID)
}

// checkUnlistedFee returns a refusal if the fee cap of unlisted_payees has no room for fee.
func (l *Ledger) checkUnlistedFee(c *candidate, fee uint64, now int64) *policy.Refusal {
	w := c.wallet
	if l.convertScopedFee(w, fee) == 0 {
		return nil
	}
	check := policy.NewFeeCheck(c.business.Policy, w.Policy, w.ChainID, fee)
	sealed := readFeeTotal[dayFees](w.CounterFields, record.TagUnlistedFees).Get(now)
	return check.Compare(api.CapUnlistedDaily, &w.Policy.UnlistedPayees.DailyCap, sealed, w.Reservations.UnlistedFees)
}

// checkScopedFee returns a refusal if the fee cap of c's agent, month or business has no room for fee.
func (l *Ledger) checkScopedFee(c *candidate, fee uint64, now int64) (refusal *policy.Refusal) {
	b, w := c.business, c.wallet
	if l.convertScopedFee(w, fee) == 0 {
		return nil
	}
	check := policy.NewFeeCheck(b.Policy, w.Policy, w.ChainID, fee)
	if limits, hasLimits := w.Policy.AgentLimits[c.agent]; hasLimits {
		sealed, reserved := l.store.LoadAgentSpending(w, c.agent).Fees, w.Reservations.AgentFees[c.agent]
		refusal = cmp.Or(check.Compare(api.CapAgentTotal, limits.TotalCap, sealed.Total, reserved),
			check.Compare(api.CapAgentDaily, limits.DailyCap, sealed.Day.Get(now), reserved))
	}
	if hasFeeCap(w, w.Policy.MonthlyCap) {
		sealed := readFeeTotal[policy.MonthTotal](w.CounterFields, record.TagMonthFees).Get(now)
		refusal = cmp.Or(refusal, check.Compare(api.CapMonthly, w.Policy.MonthlyCap, sealed, policy.ConvertFee(w.Reservations.Fees, w.ChainID)))
	}
	if hasFeeCap(w, b.Policy.DailyCap) {
		sealed := readFeeTotal[dayFees](b.Fields, record.TagBusinessFees).Get(now)
		refusal = cmp.Or(refusal, check.Compare(api.CapBusinessDaily, b.Policy.DailyCap, sealed, b.ReservedFees))
	}
	return refusal
}

// hasFeeCap reports whether dollarCap, which is that of a month or a business, bounds w's fees.
func hasFeeCap(w *state.Wallet, dollarCap *api.Amount) bool {
	return dollarCap != nil && !policy.SetsFeeCap(&w.Policy.WalletPolicy)
}

// updateScopedFees changes all sums but an agent's, which policy.AgentSpending holds. The caller marks b and w as dirty.
func updateScopedFees(b *state.Business, w *state.Wallet, scope policy.Scope, update feeUpdate) {
	if update.fee == 0 {
		return
	}
	if scope.Has(policy.ScopeUnlistedCap) {
		//guard:effect I4 TestUnlistedCapBoundsFees
		updateFeeTotal[dayFees](&w.CounterFields, record.TagUnlistedFees, update)
	}
	if hasFeeCap(w, w.Policy.MonthlyCap) {
		//guard:effect I4 TestMonthlyCapBoundsTheFeesOfAMonth
		updateFeeTotal[policy.MonthTotal](&w.CounterFields, record.TagMonthFees, update)
	}
	if hasFeeCap(w, b.Policy.DailyCap) {
		//guard:effect I4 TestBusinessCapBoundsTheFeesOfAllWallets
		updateFeeTotal[dayFees](&b.Fields, record.TagBusinessFees, update)
	}
}

// addReservedFee adds fee, which is that of p or its negation, to the reserved sums.
func addReservedFee(p *Payment, fee api.Amount) {
	if fee != 0 {
		p.Business.ReservedFees += fee
		p.Wallet.Reservations.AddScopedFee(p.Record.GetScope(), p.Record.Agent, fee)
	}
}

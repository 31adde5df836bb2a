package policy

import (
	"math"

	"github.com/cuvane/cuvane/api"
)

// Usage is what a wallet and its Counters have sealed and reserved, without the payment under evaluation.
type Usage struct {
	Spending     *Spending
	Reservations *Reservations
	// PayeeTotal is zero unless Spending.NeedsPayeeTotal.
	PayeeTotal api.Amount
	Counters   Counters
	// BoundsUncappedTotal keeps the day's total of a business without a daily_cap within an Amount, as entry versions before 3 do.
	BoundsUncappedTotal bool
	// MergesPayees counts the reservations of all payees with one fingerprint together, as entry versions before 5 do.
	MergesPayees bool
}

// CheckFrozen returns a refusal if the business or the wallet is frozen.
func CheckFrozen(business *Business, wallet *Wallet) *Refusal {
	switch {
	case business.Frozen:
		return &Refusal{Code: api.ReasonBusinessFrozen}
	case wallet.Frozen:
		return &Refusal{Code: api.ReasonWalletFrozen}
	}
	return nil
}

// CheckAgents returns a refusal unless all keys are agents of the wallet at now.
func CheckAgents(wallet *Wallet, now int64, keys ...api.Key) *Refusal {
	for _, key := range keys {
		if !wallet.IsAgent(key, now) {
			return &Refusal{Code: api.ReasonAgentRevoked, Detail: key.String()}
		}
	}
	return nil
}

// CheckPayee returns a refusal unless the policies allow payments from address to payee.
func CheckPayee(business *Business, wallet *Wallet, address, payee api.Address) *Refusal {
	if payee == address || wallet.UnlistedPayees == nil && !wallet.ListsPayee(business, payee) {
		return &Refusal{Code: api.ReasonPayeeNotAllowed}
	}
	return nil
}

// CheckPaymentLimit returns a refusal if amount exceeds the wallet's limit for one payment.
func CheckPaymentLimit(wallet *Wallet, amount api.Amount) *Refusal {
	if limit := wallet.PerPaymentLimit; amount > limit {
		return &Refusal{Code: api.ReasonPerPaymentLimitExceeded, Limit: uint64(limit), Remaining: uint64(limit)}
	}
	return nil
}

// A capUse is the state of one cap. name is empty for a cap that reads and warnings do not show.
type capUse struct {
	name                    api.CapName
	code                    api.ReasonCode
	limit, signed, reserved api.Amount
}

func (u *capUse) computeRemainder() api.Amount {
	return computeRemainder(u.limit, u.signed, u.reserved)
}

// visitCaps visits the caps on a wallet's total at now, in the order of their evaluation, and that of payee unless it is nil.
func visitCaps(business *Business, wallet *Wallet, group string, payee *api.Address, usage *Usage, now int64, visit func(capUse)) {
	spending, reserved := usage.Spending, usage.Reservations.Total
	visit(capUse{api.CapDaily, api.ReasonDailyCapExceeded, wallet.DailyCap, spending.GetDayTotal(now), reserved})
	if counter := usage.Counters[OwnerBusiness]; business.DailyCap == nil && counter != nil {
		// Without a cap, the reservations must still fit an Amount. Unknown outcomes can saturate the signed total.
		use := capUse{code: api.ReasonBusinessCapExceeded, limit: math.MaxUint64, reserved: counter.Reserved}
		if usage.BoundsUncappedTotal {
			use.signed = counter.Signed.Get(PeriodDay, now)
		}
		visit(use)
	}
	//guard:effect I4 ledger.TestWalletsReachASharedCapExactlyAcrossAMonthsEnd
	visitSharedCaps(business, group, usage.Counters, func(shared *SharedCap, limit *api.Amount, counter *Counter) {
		visit(capUse{shared.Name, shared.Code, *limit, counter.Signed.Get(shared.Period, now), counter.Reserved})
	})
	if limit := wallet.PayeeDailyCap; limit != nil && payee != nil {
		sealed := addSaturating(spending.getPayeeTotal(payee, now), usage.PayeeTotal)
		visit(capUse{"", api.ReasonPayeeCapExceeded, *limit, sealed, usage.Reservations.getPayeeTotal(payee, usage.MergesPayees)})
	}
	if limit := wallet.MonthlyCap; limit != nil {
		visit(capUse{api.CapMonthly, api.ReasonMonthlyCapExceeded, *limit, spending.getMonthTotal(now), reserved})
	}
	if limit := wallet.Rolling24HourCap; limit != nil {
		visit(capUse{api.CapRolling24Hour, api.ReasonRollingCapExceeded, *limit, api.Amount(spending.amountWindow.sum(now, day)), reserved})
	}
}

// CheckLimits returns a refusal for the first limit that reserving intent at now would exceed.
//
// Every cap counts all open reservations, whenever they were made. A payment may therefore be sealed
// at any later time, on another day or in another month, without exceeding a cap.
func CheckLimits(business *Business, wallet *Wallet, intent *api.Intent, usage Usage, now int64) *Refusal {
	refusal := CheckPaymentLimit(wallet, intent.Amount)
	visitCaps(business, wallet, wallet.Group, &intent.Payee, &usage, now, func(use capUse) {
		if remaining := use.computeRemainder(); refusal == nil && intent.Amount > remaining {
			refusal = &Refusal{Code: use.code, Limit: uint64(use.limit), Remaining: uint64(remaining)}
			if use.code == api.ReasonGroupCapExceeded {
				refusal.Detail = string(use.name) + " " + wallet.Group
			}
		}
	})
	if refusal == nil && IsRateExceeded(wallet, usage, now) {
		return &Refusal{Code: api.ReasonRateLimitExceeded, Limit: uint64(*wallet.PaymentsPerMinute)}
	}
	return refusal
}

// IsRateExceeded reports whether payments_per_minute has no room at now. Payments that wait for approvers do not count yet,
// because they are evaluated again before signing.
func IsRateExceeded(wallet *Wallet, usage Usage, now int64) bool {
	limit := wallet.PaymentsPerMinute
	return limit != nil && usage.Spending.countWindow.sum(now, minute)+uint64(usage.Reservations.SigningCount) >= uint64(*limit)
}

func computeRemainder[T ~uint64](limit, sealed, reserved T) T {
	return limit - min(limit, addSaturating(sealed, reserved))
}

// FindTightestCap returns the cap on the wallet's total that has the least left at now, and that amount.
func FindTightestCap(business *Business, wallet *Wallet, usage Usage, now int64) (name api.CapName, remaining api.Amount) {
	visitCaps(business, wallet, wallet.Group, nil, &usage, now, func(use capUse) {
		if remainder := use.computeRemainder(); use.name != "" && (name == "" || remainder < remaining) {
			name, remaining = use.name, remainder
		}
	})
	return name, remaining
}

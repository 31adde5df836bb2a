package policy

import (
	"math"

	"github.com/cuvane/cuvane/api"
)

// Usage is what a wallet and its business have sealed and reserved, without the payment under evaluation.
type Usage struct {
	Spending     *Spending
	Reservations *Reservations
	// PayeeTotal is zero unless Spending.NeedsPayeeTotal.
	PayeeTotal api.Amount
	// BusinessTotal is the amount that the business sealed today plus all its reservations.
	BusinessTotal api.Amount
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

// CheckLimits returns a refusal for the first limit that reserving intent at now would exceed.
//
// Every cap counts all open reservations, whenever they were made. A payment may therefore be sealed
// at any later time, on another day or in another month, without exceeding a cap.
func CheckLimits(business *Business, wallet *Wallet, intent *api.Intent, usage Usage, now int64) *Refusal {
	refusal := CheckPaymentLimit(wallet, intent.Amount)
	checkCap := func(code api.ReasonCode, limit, sealed, reserved api.Amount) {
		remaining := computeRemainder(limit, sealed, reserved)
		if refusal == nil && intent.Amount > remaining {
			refusal = &Refusal{Code: code, Limit: uint64(limit), Remaining: uint64(remaining)}
		}
	}
	spending, reserved := usage.Spending, usage.Reservations.Total
	checkCap(api.ReasonDailyCapExceeded, wallet.DailyCap, spending.GetDayTotal(now), reserved)
	// Without a cap, the business's total must still fit an Amount.
	checkCap(api.ReasonBusinessCapExceeded, getOrDefault(business.DailyCap, math.MaxUint64), usage.BusinessTotal, 0)
	if limit := wallet.PayeeDailyCap; limit != nil {
		sealed := addSaturating(spending.getPayeeTotal(&intent.Payee, now), usage.PayeeTotal)
		checkCap(api.ReasonPayeeCapExceeded, *limit, sealed, usage.Reservations.getPayeeTotal(&intent.Payee, usage.MergesPayees))
	}
	if limit := wallet.MonthlyCap; limit != nil {
		checkCap(api.ReasonMonthlyCapExceeded, *limit, spending.getMonthTotal(now), reserved)
	}
	if limit := wallet.Rolling24HourCap; limit != nil {
		checkCap(api.ReasonRollingCapExceeded, *limit, api.Amount(spending.amountWindow.sum(now, day)), reserved)
	}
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
	considerCap := func(candidate api.CapName, limit *api.Amount, sealed, reserved api.Amount) {
		if limit == nil {
			return
		}
		if remainder := computeRemainder(*limit, sealed, reserved); name == "" || remainder < remaining {
			name, remaining = candidate, remainder
		}
	}
	spending, reserved := usage.Spending, usage.Reservations.Total
	considerCap(api.CapDaily, &wallet.DailyCap, spending.GetDayTotal(now), reserved)
	considerCap(api.CapBusinessDaily, business.DailyCap, usage.BusinessTotal, 0)
	considerCap(api.CapMonthly, wallet.MonthlyCap, spending.getMonthTotal(now), reserved)
	considerCap(api.CapRolling24Hour, wallet.Rolling24HourCap, api.Amount(spending.amountWindow.sum(now, day)), reserved)
	return name, remaining
}

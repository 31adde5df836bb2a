package policy

import "github.com/cuvane/cuvane/api"

// ListCapWarnings returns the warnings that a payment of amount causes. spending and businessSigned include it.
func ListCapWarnings(business *Business, wallet *Wallet, spending *Spending, businessSigned, amount api.Amount, now int64) (warnings []api.CapWarning) {
	checkCap := func(name api.CapName, limit, signed api.Amount) {
		// This is the percentage of limit, rounded up, without an overflow.
		threshold := limit/100*api.CapWarningPercent + (limit%100*api.CapWarningPercent+99)/100
		if signed >= threshold && signed-amount < threshold {
			warnings = append(warnings, api.CapWarning{Name: name, Limit: limit, Signed: signed})
		}
	}
	checkCap(api.CapDaily, wallet.DailyCap, spending.GetDayTotal(now))
	if limit := business.DailyCap; limit != nil {
		checkCap(api.CapBusinessDaily, *limit, businessSigned)
	}
	if limit := wallet.MonthlyCap; limit != nil {
		checkCap(api.CapMonthly, *limit, spending.getMonthTotal(now))
	}
	if limit := wallet.Rolling24HourCap; limit != nil {
		checkCap(api.CapRolling24Hour, *limit, api.Amount(spending.amountWindow.sum(now, day)))
	}
	return warnings
}

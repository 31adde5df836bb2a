package policy

import "github.com/cuvane/cuvane/api"

// ListCapWarnings returns the warnings that a payment of amount in group causes, without their Group. usage includes it.
func ListCapWarnings(business *Business, wallet *Wallet, group string, usage Usage, amount api.Amount, now int64) (warnings []api.CapWarning) {
	visitCaps(business, wallet, group, nil, &usage, now, func(use capUse) {
		if use.name != "" {
			warnings = AppendCapWarning(warnings, use.name, &use.limit, use.signed, amount)
		}
	})
	return warnings
}

// AppendCapWarning appends a warning if amount took signed to api.CapWarningPercent of limit, which may be nil.
func AppendCapWarning(warnings []api.CapWarning, name api.CapName, limit *api.Amount, signed, amount api.Amount) []api.CapWarning {
	if limit == nil {
		return warnings
	}
	// This is the percentage of limit, rounded up, without an overflow.
	threshold := *limit/100*api.CapWarningPercent + (*limit%100*api.CapWarningPercent+99)/100
	if signed >= threshold && signed-amount < threshold {
		return append(warnings, api.CapWarning{Name: name, Limit: *limit, Signed: signed})
	}
	return warnings
}

package api

// GroupLimits caps the payments of all the wallets whose policies name one group. A nil cap means no cap.
type GroupLimits struct {
	DailyCap   *Amount `json:"daily_cap,omitzero"`
	MonthlyCap *Amount `json:"monthly_cap,omitzero"`
}

// GroupBudget is the use of one GroupLimits.
type GroupBudget struct {
	DailyCap   *Amount `json:"daily_cap,omitzero"`
	MonthlyCap *Amount `json:"monthly_cap,omitzero"`
	// Signed is the current day's part of SignedInMonth.
	Signed        Amount `json:"signed"`
	SignedInMonth Amount `json:"signed_in_month"`
	Reserved      Amount `json:"reserved"`
	// Remaining is the least that is left under any cap of the group or of its business, and LimitedBy names that cap.
	// Both are zero without such a cap.
	Remaining   *Amount `json:"remaining,omitzero"`
	LimitedBy   CapName `json:"limited_by,omitzero"`
	WalletCount uint64  `json:"wallet_count"`
}

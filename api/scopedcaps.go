package api

// UnlistedPayees lets a wallet pay the payees that are in neither its payees nor its payee lists.
type UnlistedPayees struct {
	PerPaymentLimit Amount `json:"per_payment_limit"`
	// DailyCap bounds the sum over all such payees.
	DailyCap Amount `json:"daily_cap"`
	// RequiredApprovals is the number of approvers that a payment beyond either limit needs. It then does not count
	// in DailyCap. Zero refuses such a payment.
	RequiredApprovals int `json:"required_approvals,omitzero" decode:"positive"`
}

// AgentLimits caps the payments of one agent of a wallet. At least one cap must be set.
type AgentLimits struct {
	DailyCap *Amount `json:"daily_cap,omitzero"`
	// TotalCap bounds a sum that never resets.
	TotalCap *Amount `json:"total_cap,omitzero"`
}

// The caps on a part of a wallet's payments.
const (
	CapUnlistedDaily CapName = "unlisted_daily_cap"
	CapAgentDaily    CapName = "agent_daily_cap"
	CapAgentTotal    CapName = "agent_total_cap"
)

// UnlistedBudget is the use of UnlistedPayees.DailyCap.
type UnlistedBudget struct {
	DailyCap  Amount `json:"daily_cap"`
	Signed    Amount `json:"signed"`
	Reserved  Amount `json:"reserved"`
	Remaining Amount `json:"remaining"`
	// FeesRemaining is what DailyCap leaves for fees and rent, in lamports or wei.
	FeesRemaining uint64 `json:"fees_remaining"`
}

// AgentBudget is the use of one agent's AgentLimits.
type AgentBudget struct {
	DailyCap *Amount `json:"daily_cap,omitzero"`
	TotalCap *Amount `json:"total_cap,omitzero"`
	// Signed is the current day's part of SignedTotal.
	Signed      Amount `json:"signed"`
	SignedTotal Amount `json:"signed_total"`
	Reserved    Amount `json:"reserved"`
	// Remaining is the least that is left under either cap, and LimitedBy names that cap.
	Remaining Amount  `json:"remaining"`
	LimitedBy CapName `json:"limited_by"`
	// FeesRemaining is the least that either cap leaves for fees and rent, in lamports or wei.
	FeesRemaining uint64 `json:"fees_remaining"`
}

package api

import "time"

// MaxTotalsPageSize replaces MaxPageSize in a list of totals, whose items are small.
const MaxTotalsPageSize = 5000

// Dimension is what totals are grouped by.
type Dimension string

// The dimensions of totals. The zero value stands for the whole business.
const (
	ByWallet Dimension = "wallet"
	ByPayee  Dimension = "payee"
	ByAgent  Dimension = "agent"
	// ByGroup selects the group that the wallet had when the payment was allowed.
	ByGroup Dimension = "group"
)

// TotalsFilter selects and groups the totals of a business.
type TotalsFilter struct {
	By Dimension
	// Key, unless it is empty, selects one wallet, payee, agent or group, according to By.
	Key string
	// IsDaily gives each UTC day its own item.
	IsDaily bool
	// Since is inclusive and Until is exclusive. Each is zero or a midnight in UTC, and applies to a payment's DecidedAt.
	Since, Until time.Time
}

// PaymentSum is the number of some payments and the sum of their amounts, which saturates.
type PaymentSum struct {
	Count  uint64 `json:"count"`
	Amount Amount `json:"amount"`
}

// Totals sums the signed and failed payments of one key. Each payment is in exactly one PaymentSum.
type Totals struct {
	// Key is a wallet's ID, an address, a public key or a group's name. It is empty for the whole business, and for the
	// payments without a group or a known agent.
	Key string `json:"key,omitzero"`
	// Day is set only with TotalsFilter.IsDaily.
	Day string `json:"day,omitzero"`

	// These hold signed payments, whether or not the chain has executed them. A withdrawal of another asset than USDC adds no amount.
	Purchases         PaymentSum `json:"purchases"`
	InternalTransfers PaymentSum `json:"internal_transfers"`
	Withdrawals       PaymentSum `json:"withdrawals"`
	// Failed holds the payments of any kind with StatusFailed, for which a signature may exist.
	Failed PaymentSum `json:"failed"`

	// These are the most that the signed payments can cost their wallets in fees and rent.
	MaxFeesLamports Units `json:"max_fees_lamports"`
	MaxFeesWei      Units `json:"max_fees_wei"`
}

package api

// RelayWallet proves to a relay that an address is a wallet of a business.
type RelayWallet struct {
	Business string       `json:"business"`
	ID       string       `json:"id"`
	Address  Address      `json:"address"`
	Proof    AddressProof `json:"address_proof"`
}

// PreflightRequest is the body of a relay's POST /v1/preflight and POST /v1/holds. Errors are problem documents.
//
// A preflight checks the wallet's balance, the owner and state of the payee's token account, and the gas budget. It also
// checks that the relay's RPC server is current and takes its transactions, and that no payment has waited 10 s to be sent.
// The balance must also cover the wallet's other payments at this relay, except an unchecked one that the chain has rejected
// three times, if it exceeds the balance or the reason is not a lack of funds. The relay keeps sending such a payment.
//
// The relay then holds the amount for 10 s against other checks, also across a restart. Repeat the preflight with RenewsHold
// every 3 s while you wait for the cluster's answer.
//
// POST /v1/holds answers {} if it has extended the hold on the amount, but not on the gas, by 10 s, and 404 if the payment
// is delivered or the hold has ended. While their process runs, the SDKs call it every 3 s for up to 256 payments that may
// be signed although their calls have ended.
type PreflightRequest struct {
	Wallet    RelayWallet `json:"wallet"`
	RequestID string      `json:"request_id"`
	Intent    Intent      `json:"intent"`
	// CreatePayeeAccount lets a Solana wallet pay the rent of a missing token account.
	CreatePayeeAccount bool `json:"create_payee_account,omitzero"`
	// RenewsHold says that the caller needs no result, so a hold that has not ended is extended without a check.
	RenewsHold bool `json:"renews_hold,omitzero"`
}

// PreflightResult says that a relay could deliver a payment now. It is empty on Base.
type PreflightResult struct {
	FeePayer Address `json:"fee_payer,omitzero"`
	// Blockhash has the text form of a Solana address.
	Blockhash        Address `json:"blockhash,omitzero"`
	ComputeUnitLimit uint32  `json:"compute_unit_limit,omitzero"`
	ComputeUnitPrice uint64  `json:"compute_unit_price,omitzero"`
	// SlotDurationMilliseconds is what the relay has measured. A blockhash lasts for at least 150 slots.
	SlotDurationMilliseconds uint32 `json:"slot_duration_ms,omitzero"`
	// CreatePayeeAccount says that the transaction must create the payee's token account, with the wallet as its funder.
	CreatePayeeAccount bool `json:"create_payee_account,omitzero"`
}

// DeliveryRequest is the body of a relay's POST /v1/deliveries.
//
// Payment is as the cluster returned it. The answer is a [Settlement], within 10 s. Repeat the call while its outcome is
// open, after any RetryAfterSeconds. Without HonorsRetryAfter, each waiting call occupies a connection.
type DeliveryRequest struct {
	Wallet  RelayWallet `json:"wallet"`
	Payment Payment     `json:"payment"`
	// HonorsRetryAfter lets the relay answer at once, with Settlement.RetryAfterSeconds, instead of holding the request.
	HonorsRetryAfter bool `json:"honors_retry_after,omitzero"`
}

// Outcome is the state of a payment on its chain.
type Outcome string

// The outcomes. OutcomeExpired, OutcomeReverted and OutcomeReplaced mean that the amount did not move and never will.
const (
	OutcomeSettled  Outcome = "settled"
	OutcomeExpired  Outcome = "expired"
	OutcomeReverted Outcome = "reverted"
	// OutcomeReplaced means that another transaction used the payment's nonce.
	OutcomeReplaced Outcome = "replaced"
	// OutcomeOpen means that the payment is in no finalized block and may still settle.
	OutcomeOpen Outcome = "open"
	// OutcomeUnsigned means that the cluster has not started to sign the payment.
	OutcomeUnsigned Outcome = "unsigned"
	// OutcomeUnknown means that nothing proves another outcome.
	OutcomeUnknown Outcome = "unknown"
)

// IsFinal reports whether the outcome never changes again.
func (o Outcome) IsFinal() bool {
	return o == OutcomeSettled || o == OutcomeExpired || o == OutcomeReverted || o == OutcomeReplaced
}

// Settlement is an outcome with its evidence.
type Settlement struct {
	Outcome Outcome `json:"outcome"`
	// TransactionID names the transaction that decided the outcome or, before that, one that is not yet finalized.
	TransactionID string `json:"transaction_id,omitzero"`
	Detail        string `json:"detail,omitzero"`
	// RetryAfterSeconds is how long a client of a relay waits before it asks again about an open payment.
	RetryAfterSeconds uint32 `json:"retry_after_seconds,omitzero"`
}

// The problems that only a relay returns, with status 422.
const (
	ProblemInsufficientFunds   ProblemCode = "insufficient_funds"
	ProblemPayeeAccountMissing ProblemCode = "payee_account_missing"
	// ProblemTransferBlocked means that the token would reject the transfer, or that the payee could not spend it.
	ProblemTransferBlocked   ProblemCode = "transfer_blocked"
	ProblemGasBudgetExceeded ProblemCode = "gas_budget_exceeded"
	// ProblemGasUnavailable means that the gas key lacks funds, or that the chain's fee exceeds the relay's limit.
	ProblemGasUnavailable ProblemCode = "gas_unavailable"
)

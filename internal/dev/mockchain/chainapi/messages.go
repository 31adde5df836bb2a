// Package chainapi holds the HTTP messages of the mock chain and a client for them. A program that only calls
// a mock chain imports this package, and so does not link the chain.
package chainapi

import (
	"github.com/gagliardetto/solana-go"

	"github.com/cuvane/cuvane/api"
)

// SellerPath is where the mock chain serves a sample x402 seller.
const SellerPath = "/seller"

// Status is the outcome of a submission.
type Status string

// The outcomes of a submission. Only StatusExecuted changes balances.
const (
	StatusExecuted Status = "executed"
	// StatusDuplicate means that the transaction was executed earlier, with the same signature.
	StatusDuplicate Status = "duplicate"
	// StatusRejected means that the transaction is malformed, unsupported or expired, reuses a nonce,
	// or lacks funds.
	StatusRejected Status = "rejected"
	// StatusBadSignature is a violation: the signature does not verify.
	StatusBadSignature Status = "bad_signature"
	// StatusSecondSignature is a violation: the transaction already has another valid signature.
	StatusSecondSignature Status = "second_signature"
)

// SignedTransaction is a transaction with the signature of the wallet that it spends from.
type SignedTransaction struct {
	// Chain defaults to Solana.
	Chain     api.Chain `json:"chain,omitzero"`
	Message   []byte    `json:"message"`
	Signature []byte    `json:"signature"`
}

// Receipt is the answer to a SignedTransaction. Wallet and Amount are set if the transaction was understood.
type Receipt struct {
	Status Status      `json:"status"`
	Detail string      `json:"detail,omitzero"`
	Wallet api.Address `json:"wallet,omitzero"`
	Amount api.Amount  `json:"amount,omitzero"`
}

// Violation is a submission that a correct cluster never causes.
type Violation struct {
	Receipt
	SignedTransaction
}

// Violations holds the number of violations and the first thousand of them.
type Violations struct {
	Count      int         `json:"count"`
	Violations []Violation `json:"violations"`
}

// Funding is the body of POST /v1/fund.
type Funding struct {
	Address api.Address `json:"address"`
	Amount  api.Amount  `json:"amount"`
}

// BalanceResponse answers a funding or a read of a balance.
type BalanceResponse struct {
	Balance api.Amount `json:"balance"`
}

// BlockhashResponse answers GET /v1/blockhash.
type BlockhashResponse struct {
	Blockhash solana.Hash `json:"blockhash"`
}

// ErrorResponse describes bad input.
type ErrorResponse struct {
	Detail string `json:"detail"`
}

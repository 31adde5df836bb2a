// Package chain defines what the ledger and the signer need to know about a blockchain.
package chain

import (
	"math"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

// Transfer is the one transfer that a transaction is meant to make.
type Transfer struct {
	Wallet, Payee api.Address
	Amount        api.Amount
	// Asset is nil for USDC. Otherwise it replaces Amount.
	Asset *Asset
	// Source and Destination are the results of Chain.DeriveAccount for Wallet and Payee. A caller
	// that has not kept them leaves them zero, and they are derived on each use.
	Source, Destination Account
}

// Account is where an address holds its USDC.
type Account [32]byte

// Limits bounds what a transaction may cost its wallet besides the amount.
type Limits struct {
	MaxFeeLamports, MaxFeeWei uint64
	// MaxValidity bounds how long after Now a signed authorization may stay valid.
	MaxValidity time.Duration
	// Now is log time in Unix milliseconds.
	Now int64
	// AllowsUnexecutable skips the rules from entry version 2 on, which refuse a transaction that
	// would fail in every state of the chain. They run last, so they never replace another reason.
	AllowsUnexecutable bool
	// AllowsUnexecutableSOL skips only those for a transfer of SOL, which entry version 3 added.
	AllowsUnexecutableSOL bool
	// HasUSDCGasFloor adds the one for the gas that USDC needs beyond any other token, which entry version 5 added.
	HasUSDCGasFloor bool
}

// GetWidestLimits accepts each executable transaction that any policy can have accepted at now.
func GetWidestLimits(now int64) Limits {
	return Limits{MaxFeeLamports: math.MaxUint64, MaxFeeWei: math.MaxUint64, MaxValidity: math.MaxInt64, Now: now}
}

// Accepted describes a transaction that Chain.Check accepted.
type Accepted struct {
	// Payload is what the key signs. It may alias the transaction.
	Payload []byte
	// Fee is the most that the wallet pays in fees and rent, in lamports or wei.
	Fee uint64
	// ValidUntil is the Unix time in milliseconds from which the chain rejects the transaction, or zero
	// if the transaction states none.
	ValidUntil int64
	// Memo is the text of the transaction's last memo, or nil. It is a part of Payload, and equal payloads
	// have equal memos. The ledger finds duplicate payloads through it, so its definition must never change.
	Memo []byte
	// Nonce is that of an EIP-3009 authorization, or nil.
	Nonce []byte
}

// Chain decodes the transactions of one blockchain. Every method is a pure function of its
// arguments and is safe for concurrent use.
type Chain interface {
	// Group returns the group of the chain's keys.
	Group() group.ID
	// DeriveAddress returns the address of a public key in its standard encoding.
	DeriveAddress(publicKey []byte) (api.Address, error)
	// DeriveAccount returns the account of owner, or zero if the chain keeps balances by address.
	DeriveAccount(owner api.Address) Account
	// GetUSDCAddress returns the mint or the contract of USDC.
	GetUSDCAddress() api.Address
	// Check accepts a transaction that makes transfer, does nothing else and stays within limits.
	// Otherwise it returns a reason with the code transaction_invalid, transaction_mismatch or
	// fee_limit_exceeded.
	Check(transaction []byte, transfer Transfer, limits Limits) (Accepted, *api.Reason)
	// DerivePayload returns what the key signs for a transaction that Check accepted.
	DerivePayload(transaction []byte) ([]byte, error)
	// DeriveMemo returns Accepted.Memo for a transaction that Check accepts with any transfer and limits.
	DeriveMemo(transaction []byte) []byte
	// VerifySignature reports whether the chain accepts signature for transaction from address.
	VerifySignature(address api.Address, transaction, signature []byte) bool
	// DeriveTransactionID returns the ID of a signed transaction whose fee the wallet pays. For any other, the result is no ID.
	DeriveTransactionID(transaction, signature []byte) api.TransactionID
	// DeriveReference returns the Accepted.Memo or Accepted.Nonce that the SDKs' builders give the transactions of requestID.
	DeriveReference(requestID string) []byte
	// Compact appends a lossless short form of any byte string to destination, leaving out what
	// transfer and requestID determine. The result is a stored format.
	Compact(destination, transaction []byte, transfer Transfer, requestID string) []byte
	// Expand inverts Compact. The size of its result is bounded for any input.
	Expand(compact []byte, transfer Transfer, requestID string) ([]byte, error)
}

// Package mockchain is a local stand-in for a blockchain. It keeps USDC balances in memory, executes
// each signed transfer once, and records a bad signature or a second signature for one transaction
// as a violation.
//
// It is an independent check of the cluster, so it parses transactions with third-party libraries
// and verifies signatures with the standard library and go-ethereum. It charges no fees and finalizes at once.
// A blockhash expires only if getLatestBlockhash issued it. [Verifier.Submit] stands in for a separate fee payer, whose
// signature it does not ask for.
package mockchain

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/api"
)

// The limits of a Verifier's memory. Beyond the first two it refuses new work.
const (
	maxTransactions   = 10_000_000
	maxAccounts       = 10_000_000
	maxKeptViolations = 1000
)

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

// A transfer is what a transaction does. Source and destination are the accounts that hold balances.
type transfer struct {
	wallet, source, destination api.Address
	amount                      api.Amount
	// id identifies what was signed.
	id [sha256.Size]byte
	// nonce, unless empty, names a value that the wallet can spend once.
	nonce string
	// base is nil on Solana.
	base *baseMessage
}

type spentNonce struct {
	wallet api.Address
	nonce  string
}

// A network holds all that differs between chains.
type network interface {
	decodeTransfer(message, signature []byte) (transfer, error)
	verifySignature(wallet api.Address, message, signature []byte) bool
	// findAccount returns the account that holds the owner's USDC.
	findAccount(owner api.Address) (api.Address, error)
}

type networkSet struct {
	solana solanaNetwork
	base   baseNetwork
}

var mainnets = networkSet{solanaMainnet, baseMainnet}

func (s networkSet) find(chain api.Chain) (network, error) {
	switch chain {
	case api.ChainSolana:
		return s.solana, nil
	case api.ChainBase:
		return s.base, nil
	}
	return nil, fmt.Errorf("chain is %s, expected solana or base", chain)
}

// VerifySignature reports whether the mainnet of wallet accepts signature for message from that wallet.
func VerifySignature(wallet api.Address, message, signature []byte) bool {
	network, err := mainnets.find(wallet.Chain)
	return err == nil && network.verifySignature(wallet, message, signature)
}

type seenTransaction struct {
	signature  []byte
	isExecuted bool
}

// Verifier is the state of the stand-in chain. It is safe for concurrent use.
type Verifier struct {
	networks networkSet

	mutex        sync.Mutex
	balances     map[api.Address]api.Amount
	transactions map[[sha256.Size]byte]seenTransaction
	spentNonces  map[spentNonce]bool
	violations   Violations
	history      history
}

// New returns a Verifier for both mainnets, on which every balance is zero.
func New() *Verifier { return newVerifier(mainnets) }

// NewTestnet is like New for Solana devnet and Base Sepolia.
func NewTestnet() *Verifier { return newVerifier(networkSet{solanaDevnet, baseSepolia}) }

func newVerifier(networks networkSet) *Verifier {
	return &Verifier{
		networks: networks, balances: map[api.Address]api.Amount{}, transactions: map[[sha256.Size]byte]seenTransaction{}, spentNonces: map[spentNonce]bool{},
		history: newHistory(),
	}
}

func (v *Verifier) findAccount(owner api.Address) (api.Address, error) {
	network, err := v.networks.find(owner.Chain)
	if err != nil {
		return api.Address{}, err
	}
	return network.findAccount(owner)
}

// Fund adds amount to the owner's balance and returns the new balance.
func (v *Verifier) Fund(owner api.Address, amount api.Amount) (api.Amount, error) {
	account, err := v.findAccount(owner)
	if err != nil {
		return 0, err
	}
	v.mutex.Lock()
	defer v.mutex.Unlock()
	err = v.creditAccount(account, amount)
	return v.balances[account], err
}

func (v *Verifier) creditAccount(account api.Address, amount api.Amount) error {
	balance, exists := v.balances[account]
	if !exists && len(v.balances) >= maxAccounts {
		return fmt.Errorf("verifier holds its maximum of %d accounts", maxAccounts)
	}
	sum, fits := balance.Add(amount)
	if !fits {
		return fmt.Errorf("amount %s overflows the balance %s of account %s", amount, balance, account)
	}
	v.balances[account] = sum
	return nil
}

// GetBalance returns the owner's balance.
func (v *Verifier) GetBalance(owner api.Address) (api.Amount, error) {
	account, err := v.findAccount(owner)
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return v.balances[account], err
}

// ListViolations returns the violations in the order of their submission.
func (v *Verifier) ListViolations() Violations {
	v.mutex.Lock()
	defer v.mutex.Unlock()
	return Violations{v.violations.Count, append([]Violation{}, v.violations.Violations...)}
}

// Submit executes the submission's transfer, unless it was executed before.
func (v *Verifier) Submit(submission SignedTransaction) Receipt {
	return v.submitTransfer(submission, func(decoded transfer) { v.recordTransfer(decoded, submission) })
}

// submitTransfer calls record, with mutex held, if it executes the transfer.
func (v *Verifier) submitTransfer(submission SignedTransaction, record func(transfer)) Receipt {
	network, err := v.networks.find(cmp.Or(submission.Chain, api.ChainSolana))
	if err != nil {
		return Receipt{Status: StatusRejected, Detail: err.Error()}
	}
	decoded, err := network.decodeTransfer(submission.Message, submission.Signature)
	if err != nil {
		return Receipt{Status: StatusRejected, Detail: err.Error()}
	}
	isSigned := network.verifySignature(decoded.wallet, submission.Message, submission.Signature)

	v.mutex.Lock()
	defer v.mutex.Unlock()
	receipt := Receipt{Wallet: decoded.wallet, Amount: decoded.amount}
	if isSigned {
		receipt.Status, receipt.Detail = v.executeOnce(decoded, submission)
	} else {
		receipt.Status, receipt.Detail = StatusBadSignature, fmt.Sprintf("signature is not valid for wallet %s", decoded.wallet)
	}
	if receipt.Status == StatusExecuted {
		record(decoded)
	}
	if receipt.Status == StatusBadSignature || receipt.Status == StatusSecondSignature {
		if v.violations.Count++; v.violations.Count <= maxKeptViolations {
			kept := SignedTransaction{submission.Chain, slices.Clone(submission.Message), slices.Clone(submission.Signature)}
			v.violations.Violations = append(v.violations.Violations, Violation{receipt, kept})
		}
	}
	return receipt
}

// executeOnce remembers the signature even if the transfer lacks funds, so that a second one shows.
func (v *Verifier) executeOnce(decoded transfer, submission SignedTransaction) (Status, string) {
	seen, wasSeen := v.transactions[decoded.id]
	switch {
	case wasSeen && !bytes.Equal(seen.signature, submission.Signature):
		return StatusSecondSignature, fmt.Sprintf("transaction already has the signature %x", seen.signature)
	case seen.isExecuted:
		return StatusDuplicate, ""
	case !wasSeen && len(v.transactions) >= maxTransactions:
		return StatusRejected, fmt.Sprintf("verifier holds its maximum of %d transactions", maxTransactions)
	}
	err := v.moveFunds(decoded)
	v.transactions[decoded.id] = seenTransaction{slices.Clone(submission.Signature), err == nil}
	if err != nil {
		return StatusRejected, err.Error()
	}
	return StatusExecuted, ""
}

func (v *Verifier) checkFunds(decoded transfer) error {
	if v.spentNonces[spentNonce{decoded.wallet, decoded.nonce}] {
		return fmt.Errorf("wallet %s has already used its %s", decoded.wallet, decoded.nonce)
	}
	if balance := v.balances[decoded.source]; balance < decoded.amount {
		return fmt.Errorf("wallet %s has a balance of %s, expected at least %s", decoded.wallet, balance, decoded.amount)
	}
	return nil
}

func (v *Verifier) moveFunds(decoded transfer) error {
	if err := v.checkFunds(decoded); err != nil {
		return err
	}
	if err := v.creditAccount(decoded.destination, decoded.amount); err != nil {
		return err
	}
	v.balances[decoded.source] -= decoded.amount
	if decoded.nonce != "" {
		v.spentNonces[spentNonce{decoded.wallet, decoded.nonce}] = true
	}
	return nil
}

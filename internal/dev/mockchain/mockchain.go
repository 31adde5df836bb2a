// Package mockchain is a local stand-in for a blockchain. It keeps USDC balances in memory, executes
// each signed transfer once, and records a bad signature or a second signature for one transaction
// as a violation.
//
// It is an independent check of the cluster, so it parses transactions with third-party libraries
// and verifies signatures with the standard library and go-ethereum. It charges no fees and finalizes at once.
// A blockhash expires only if getLatestBlockhash issued it. [Chain.Submit] stands in for a separate fee payer, whose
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
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
)

// The limits of a Chain's memory. Beyond the first two it refuses new work.
const (
	maxTransactions   = 10_000_000
	maxAccounts       = 10_000_000
	maxKeptViolations = 1000
)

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

// Chain is the state of the mock chain. It is safe for concurrent use.
type Chain struct {
	networks networkSet

	mutex        sync.Mutex
	balances     map[api.Address]api.Amount
	transactions map[[sha256.Size]byte]seenTransaction
	spentNonces  map[spentNonce]bool
	violations   chainapi.Violations
	history      history
}

// New returns a Chain for both mainnets, on which every balance is zero.
func New() *Chain { return newChain(mainnets) }

// NewTestnet is like New for Solana devnet and Base Sepolia.
func NewTestnet() *Chain { return newChain(networkSet{solanaDevnet, baseSepolia}) }

func newChain(networks networkSet) *Chain {
	return &Chain{
		networks: networks, balances: map[api.Address]api.Amount{}, transactions: map[[sha256.Size]byte]seenTransaction{}, spentNonces: map[spentNonce]bool{},
		history: newHistory(),
	}
}

func (c *Chain) findAccount(owner api.Address) (api.Address, error) {
	network, err := c.networks.find(owner.Chain)
	if err != nil {
		return api.Address{}, err
	}
	return network.findAccount(owner)
}

// Fund adds amount to the owner's balance and returns the new balance.
func (c *Chain) Fund(owner api.Address, amount api.Amount) (api.Amount, error) {
	account, err := c.findAccount(owner)
	if err != nil {
		return 0, err
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err = c.creditAccount(account, amount); err == nil && owner.Chain == api.ChainSolana {
		c.recordDeposit(account, amount)
	} else if err == nil {
		c.recordBaseDeposit(account, amount)
	}
	return c.balances[account], err
}

func (c *Chain) creditAccount(account api.Address, amount api.Amount) error {
	balance, exists := c.balances[account]
	if !exists && len(c.balances) >= maxAccounts {
		return fmt.Errorf("verifier holds its maximum of %d accounts", maxAccounts)
	}
	sum, fits := balance.Add(amount)
	if !fits {
		return fmt.Errorf("amount %s overflows the balance %s of account %s", amount, balance, account)
	}
	c.balances[account] = sum
	return nil
}

// GetBalance returns the owner's balance.
func (c *Chain) GetBalance(owner api.Address) (api.Amount, error) {
	account, err := c.findAccount(owner)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.balances[account], err
}

// ListViolations returns the violations in the order of their submission.
func (c *Chain) ListViolations() chainapi.Violations {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return chainapi.Violations{Count: c.violations.Count, Violations: append([]chainapi.Violation{}, c.violations.Violations...)}
}

// Submit executes the submission's transfer, unless it was executed before.
func (c *Chain) Submit(submission chainapi.SignedTransaction) chainapi.Receipt {
	return c.submitTransfer(submission, func(decoded transfer) { c.recordTransfer(decoded, submission) })
}

// submitTransfer calls record, with mutex held, if it executes the transfer.
func (c *Chain) submitTransfer(submission chainapi.SignedTransaction, record func(transfer)) chainapi.Receipt {
	network, err := c.networks.find(cmp.Or(submission.Chain, api.ChainSolana))
	if err != nil {
		return chainapi.Receipt{Status: chainapi.StatusRejected, Detail: err.Error()}
	}
	decoded, err := network.decodeTransfer(submission.Message, submission.Signature)
	if err != nil {
		return chainapi.Receipt{Status: chainapi.StatusRejected, Detail: err.Error()}
	}
	isSigned := network.verifySignature(decoded.wallet, submission.Message, submission.Signature)

	c.mutex.Lock()
	defer c.mutex.Unlock()
	receipt := chainapi.Receipt{Wallet: decoded.wallet, Amount: decoded.amount}
	if isSigned {
		receipt.Status, receipt.Detail = c.executeOnce(decoded, submission)
	} else {
		receipt.Status, receipt.Detail = chainapi.StatusBadSignature, fmt.Sprintf("signature is not valid for wallet %s", decoded.wallet)
	}
	if receipt.Status == chainapi.StatusExecuted {
		record(decoded)
	}
	if receipt.Status == chainapi.StatusBadSignature || receipt.Status == chainapi.StatusSecondSignature {
		if c.violations.Count++; c.violations.Count <= maxKeptViolations {
			kept := chainapi.SignedTransaction{Chain: submission.Chain, Message: slices.Clone(submission.Message), Signature: slices.Clone(submission.Signature)}
			c.violations.Violations = append(c.violations.Violations, chainapi.Violation{Receipt: receipt, SignedTransaction: kept})
		}
	}
	return receipt
}

// executeOnce remembers the signature even if the transfer lacks funds, so that a second one shows.
func (c *Chain) executeOnce(decoded transfer, submission chainapi.SignedTransaction) (chainapi.Status, string) {
	seen, wasSeen := c.transactions[decoded.id]
	switch {
	case wasSeen && !bytes.Equal(seen.signature, submission.Signature):
		return chainapi.StatusSecondSignature, fmt.Sprintf("transaction already has the signature %x", seen.signature)
	case seen.isExecuted:
		return chainapi.StatusDuplicate, ""
	case !wasSeen && len(c.transactions) >= maxTransactions:
		return chainapi.StatusRejected, fmt.Sprintf("verifier holds its maximum of %d transactions", maxTransactions)
	}
	err := c.moveFunds(decoded)
	c.transactions[decoded.id] = seenTransaction{slices.Clone(submission.Signature), err == nil}
	if err != nil {
		return chainapi.StatusRejected, err.Error()
	}
	return chainapi.StatusExecuted, ""
}

func (c *Chain) checkFunds(decoded transfer) error {
	if c.spentNonces[spentNonce{decoded.wallet, decoded.nonce}] {
		return fmt.Errorf("wallet %s has already used its %s", decoded.wallet, decoded.nonce)
	}
	if balance := c.balances[decoded.source]; balance < decoded.amount {
		return fmt.Errorf("wallet %s has a balance of %s, expected at least %s", decoded.wallet, balance, decoded.amount)
	}
	return nil
}

func (c *Chain) moveFunds(decoded transfer) error {
	if err := c.checkFunds(decoded); err != nil {
		return err
	}
	if err := c.creditAccount(decoded.destination, decoded.amount); err != nil {
		return err
	}
	c.balances[decoded.source] -= decoded.amount
	if decoded.nonce != "" {
		c.spentNonces[spentNonce{decoded.wallet, decoded.nonce}] = true
	}
	return nil
}

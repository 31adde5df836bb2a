// Package evm decides whether a transaction for Base is exactly one intended USDC transfer, and builds
// such transactions. It accepts two formats and needs no chain state:
//
//   - an EIP-3009 TransferWithAuthorization, as EIP-712 typed data in JSON;
//   - an unsigned EIP-1559 transaction that calls the token's transfer function.
//
// It bounds what the wallet can lose; it does not promise that the transfer succeeds. In particular it
// does not track nonces: of two payments with one nonce, both are signed and counted, and the chain
// executes at most one.
//
// Replicas replay their logs through Check, so a new rule needs a new field of chain.Limits.
package evm

import (
	"cmp"
	"fmt"

	"github.com/holiman/uint256"
	"gitlab.com/yawning/secp256k1-voi/secec"
	"golang.org/x/crypto/sha3"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

const (
	// MaxTransactionSize bounds a transaction in either format.
	MaxTransactionSize = 4096
	// SignatureSize is the length of r ‖ s ‖ recovery ID, where s is low and the ID is 0 or 1.
	SignatureSize = 65

	addressSize = 20
	wordSize    = 32
)

// A word is a hash, or a value in the ABI encoding.
type word = [wordSize]byte

// Chain implements chain.Chain for one token on one EVM chain.
type Chain struct {
	settings cluster.BaseSettings
	token    api.Address
	spelling standardSpelling
}

// New returns the chain that settings describe. A cluster's settings must never change, because
// verdicts and compact forms depend on them.
func New(settings cluster.BaseSettings) *Chain {
	token := convertAddress(settings.Token[:])
	return &Chain{settings: settings, token: token, spelling: newStandardSpelling(domain{
		tokenName: settings.TokenName, tokenVersion: settings.TokenVersion, chainID: *uint256.NewInt(settings.ChainID), token: token,
	})}
}

// A document is a decoded transaction.
type document interface {
	// computeHash returns what the wallet's key signs.
	computeHash() word
	// check returns nil if the document makes transfer on c, within limits.
	check(c *Chain, transfer chain.Transfer, limits chain.Limits) *api.Reason
	// checkExecutable returns a reason if the document fails in every state of the chain.
	checkExecutable(hasUSDCGasFloor bool) *api.Reason
	// describeTerms returns the fee and the validity of a document that check accepted.
	describeTerms() chain.Accepted
	// appendCompact appends the compact form that expands to this document if it is a standard one.
	appendCompact(destination []byte, requestID string) []byte
}

// decodeDocument tells the formats apart by their first byte.
func decodeDocument(transaction []byte) (document, error) {
	switch {
	case len(transaction) == 0 || len(transaction) > MaxTransactionSize:
		return nil, fmt.Errorf("transaction has %d bytes, expected 1 to %d", len(transaction), MaxTransactionSize)
	case transaction[0] == typeDynamicFee:
		return decodeCall(transaction)
	case isJSONStart(transaction[0]):
		return decodeAuthorization(transaction)
	}
	return nil, fmt.Errorf("transaction starts with byte %#02x, expected EIP-712 typed data in JSON or an unsigned EIP-1559 transaction", transaction[0])
}

// Group returns group.Secp256k1.
func (*Chain) Group() group.ID { return group.Secp256k1 }

// DeriveAccount returns zero, because the USDC contract keeps balances by address.
func (*Chain) DeriveAccount(api.Address) chain.Account { return chain.Account{} }

// DeriveAddress returns the address of a public key in SEC 1 form.
func (*Chain) DeriveAddress(publicKey []byte) (api.Address, error) {
	key, err := secec.NewPublicKey(publicKey)
	if err != nil {
		return api.Address{}, fmt.Errorf("public key %.80x: %w", publicKey, err)
	}
	return hashPublicKey(key), nil
}

func hashPublicKey(key *secec.PublicKey) api.Address {
	hash := computeKeccak(key.Point().UncompressedBytes()[1:])
	return convertAddress(hash[wordSize-addressSize:])
}

// Check implements chain.Chain. The payload is the 32-byte hash, so all spellings of one authorization
// count as one transaction.
func (c *Chain) Check(transaction []byte, transfer chain.Transfer, limits chain.Limits) (chain.Accepted, *api.Reason) {
	decoded, reason := c.decodeForAsset(transaction, transfer.Asset)
	if reason == nil {
		reason = decoded.check(c, transfer, limits)
	}
	if reason == nil && !limits.AllowsUnexecutable {
		reason = cmp.Or(c.checkReceivable(transfer.Payee), decoded.checkExecutable(limits.HasUSDCGasFloor && transfer.Asset == nil))
	}
	if reason != nil {
		return chain.Accepted{}, reason
	}
	accepted, hash := decoded.describeTerms(), decoded.computeHash()
	accepted.Payload = hash[:]
	return accepted, nil
}

// DerivePayload returns the hash of transaction.
func (c *Chain) DerivePayload(transaction []byte) ([]byte, error) {
	decoded, err := c.spelling.decodeDocument(transaction)
	if err != nil {
		return nil, err
	}
	hash := decoded.computeHash()
	return hash[:], nil
}

// DeriveMemo implements chain.Chain. No transaction has a memo.
func (*Chain) DeriveMemo([]byte) []byte { return nil }

// VerifySignature reports whether signature, in the form that SignatureSize describes, is one of
// transaction by the key of address.
func VerifySignature(address api.Address, transaction, signature []byte) bool {
	signer, isValid := RecoverSigner(transaction, signature)
	return isValid && signer == address
}

// RecoverSigner returns the address from which the chain accepts signature for transaction.
func RecoverSigner(transaction, signature []byte) (_ api.Address, isValid bool) {
	decoded, err := decodeDocument(transaction)
	if err != nil {
		return api.Address{}, false
	}
	r, s, recoveryID, err := secec.ParseCompactRecoverableSignature(signature)
	if err != nil || recoveryID > 1 || s.IsGreaterThanHalfN() == 1 {
		return api.Address{}, false
	}
	hash := decoded.computeHash()
	key, err := secec.RecoverPublicKey(hash[:], r, s, recoveryID)
	if err != nil {
		return api.Address{}, false
	}
	return hashPublicKey(key), true
}

// VerifySignature implements chain.Chain.
func (*Chain) VerifySignature(address api.Address, transaction, signature []byte) bool {
	return VerifySignature(address, transaction, signature)
}

// DeriveTransactionID implements chain.Chain.
func (*Chain) DeriveTransactionID(transaction, signature []byte) api.TransactionID {
	signed, err := AttachSignature(transaction, signature)
	if err != nil {
		return nil
	}
	hash := computeKeccak(signed)
	return hash[:]
}

// checkTransfer compares the fields that both formats have.
func (c *Chain) checkTransfer(chainID *uint256.Int, token, payee api.Address, amount *uint256.Int, transfer chain.Transfer) *api.Reason {
	switch {
	case chainID.CmpUint64(c.settings.ChainID) != 0:
		return newReason(api.ReasonTransactionMismatch, "chain ID is %s, expected %d", chainID, c.settings.ChainID)
	case token != c.getToken(transfer):
		return newReason(api.ReasonTransactionMismatch, "token contract is %s, expected %s", token, c.getToken(transfer))
	case payee != transfer.Payee:
		return newReason(api.ReasonTransactionMismatch, "transaction pays %s, but the intent's payee is %s", payee, transfer.Payee)
	//guard:reject I1 chain.TestWithdrawalMatchesOnlyItsOwnTransfer
	case transfer.Asset != nil && !amount.Eq(transfer.Asset.Units.Int()):
		return newReason(api.ReasonTransactionMismatch, "transaction pays %s units, but the withdrawal has %s", amount, transfer.Asset.Units)
	case transfer.Asset == nil && amount.CmpUint64(uint64(transfer.Amount)) != 0:
		return newReason(api.ReasonTransactionMismatch, "transaction pays %s micro-dollars, but the intent's amount is %s", amount, transfer.Amount)
	}
	return nil
}

func newReason(code api.ReasonCode, format string, arguments ...any) *api.Reason {
	return &api.Reason{Code: code, Message: fmt.Sprintf(format, arguments...)}
}

func convertAddress(encoding []byte) api.Address {
	address := api.Address{Chain: api.ChainBase}
	copy(address.Bytes[:addressSize], encoding)
	return address
}

func encodeAddress(address api.Address) (encoding word) {
	copy(encoding[wordSize-addressSize:], address.Bytes[:addressSize])
	return encoding
}

func computeKeccak(data []byte) (hash word) {
	state := sha3.NewLegacyKeccak256()
	state.Write(data)
	state.Sum(hash[:0])
	return hash
}

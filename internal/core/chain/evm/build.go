package evm

import (
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/rlp"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// AuthorizationOptions holds the fields of an authorization that its transfer does not determine.
type AuthorizationOptions struct {
	// ValidAfter and ValidBefore are Unix times in seconds.
	ValidAfter, ValidBefore uint64
	Nonce                   [32]byte
}

// TransactionOptions holds the fields of an EIP-1559 transaction that its transfer does not determine.
// Fees are in wei.
type TransactionOptions struct {
	Nonce, GasLimit, MaxFeePerGas, MaxPriorityFeePerGas uint64
}

// DeriveNonce returns the EIP-3009 nonce for a request ID. The token keeps nonces for each sender, so a
// wallet's payments never collide, and all authorizations built for one request ID pay at most once.
func DeriveNonce(requestID string) [32]byte {
	return computeKeccak([]byte("cuvane-nonce-v1\n" + requestID))
}

// DeriveReference implements chain.Chain.
func (*Chain) DeriveReference(requestID string) []byte { return new(DeriveNonce(requestID))[:] }

// BuildAuthorization returns the typed data of an EIP-3009 authorization of transfer.
func (c *Chain) BuildAuthorization(transfer chain.Transfer, options AuthorizationOptions) ([]byte, error) {
	if err := checkAddresses(transfer); err != nil {
		return nil, err
	}
	return c.spelling.encodeAuthorization(new(c.makeAuthorization(transfer, options))), nil
}

// BuildTransaction returns an unsigned EIP-1559 transaction that makes transfer.
func (c *Chain) BuildTransaction(transfer chain.Transfer, options TransactionOptions) ([]byte, error) {
	if err := checkAddresses(transfer); err != nil {
		return nil, err
	}
	transaction := c.encodeCall(transfer, options)
	if _, err := decodeCall(transaction); err != nil {
		return nil, err
	}
	return transaction, nil
}

// AttachSignature returns the signed encoding, for eth_sendRawTransaction, of an unsigned EIP-1559
// transaction and its signature from the cluster.
func AttachSignature(transaction, signature []byte) ([]byte, error) {
	var fields []any
	if len(transaction) == 0 || transaction[0] != typeDynamicFee || rlp.DecodeBytes(transaction[1:], &fields) != nil {
		return nil, fmt.Errorf("transaction %#.16x is not an EIP-1559 transaction", transaction)
	}
	if len(signature) != SignatureSize {
		return nil, fmt.Errorf("signature has %d bytes, expected %d", len(signature), SignatureSize)
	}
	r, s := new(uint256.Int).SetBytes(signature[:wordSize]), new(uint256.Int).SetBytes(signature[wordSize:2*wordSize])
	encoding, err := rlp.EncodeToBytes(append(fields, signature[2*wordSize], r, s))
	return slices.Concat([]byte{typeDynamicFee}, encoding), err
}

func checkAddresses(transfer chain.Transfer) error {
	if transfer.Wallet.Chain != api.ChainBase || transfer.Payee.Chain != api.ChainBase {
		return fmt.Errorf("wallet %s and payee %s must be Base addresses", transfer.Wallet, transfer.Payee)
	}
	return nil
}

func (c *Chain) makeAuthorization(transfer chain.Transfer, options AuthorizationOptions) authorization {
	return authorization{
		domain: c.spelling.domain, from: transfer.Wallet, to: transfer.Payee, value: *uint256.NewInt(uint64(transfer.Amount)),
		validAfter: *uint256.NewInt(options.ValidAfter), validBefore: *uint256.NewInt(options.ValidBefore), nonce: options.Nonce,
	}
}

func (c *Chain) encodeCall(transfer chain.Transfer, options TransactionOptions) []byte {
	built := call{
		ChainID: *uint256.NewInt(c.settings.ChainID), Nonce: options.Nonce, GasLimit: options.GasLimit,
		MaxPriorityFeePerGas: *uint256.NewInt(options.MaxPriorityFeePerGas), MaxFeePerGas: *uint256.NewInt(options.MaxFeePerGas),
	}
	token, payee, units := c.getToken(transfer), transfer.Payee.Bytes[:addressSize], transfer.GetUnits().Int()
	if transfer.Asset.IsNative() {
		built.To, built.Value = [addressSize]byte(payee), *units
	} else {
		amount, data := units.Bytes32(), make([]byte, 0, transferDataSize)
		built.To, built.Data = [addressSize]byte(token.Bytes[:]), append(append(append(data, transferPrefix...), payee...), amount[:]...)
	}
	return built.encode()
}

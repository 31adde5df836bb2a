package evm

import (
	"errors"
	"fmt"

	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
)

// ReplayTerms holds the fields that keep a transaction from executing twice or too late.
type ReplayTerms struct {
	// Authorization is nil for an EIP-1559 transaction, which has AccountNonce instead.
	Authorization *AuthorizationOptions
	AccountNonce  uint64
}

// DecodeReplayTerms returns the terms of a transaction that Check accepted.
func DecodeReplayTerms(transaction []byte) (ReplayTerms, error) {
	decoded, err := decodeDocument(transaction)
	if err != nil {
		return ReplayTerms{}, err
	}
	var terms ReplayTerms
	switch d := decoded.(type) {
	case *authorization:
		terms.Authorization = &AuthorizationOptions{ValidAfter: d.validAfter.Uint64(), ValidBefore: d.validBefore.Uint64(), Nonce: d.nonce}
	case *call:
		terms.AccountNonce = d.Nonce
	}
	return terms, nil
}

// DecodeAmount returns what transaction pays to payee, in the token of any network.
func DecodeAmount(transaction []byte, payee api.Address) (api.Amount, error) {
	decoded, err := decodeDocument(transaction)
	if err != nil {
		return 0, err
	}
	var token, recipient api.Address
	var amount *uint256.Int
	switch d := decoded.(type) {
	case *authorization:
		token, recipient, amount = d.token, d.to, &d.value
	case *call:
		token, recipient, amount = d.decodeTransfer()
	}
	switch {
	case token == api.Address{} || !amount.IsUint64():
		return 0, errors.New("it transfers no USDC")
	case recipient != payee:
		return 0, fmt.Errorf("it pays %s, expected payee %s", recipient, payee)
	}
	return api.Amount(amount.Uint64()), nil
}

// ListSigners returns the sender of an authorization, and nothing for any other bytes.
func ListSigners(transaction []byte) []api.Address {
	decoded, err := decodeDocument(transaction)
	if d, isAuthorization := decoded.(*authorization); isAuthorization && err == nil {
		return []api.Address{d.from}
	}
	return nil
}

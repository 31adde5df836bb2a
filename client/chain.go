package client

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/crypto/eddsa"
)

// A signatureVerifier reports whether the chain would accept signature for transaction from address.
type signatureVerifier func(address api.Address, transaction, signature []byte) bool

// signatureVerifiers and a [TransactionBuilder] are all that the SDK needs to know about a chain.
var signatureVerifiers = map[api.Chain]signatureVerifier{
	api.ChainSolana: verifySolanaSignature,
	api.ChainBase:   evm.VerifySignature,
}

func verifySolanaSignature(address api.Address, message, signature []byte) bool {
	return eddsa.Verify(address.Bytes, message, signature)
}

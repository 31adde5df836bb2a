package verifier_test

import (
	"bytes"
	"math/big"
	"slices"
	"testing"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/crypto"
	"gitlab.com/yawning/secp256k1-voi/secec"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/chain"
	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/evm"
	"github.com/cuvane/cuvane/internal/verifier"
)

func TestBaseTransfersExecuteOnce(t *testing.T) {
	base, key := evm.New(cluster.NewDefaultBaseSettings()), must(secec.NewPrivateKey(bytes.Repeat([]byte{7}, 32)))
	sign := func(message []byte) []byte { // Each call gives another signature, as the cluster's rounds do.
		return must(key.Sign(nil, must(base.DerivePayload(message)), &secec.ECDSAOptions{Encoding: secec.EncodingCompactRecoverable}))
	}
	transfer := chain.Transfer{
		Wallet: must(base.DeriveAddress(key.PublicKey().Bytes())), Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Amount: api.Dollar,
	}
	authorize := func(validity time.Duration) []byte {
		return must(base.BuildAuthorization(transfer, evm.AuthorizationOptions{ValidBefore: uint64(time.Now().Add(validity).Unix())}))
	}
	authorization, sameNonce, expired := authorize(time.Hour), authorize(2*time.Hour), authorize(-time.Hour)
	call := must(base.BuildTransaction(transfer, evm.TransactionOptions{GasLimit: 1}))
	replacement := must(base.BuildTransaction(transfer, evm.TransactionOptions{GasLimit: 2}))
	first := sign(authorization)
	highS := common.BigToHash(new(big.Int).Sub(crypto.S256().Params().N, new(big.Int).SetBytes(first[32:64])))

	v := verifier.New()
	must(v.Fund(transfer.Wallet, 10*api.Dollar))
	for i, step := range []struct {
		message, signature []byte
		expected           verifier.Status
		paid               api.Amount
	}{
		{expired, sign(expired), verifier.StatusRejected, 0},
		{authorization, sign(sameNonce), verifier.StatusBadSignature, 0},
		{authorization, slices.Concat(first[:32], highS[:], []byte{first[64] ^ 1}), verifier.StatusBadSignature, 0},
		{authorization, first, verifier.StatusExecuted, api.Dollar},
		{append([]byte(" "), authorization...), first, verifier.StatusDuplicate, api.Dollar},
		{authorization, sign(authorization), verifier.StatusSecondSignature, api.Dollar},
		{sameNonce, sign(sameNonce), verifier.StatusRejected, api.Dollar},
		{call, first[:64], verifier.StatusBadSignature, api.Dollar},
		{call, first, verifier.StatusRejected, api.Dollar}, // It recovers an address without funds.
		{call, sign(call), verifier.StatusExecuted, 2 * api.Dollar},
		{call, sign(call), verifier.StatusSecondSignature, 2 * api.Dollar},
		{replacement, sign(replacement), verifier.StatusRejected, 2 * api.Dollar},
		{[]byte("{"), first, verifier.StatusRejected, 2 * api.Dollar},
	} {
		receipt := v.Submit(verifier.Submission{Chain: api.ChainBase, Message: step.message, Signature: step.signature})
		if paid := must(v.GetBalance(transfer.Payee)); receipt.Status != step.expected || paid != step.paid {
			t.Errorf("step %d: receipt is %+v and the payee has %s, expected %s and %s", i, receipt, paid, step.expected, step.paid)
		}
	}
}

package mockchain_test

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
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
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

	mock := mockchain.New()
	must(mock.Fund(transfer.Wallet, 10*api.Dollar))
	for i, step := range []struct {
		message, signature []byte
		expected           chainapi.Status
		paid               api.Amount
	}{
		{expired, sign(expired), chainapi.StatusRejected, 0},
		{authorization, sign(sameNonce), chainapi.StatusBadSignature, 0},
		{authorization, slices.Concat(first[:32], highS[:], []byte{first[64] ^ 1}), chainapi.StatusBadSignature, 0},
		{authorization, first, chainapi.StatusExecuted, api.Dollar},
		{append([]byte(" "), authorization...), first, chainapi.StatusDuplicate, api.Dollar},
		{authorization, sign(authorization), chainapi.StatusSecondSignature, api.Dollar},
		{sameNonce, sign(sameNonce), chainapi.StatusRejected, api.Dollar},
		{call, first[:64], chainapi.StatusBadSignature, api.Dollar},
		{call, first, chainapi.StatusRejected, api.Dollar}, // It recovers an address without funds.
		{call, sign(call), chainapi.StatusExecuted, 2 * api.Dollar},
		{call, sign(call), chainapi.StatusSecondSignature, 2 * api.Dollar},
		{replacement, sign(replacement), chainapi.StatusRejected, 2 * api.Dollar},
		{[]byte("{"), first, chainapi.StatusRejected, 2 * api.Dollar},
	} {
		receipt := mock.Submit(chainapi.SignedTransaction{Chain: api.ChainBase, Message: step.message, Signature: step.signature})
		if paid := must(mock.GetBalance(transfer.Payee)); receipt.Status != step.expected || paid != step.paid {
			t.Errorf("step %d: receipt is %+v and the payee has %s, expected %s and %s", i, receipt, paid, step.expected, step.paid)
		}
	}
}

package evm_test

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
)

func FuzzDeriveFee(f *testing.F) {
	for _, c := range slices.Concat(authorizationCases, callCases) {
		f.Add(c.transaction)
	}
	f.Fuzz(func(t *testing.T, transaction []byte) {
		accepted, reason := base.Check(transaction, transfer, chain.GetWidestLimits(0))
		for _, compact := range [][]byte{base.Compact(nil, transaction, transfer, requestID), base.Compact(nil, transaction, chain.Transfer{Wallet: transfer.Wallet, Payee: transfer.Payee}, requestID)} {
			if fee := evm.DeriveFee(compact); reason == nil && fee != accepted.Fee {
				t.Fatalf("compact form %x has the derived fee %d, expected %d", compact, fee, accepted.Fee)
			}
		}
	})
}

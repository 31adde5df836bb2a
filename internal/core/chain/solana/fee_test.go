package solana

import (
	"testing"

	"pgregory.net/rapid"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// checkDerivedFee compacts like the ledger, which describes every transfer by its intent.
func checkDerivedFee(t rapid.TB, transaction []byte, transfer chain.Transfer) {
	limits := chain.GetWidestLimits(0)
	limits.AllowsUnexecutable = true
	accepted, reason := New().Check(transaction, transfer, limits)
	compact := New().Compact(nil, transaction, chain.Transfer{Wallet: transfer.Wallet, Payee: transfer.Payee, Amount: transfer.Amount}, "order-1")
	if fee := DeriveFee(compact, &api.Intent{Payee: transfer.Payee, Amount: transfer.Amount}, "order-1"); reason == nil && fee != accepted.Fee {
		t.Fatalf("%x has the derived fee %d, expected %d", transaction, fee, accepted.Fee)
	}
}

func TestDerivedFeeIsThatOfTheCheck(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		asset := rapid.SampledFrom([]string{api.AssetUSDC, api.AssetUSDC, api.AssetSOL, key{9}.String()}).Draw(t, "asset")
		units := rapid.Uint64Range(1, 1<<40).Draw(t, "units")
		transfer := chain.NewWithdrawalTransfer(testTransfer.Wallet, &api.Withdrawal{Asset: asset, Payee: drawAddress(t, "payee"), Units: api.NewUnits(units)})
		options := BuildOptions{Memo: "order-1"}
		if rapid.Bool().Draw(t, "has options") {
			options.FeePayer = rapid.SampledFrom([]api.Address{{}, {Chain: api.ChainSolana, Bytes: key{7}}}).Draw(t, "fee payer")
			options.CreatePayeeAccount, options.WalletPaysRent = asset != api.AssetSOL && rapid.Bool().Draw(t, "create"), rapid.Bool().Draw(t, "pays rent")
			options.ComputeUnitLimit, options.ComputeUnitPrice = rapid.Uint32Max(1e6).Draw(t, "limit"), rapid.SampledFrom([]uint64{0, 7, units}).Draw(t, "price")
		}
		transaction, err := BuildTransfer(transfer, options)
		if err != nil {
			t.Skip(err)
		}
		checkDerivedFee(t, transaction, transfer)
	})
}

func FuzzDeriveFee(f *testing.F) {
	for _, c := range loadCases(f) {
		f.Add(c.Message)
	}
	f.Fuzz(func(t *testing.T, transaction []byte) { checkDerivedFee(t, transaction, testTransfer) })
}

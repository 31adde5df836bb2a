package solana

import (
	"math"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

func TestSponsorLosesOnlyTheFee(t *testing.T) {
	newAddress := func(first byte) api.Address { return api.Address{Chain: api.ChainSolana, Bytes: [32]byte{first}} }
	wallet, payee, sponsor, other := newAddress(1), newAddress(2), newAddress(3), newAddress(4)
	const maxFee, rejected = 10_100, math.MaxUint64
	expectFee := func(name string, message []byte, transfer chain.Transfer, expected uint64) {
		fee, err := New().CheckSponsorship(message, transfer, sponsor, maxFee)
		if (err != nil) != (expected == rejected) || err == nil && fee != expected {
			t.Errorf("%s: the result is %d and %v, expected %d", name, fee, err, expected)
		}
	}
	for name, test := range map[string]struct {
		wallet  api.Address
		options BuildOptions
		fee     uint64
	}{
		"plain":              {wallet, BuildOptions{FeePayer: sponsor}, 10_000},
		"wallet pays":        {wallet, BuildOptions{}, 0},
		"wallet pays rent":   {wallet, BuildOptions{FeePayer: sponsor, CreatePayeeAccount: true, WalletPaysRent: true}, 10_000},
		"maximum fee":        {wallet, BuildOptions{FeePayer: sponsor, ComputeUnitLimit: 100_000, ComputeUnitPrice: 1000}, maxFee},
		"higher fee":         {wallet, BuildOptions{FeePayer: sponsor, ComputeUnitLimit: 100_000, ComputeUnitPrice: 1001}, rejected},
		"much higher fee":    {wallet, BuildOptions{FeePayer: sponsor, ComputeUnitPrice: 1e12}, rejected},
		"overflowing fee":    {wallet, BuildOptions{FeePayer: sponsor, ComputeUnitLimit: maxComputeUnits, ComputeUnitPrice: math.MaxUint64}, rejected},
		"sponsor pays rent":  {wallet, BuildOptions{FeePayer: sponsor, CreatePayeeAccount: true}, rejected},
		"another fee payer":  {wallet, BuildOptions{FeePayer: other}, rejected},
		"sponsor's own USDC": {sponsor, BuildOptions{}, rejected},
	} {
		transfer := chain.Transfer{Wallet: test.wallet, Payee: payee, Amount: 1}
		message, err := BuildTransfer(transfer, test.options)
		if err != nil {
			t.Fatal(err)
		}
		expectFee(name, message, transfer, test.fee)
	}

	transfer, feePayer := chain.Transfer{Wallet: wallet, Payee: payee, Amount: 1}, account{sponsor.Bytes, accessSign | accessWrite}
	theft := chain.Transfer{Wallet: sponsor, Payee: payee, Asset: &chain.Asset{Units: api.NewUnits(1)}}
	New().completeTransfer(&transfer)
	New().completeTransfer(&theft)
	for name, added := range map[string]uncompiledInstruction{"sponsor's SOL": New().newTransferInstruction(theft), "third signer": {memoProgram, []account{{other.Bytes, accessSign}}, nil}} {
		expectFee(name, compileMessage(feePayer, []uncompiledInstruction{New().newTransferInstruction(transfer), added}, [32]byte{}), transfer, rejected)
	}
}

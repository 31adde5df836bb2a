package client_test

import (
	"context"
	"testing"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
)

// The cluster accepts a gas limit of 34,000, which is less than USDC's proxy and transfer use.
func TestBuilderRaisesAGasLimitThatUSDCExceeds(t *testing.T) {
	agent := newFixture(t).agent
	for requested, expected := range map[uint64]uint64{0: 100_000, 34_000: 65_000, 46_000: 65_000, 70_000: 70_000} {
		builder := agent.NewBaseTransferBuilder(func(context.Context, api.Address) (client.BaseTransactionOptions, error) {
			return client.BaseTransactionOptions{GasLimit: requested, MaxFeePerGas: 1}, nil
		})
		intent := api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{2}}, Amount: 1}
		transaction := must(builder.BuildTransaction(t.Context(), api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, "order", intent))
		var fields struct {
			ChainID, Nonce, Tip, FeeCap, GasLimit uint64
			Rest                                  []rlp.RawValue `rlp:"tail"`
		}
		if err := rlp.DecodeBytes(transaction[1:], &fields); err != nil || fields.GasLimit != expected {
			t.Errorf("GasLimit %d gives %d and %v, expected %d", requested, fields.GasLimit, err, expected)
		}
	}
}

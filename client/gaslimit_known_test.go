package client_test

import (
	"context"
	"errors"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The cluster accepts this gas limit, which is less than USDC's proxy and transfer use.
func TestBuilderRejectsAGasLimitThatUSDCExceeds(t *testing.T) {
	builder := newFixture(t).agent.NewBaseTransferBuilder(func(context.Context, api.Address) (client.BaseTransactionOptions, error) {
		return client.BaseTransactionOptions{GasLimit: 34_000, MaxFeePerGas: 1}, nil
	})
	intent := api.Intent{Asset: api.AssetUSDC, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{2}}, Amount: 1}
	var violation error
	if _, err := builder.BuildTransaction(t.Context(), api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, "order", intent); err == nil {
		violation = errors.New("the builder accepts a gas limit of 34,000")
	}
	knownbug.ExpectFailure(t, violation)
}

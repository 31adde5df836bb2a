package client_test

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestOwnBytesWithTooLittleGasForANewPayeeAreInvalid(t *testing.T) {
	network := evm.New(cluster.NewDefaultBaseSettings())
	payment := chain.Transfer{Wallet: api.Address{Chain: api.ChainBase, Bytes: [32]byte{1}}, Payee: api.Address{Chain: api.ChainBase, Bytes: [32]byte{2}}, Amount: 1}
	transaction := must(network.BuildTransaction(payment, evm.TransactionOptions{GasLimit: 46_000, MaxFeePerGas: 1}))
	var violation error
	if _, reason := network.Check(transaction, payment, chain.Limits{MaxFeeWei: 1e9, HasUSDCGasFloor: true, Now: time.Now().UnixMilli()}); reason == nil {
		violation = errors.New("the cluster accepts a gas limit of 46,000")
	}
	knownbug.ExpectFailure(t, violation)
}

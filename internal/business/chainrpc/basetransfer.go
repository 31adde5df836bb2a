package chainrpc

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/evm"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	transferGasLimit = 100_000
	// maxTransferSize is above the size of any unsigned EIP-1559 transfer.
	maxTransferSize = 200
	// gasPriceOracle is the OP Stack's contract that computes the fee for a transaction's data on L1.
	gasPriceOracle = "0x420000000000000000000000000000000000000F"
)

var (
	transferSelector   = crypto.Keccak256([]byte("transfer(address,uint256)"))[:4]
	l1FeeBoundSelector = crypto.Keccak256([]byte("getL1FeeUpperBound(uint256)"))[:4]
)

func encodeAddress(address api.Address) []byte {
	return common.LeftPadBytes(address.Bytes[:common.AddressLength], common.HashLength)
}

func encodeUnits(units api.Units) []byte { return units.Int().PaddedBytes(common.HashLength) }

// PrepareBaseTransfer returns the gas limit and the fees with which transfer would execute now for at most
// maxFee wei. The fees leave room for the L1 data fee to double and, as far as maxFee and the balance allow, the gas price.
func (c *Client) PrepareBaseTransfer(ctx context.Context, settings cluster.BaseSettings, transfer chain.Transfer, maxFee uint64) (options client.BaseTransactionOptions, err error) {
	fetch := func(method string) uint64 {
		var value hexutil.Uint64
		if err == nil {
			value, err = Call[hexutil.Uint64](ctx, c, method)
		}
		return uint64(value)
	}
	err = c.SimulateBaseTransfer(ctx, settings, transfer)
	gasPrice, priorityFee := fetch("eth_gasPrice"), fetch("eth_maxPriorityFeePerGas")
	if err != nil {
		return options, err
	}
	feeCap, err := c.selectFeeCap(ctx, transfer, gasPrice, maxFee)
	return client.BaseTransactionOptions{GasLimit: transferGasLimit, MaxFeePerGas: feeCap, MaxPriorityFeePerGas: min(priorityFee, feeCap)}, err
}

// FetchL1FeeReserve returns twice the most that the data of a transaction of size bytes costs now. No field of a
// transaction limits that fee.
func (c *Client) FetchL1FeeReserve(ctx context.Context, size uint64) (*uint256.Int, error) {
	data := hexutil.Bytes(slices.Concat(l1FeeBoundSelector, encodeUnits(api.NewUnits(size))))
	l1Fee, err := Call[hexutil.Bytes](ctx, c, "eth_call", map[string]any{"to": gasPriceOracle, "data": data}, "latest")
	reserve := new(uint256.Int).SetBytes(l1Fee)
	return reserve.Lsh(reserve, 1), err
}

func (c *Client) selectFeeCap(ctx context.Context, transfer chain.Transfer, gasPrice, maxFee uint64) (uint64, error) {
	balance, err := c.fetchETHBalance(ctx, transfer.Wallet)
	if err != nil {
		return 0, err
	}
	l1Reserve, err := c.FetchL1FeeReserve(ctx, maxTransferSize)
	if err != nil {
		return 0, err
	}
	requiredFee, available := uint256.NewInt(gasPrice), balance.Int()
	requiredFee.Add(requiredFee.Mul(requiredFee, uint256.NewInt(transferGasLimit)), l1Reserve)
	if transfer.Asset.IsNative() {
		if _, isNegative := available.SubOverflow(available, transfer.Asset.Units.Int()); isNegative {
			available.Clear()
		}
	}
	switch {
	case requiredFee.GtUint64(maxFee):
		return 0, fmt.Errorf("%w: gas and the L1 data fee need up to %s wei, and the maximum fee is %d", ErrCannotExecute, requiredFee, maxFee)
	case requiredFee.Gt(available):
		return 0, fmt.Errorf("%w: gas and the L1 data fee need up to %s wei, and the wallet has %s for them", ErrCannotExecute, requiredFee, available)
	case available.LtUint64(maxFee):
		maxFee = available.Uint64()
	}
	return min(2*gasPrice, (maxFee-l1Reserve.Uint64())/transferGasLimit), nil
}

// SimulateBaseTransfer returns ErrCannotExecute if transfer would fail now.
func (c *Client) SimulateBaseTransfer(ctx context.Context, settings cluster.BaseSettings, transfer chain.Transfer) error {
	call, token := map[string]any{"from": transfer.Wallet.String(), "gas": hexutil.Uint64(transferGasLimit)}, evm.New(settings).GetUSDCAddress()
	if transfer.Asset != nil {
		token = transfer.Asset.Token
	}
	if transfer.Asset.IsNative() {
		call["to"], call["value"] = transfer.Payee.String(), transfer.Asset.Units.Int().Hex()
	} else {
		call["to"], call["data"] = token.String(), hexutil.Bytes(slices.Concat(transferSelector, encodeAddress(transfer.Payee), encodeUnits(transfer.GetUnits())))
	}
	result, err := Call[hexutil.Bytes](ctx, c, "eth_call", call, "latest")
	switch {
	case errors.Is(err, ErrNoResult):
		return fmt.Errorf("%w: its simulation failed: %w", ErrCannotExecute, err)
	case err != nil || transfer.Asset.IsNative() || bytes.Equal(result, encodeUnits(api.NewUnits(1))):
		return err
	case len(result) > 0:
		return fmt.Errorf("%w: transfer of token %s returns %.80s, expected true", ErrCannotExecute, token, result)
	}
	// Some tokens return nothing on success, and so does an address without code.
	code, err := Call[hexutil.Bytes](ctx, c, "eth_getCode", token.String(), "latest")
	if err == nil && len(code) == 0 {
		return fmt.Errorf("%w: token %s has no contract on this chain", ErrCannotExecute, token)
	}
	return err
}

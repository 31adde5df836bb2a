package settlement

import (
	"bytes"
	"context"
	"errors"
	"sync"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/common/lru"
	"github.com/ethereum/go-ethereum/crypto"
	"github.com/holiman/uint256"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

const cachedTransactionCount = 256

var transferTopic = crypto.Keccak256Hash([]byte("Transfer(address,address,uint256)"))

type (
	baseBlock struct {
		Number, Timestamp hexutil.Uint64
		Hash              common.Hash
	}
	baseLog struct {
		Address         common.Address
		Topics          []common.Hash
		Data            hexutil.Bytes
		LogIndex        hexutil.Uint64
		TransactionHash common.Hash
	}
	baseReceipt struct {
		BlockNumber, Status *hexutil.Uint64
		Logs                []baseLog
	}
)

type baseChecker struct {
	rpc          *chainrpc.Client
	listPayments PaymentLister
	token        common.Address
	finalized    baseBlock
	// blockTimes maps a block's number to its Unix time.
	blockTimes sync.Map
	// nonceIndexes maps a wallet's address to its NonceIndex.
	nonceIndexes sync.Map
	// receipts and calls are keyed by transaction ID. One transaction can hold many authorizations.
	receipts *lru.Cache[string, *baseReceipt]
	calls    *lru.Cache[string, []chainrpc.ContractCall]
}

func newBaseChecker(ctx context.Context, rpc *chainrpc.Client, settings cluster.BaseSettings, listPayments PaymentLister) (*baseChecker, error) {
	err := rpc.CheckChainID(ctx, settings.ChainID)
	if err != nil {
		return nil, err
	}
	c := &baseChecker{rpc: rpc, listPayments: listPayments, token: settings.Token}
	c.receipts, c.calls = lru.NewCache[string, *baseReceipt](cachedTransactionCount), lru.NewCache[string, []chainrpc.ContractCall](cachedTransactionCount)
	c.finalized, err = chainrpc.Call[baseBlock](ctx, rpc, "eth_getBlockByNumber", "finalized", false)
	return c, err
}

func encodeAddress(address api.Address) common.Hash {
	return common.BytesToHash(address.Bytes[:common.AddressLength])
}

func encodeInteger(value uint64) []byte { return uint256.NewInt(value).PaddedBytes(common.HashLength) }

func (c *baseChecker) checkTransfer(ctx context.Context, transfer *Transfer) (Result, error) {
	if transfer.Base.Authorization != nil {
		return c.checkAuthorization(ctx, transfer)
	}
	return c.checkTransaction(ctx, transfer)
}

func (c *baseChecker) getEvidenceBlock(*Transfer) uint64 { return uint64(c.finalized.Number) }

// readState calls method on the state of the finalized block or, if the server has pruned that, of its latest block.
// A nonce that is unused there is unused in the finalized block too. The hash keeps a lagging replica from answering.
func readState[T any](ctx context.Context, c *baseChecker, method string, argument any) (_ T, isFinalized bool, _ error) {
	value, err := chainrpc.Call[T](ctx, c.rpc, method, argument, c.finalized.Number)
	if !errors.Is(err, chainrpc.ErrNoResult) || errors.Is(err, chainrpc.ErrServerFault) {
		return value, true, err
	}
	latest, latestError := chainrpc.Call[baseBlock](ctx, c.rpc, "eth_getBlockByNumber", "latest", false)
	if latestError != nil || latest.Number < c.finalized.Number {
		return value, true, err
	}
	value, err = chainrpc.Call[T](ctx, c.rpc, method, argument, map[string]any{"blockHash": latest.Hash, "requireCanonical": true})
	return value, false, err
}

// fetchFinalizedReceipt returns nil unless the server shows the transaction in a finalized block.
func (c *baseChecker) fetchFinalizedReceipt(ctx context.Context, transactionID string) (*baseReceipt, error) {
	if receipt, isCached := c.receipts.Get(transactionID); isCached {
		return receipt, nil
	}
	receipt, err := chainrpc.CallOptional[baseReceipt](ctx, c.rpc, "eth_getTransactionReceipt", transactionID)
	if receipt == nil || receipt.Status == nil || receipt.BlockNumber == nil || *receipt.BlockNumber > c.finalized.Number {
		return nil, err
	}
	c.receipts.Add(transactionID, receipt)
	return receipt, nil
}

func (l *baseLog) isTransferFrom(token common.Address, wallet api.Address) bool {
	return l.Address == token && len(l.Topics) == 3 && l.Topics[0] == transferTopic && l.Topics[1] == encodeAddress(wallet) && len(l.Data) == common.HashLength
}

// matchesPayment reports whether a Transfer event has payment's payee and quantity.
func (l *baseLog) matchesPayment(payment *api.Payment) bool {
	units := api.NewUnits(uint64(payment.Intent.Amount))
	if payment.Withdrawal != nil {
		units = payment.Withdrawal.Units
	}
	return l.Topics[2] == encodeAddress(payment.Intent.Payee) && bytes.Equal(l.Data, units.Int().PaddedBytes(common.HashLength))
}

package relay

import (
	"context"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

// receiptTimeout is how long a server may lack the receipt of a transaction whose nonce it reports as used.
const receiptTimeout = 5 * time.Second

type batchReceipt struct {
	TransactionHash                                common.Hash
	BlockNumber, GasUsed, EffectiveGasPrice, L1Fee hexutil.Uint64
	Logs                                           []struct {
		Address common.Address
		Topics  []common.Hash
	}
}

// finishBatch charges the fee of a batch whose nonce is used. The deliveries that it did not execute become unsent again.
func (b *baseBroadcaster) finishBatch(ctx context.Context, mined *batch) error {
	receipt, err := b.findReceipt(ctx, mined)
	if mined.nonceUsedAt.IsZero() {
		mined.nonceUsedAt = time.Now()
	}
	if err != nil || receipt == nil && time.Since(mined.nonceUsedAt) < receiptTimeout {
		return err
	}
	changes := changeSet{mined.formatKey(): nil}
	b.updateDeliveries(mined.deliveries, changes, func(_ int, d *delivery) {
		if d.isInBatch = false; receipt == nil {
			b.chargeFee(d, d.SignedFee, changes)
			return
		}
		b.chargeFee(d, mined.getFeeShare(uint64(receipt.GasUsed*receipt.EffectiveGasPrice+receipt.L1Fee)), changes)
		if receipt.hasUsedNonce(b.manifest.Base.Token, d) {
			d.recordInclusion(receipt.TransactionHash.Hex(), uint64(receipt.BlockNumber))
		}
	})
	delete(b.batches, mined.Nonce)
	return nil
}

func (b *baseBroadcaster) findReceipt(ctx context.Context, mined *batch) (*batchReceipt, error) {
	for _, hash := range slices.Backward(mined.Hashes) {
		if receipt, err := chainrpc.CallOptional[batchReceipt](ctx, b.rpc, "eth_getTransactionReceipt", hash); receipt != nil || err != nil {
			return receipt, err
		}
	}
	return nil, nil
}

func (r *batchReceipt) hasUsedNonce(token common.Address, d *delivery) bool {
	topics := []common.Hash{settlement.AuthorizationUsedTopic, common.BytesToHash(convertAddress(d.Wallet).Bytes()), getAuthorization(d).Nonce}
	for _, log := range r.Logs {
		if log.Address == token && slices.Equal(log.Topics, topics) {
			return true
		}
	}
	return false
}

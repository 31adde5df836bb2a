package relay

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/api"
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

// batchInclusion is a transaction in a block that is not finalized, and what each of its deliveries was charged.
type batchInclusion struct {
	Hash        common.Hash `json:"hash"`
	Block       uint64      `json:"block"`
	DeliveryIDs []api.Hash  `json:"delivery_ids"`
	FeeShare    uint64      `json:"fee_share"`
}

// fetchNextNonce corrects the count of a lagging server by the receipts of mined batches. One without its receipt has
// probably lost its block, and is sent again, which does no harm otherwise.
func (b *baseBroadcaster) fetchNextNonce(ctx context.Context) (uint64, error) {
	count, err := b.rpc.FetchTransactionCount(ctx, b.gasAddress, "latest")
	if err != nil {
		return 0, err
	}
	for _, nonce := range slices.Backward(slices.Sorted(maps.Keys(b.minedBatches))) {
		if nonce < count {
			break
		}
		receipt, err := chainrpc.CallOptional[batchReceipt](ctx, b.rpc, "eth_getTransactionReceipt", b.minedBatches[nonce].Inclusion.Hash)
		if receipt != nil || err != nil {
			return nonce + 1, err
		}
		b.reopenBatch(b.minedBatches[nonce].batchRecord)
	}
	return count, nil
}

// reopenBatch undoes finishBatch.
func (b *baseBroadcaster) reopenBatch(record batchRecord) {
	dropped, changes := record.Inclusion, changeSet{record.formatKey(): &record}
	record.Inclusion = nil
	b.updateDeliveries(b.findDeliveries(dropped.DeliveryIDs), changes, func(_ int, d *delivery) {
		if d.TransactionID == dropped.Hash.Hex() {
			b.forgetInclusion(d, changes)
		}
		spent := d.account.getSpent()
		d.SignedFee = dropped.FeeShare
		b.setSpentFees(d, spent-min(spent, dropped.FeeShare), changes)
	})
	delete(b.minedBatches, record.Nonce)
	b.restoreBatch(record)
}

// finishBatch charges the fee of a batch whose nonce is used. The deliveries that it did not execute become unsent again.
func (b *baseBroadcaster) finishBatch(ctx context.Context, mined *batch) error {
	receipt, content, err := b.findReceipt(ctx, mined)
	if mined.nonceUsedAt.IsZero() {
		mined.nonceUsedAt = time.Now()
	}
	if err != nil || receipt == nil && time.Since(mined.nonceUsedAt) < receiptTimeout {
		return err
	}
	changes := changeSet{mined.formatKey(): nil}
	if delete(b.batches, mined.Nonce); receipt == nil {
		b.updateDeliveries(mined.deliveries, changes, func(_ int, d *delivery) {
			d.isInBatch = false
			b.chargeFee(d, d.SignedFee, changes)
		})
		return nil
	}
	feeShare := content.getFeeShare(uint64(receipt.GasUsed*receipt.EffectiveGasPrice + receipt.L1Fee))
	mined.Inclusion = &batchInclusion{receipt.TransactionHash, uint64(receipt.BlockNumber), content.DeliveryIDs, feeShare}
	b.minedBatches[mined.Nonce], changes[mined.formatKey()] = &batch{batchRecord: mined.batchRecord}, &mined.batchRecord
	b.updateDeliveries(b.findDeliveries(content.DeliveryIDs), changes, func(_ int, d *delivery) {
		if b.chargeFee(d, feeShare, changes); receipt.hasUsedNonce(b.manifest.Base.Token, d) {
			b.recordInclusion(d, receipt.TransactionHash.Hex(), uint64(receipt.BlockNumber))
		}
	})
	b.updateDeliveries(mined.deliveries, nil, func(_ int, d *delivery) { d.isInBatch = false })
	return nil
}

// findReceipt also returns the content of the receipt's transaction.
func (b *baseBroadcaster) findReceipt(ctx context.Context, mined *batch) (*batchReceipt, batchContent, error) {
	for _, content := range slices.Concat([]batchContent{mined.batchContent}, mined.Replaced) {
		for _, hash := range slices.Backward(content.Hashes) {
			if receipt, err := chainrpc.CallOptional[batchReceipt](ctx, b.rpc, "eth_getTransactionReceipt", hash); receipt != nil || err != nil {
				return receipt, content, err
			}
		}
	}
	return nil, batchContent{}, nil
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

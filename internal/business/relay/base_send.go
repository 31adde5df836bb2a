package relay

import (
	"context"
	"errors"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

func raiseFee(fee uint64) uint64 { return fee + fee/8 + 1 }

// selectFees returns the fees of the batch's next transaction. A pool replaces a transaction only if both fees rise by a tenth.
func (p *batch) selectFees(market gasFees, maxFeePerGas uint64) gasFees {
	var least gasFees
	if len(p.Hashes) > 0 {
		least = gasFees{raiseFee(p.Fees.Cap), raiseFee(p.Fees.Tip)}
		isBelowMarket := p.Fees.Cap < market.Cap/2
		if least.Cap > maxFeePerGas || !isBelowMarket && time.Since(p.pricedAt) < repriceInterval {
			return p.Fees
		}
	}
	feeCap := max(least.Cap, market.Cap)
	if raiseFee(feeCap) > maxFeePerGas { // No replacement could follow this one.
		feeCap = maxFeePerGas
	}
	return gasFees{feeCap, min(max(least.Tip, market.Tip), feeCap)}
}

// sendBatch is the only use of the gas key. Its transactions have no value and call only Multicall3.
func (b *baseBroadcaster) sendBatch(ctx context.Context, pending *batch, market gasFees, maxFeePerGas uint64) error {
	if time.Now().Before(pending.nextSendAt) {
		return nil
	}
	// Batches that were resent in a fixed order could always meet the same faulty server behind a load balancer.
	pending.nextSendAt = time.Now().Add(minRetryDelay/2 + rand.N(minRetryDelay))
	pending.Fees = pending.selectFees(market, maxFeePerGas)
	chainID := new(big.Int).SetUint64(b.manifest.Base.ChainID)
	transaction, err := types.SignNewTx(b.gasKey, types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: pending.Nonce, To: &chainrpc.MulticallAddress, Data: pending.Data, Gas: pending.getGasLimit(),
		GasFeeCap: new(big.Int).SetUint64(pending.Fees.Cap), GasTipCap: new(big.Int).SetUint64(pending.Fees.Tip),
	})
	if err != nil {
		return err
	}
	if !slices.Contains(pending.Hashes, transaction.Hash()) { // The signature is deterministic.
		pending.Hashes, pending.pricedAt = append(pending.Hashes, transaction.Hash()), time.Now()
		changes := changeSet{pending.formatKey(): &pending.batchRecord}
		b.updateDeliveries(pending.deliveries, changes, func(_ int, d *delivery) {
			d.SignedFee, changes[b.formatDeliveryKey(d)] = pending.getFeeShare(transaction.Cost().Uint64()), &d.deliveryRecord
		})
	}
	encoded, err := transaction.MarshalBinary()
	if err := errors.Join(err, b.store.syncChanges()); err != nil {
		return err
	}
	_, err = chainrpc.Call[string](ctx, b.rpc, "eth_sendRawTransaction", hexutil.Bytes(encoded))
	if errors.Is(err, chainrpc.ErrNoResult) { // A server also rejects a transaction that it already has.
		if isKnown, _ := b.rpc.HasBaseTransaction(ctx, transaction.Hash().Hex()); isKnown {
			err = nil
		}
	}
	if pending.sendError = err; err == nil {
		pending.rejectionCount = 0
	} else if selectServerFault(err) == nil {
		pending.rejectionCount++
	}
	return err
}

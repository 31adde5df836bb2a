package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/big"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"
	"github.com/ethereum/go-ethereum/core/types"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

const (
	// The gas limit is fixed, because an estimate is met as well if calls fail for lack of gas.
	gasPerBatch         = 50_000
	gasPerAuthorization = 100_000
	// maxBatchSize keeps a transaction below the limit of 2^24 gas of EIP-7825.
	maxBatchSize = 150
	// maxPendingBatches is the number of transactions of one account that geth's and reth's pools keep by default.
	maxPendingBatches = 16
	// repriceInterval is how long a batch waits for a block before its fees rise.
	repriceInterval = 10 * time.Second
	batchKeyPrefix  = "base/batch/"
)

// batchRecord describes the transactions that the gas key has signed with one account nonce. They differ only in their fees.
type batchRecord struct {
	Nonce       uint64     `json:"nonce"`
	DeliveryIDs []api.Hash `json:"delivery_ids"`
	Data        []byte     `json:"data"`
	// Fees belongs to the last of Hashes.
	Fees   gasFees       `json:"fees"`
	Hashes []common.Hash `json:"hashes"`
}

// gasFees is in wei for each unit of gas.
type gasFees struct {
	Cap uint64 `json:"cap"`
	Tip uint64 `json:"tip"`
}

type batch struct {
	batchRecord
	deliveries           []*delivery
	pricedAt, nextSendAt time.Time
	// nonceUsedAt is when the relay first saw that a block has used the nonce.
	nonceUsedAt time.Time
}

func (r *batchRecord) formatKey() string { return fmt.Sprint(batchKeyPrefix, r.Nonce) }

func (r *batchRecord) getGasLimit() uint64 {
	return gasPerBatch + gasPerAuthorization*uint64(len(r.DeliveryIDs))
}

// getFeeShare divides fee among the deliveries, and rounds up.
func (r *batchRecord) getFeeShare(fee uint64) uint64 {
	count := uint64(len(r.DeliveryIDs))
	return (fee + count - 1) / count
}

func (b *baseBroadcaster) loadBatches() error {
	records, err := readValues[batchRecord](b.store, batchKeyPrefix)
	for _, record := range records {
		loaded := &batch{batchRecord: record, pricedAt: time.Now()}
		for _, id := range record.DeliveryIDs {
			if d := b.deliveries[id]; d != nil {
				d.isInBatch, loaded.deliveries = true, append(loaded.deliveries, d)
			}
		}
		b.batches[record.Nonce] = loaded
	}
	return err
}

// advanceBatches takes the next nonce from the chain each time, so that a reorganization, a lagging server or another
// user of the key leaves no lasting gap.
func (b *baseBroadcaster) advanceBatches(ctx context.Context) error {
	unsent := b.selectUnsent()
	if len(unsent) == 0 && len(b.batches) == 0 {
		return nil
	}
	nextNonce, err := b.rpc.FetchTransactionCount(ctx, b.gasAddress, "latest")
	if err != nil {
		return err
	}
	var receiptError error
	endNonce := nextNonce
	for _, nonce := range slices.Sorted(maps.Keys(b.batches)) {
		if endNonce = max(endNonce, nonce+1); nonce < nextNonce {
			receiptError = errors.Join(receiptError, b.finishBatch(ctx, b.batches[nonce]))
		}
	}
	return errors.Join(receiptError, b.sendBatches(ctx, unsent, nextNonce, endNonce))
}

// sendBatches has a transaction sent for every nonce up to endNonce, even an empty one, and for further nonces while unsent lasts.
func (b *baseBroadcaster) sendBatches(ctx context.Context, unsent []*delivery, nextNonce, endNonce uint64) error {
	marketFees, err := b.fetchMarketFees(ctx)
	if err != nil {
		return err
	}
	for nonce := nextNonce; nonce < nextNonce+maxPendingBatches; nonce++ {
		if b.batches[nonce] == nil {
			var executable []*delivery
			for len(executable) == 0 && len(unsent) > 0 {
				count := min(len(unsent), maxBatchSize)
				if executable, err = b.selectExecutable(ctx, unsent[:count]); err != nil {
					return err
				}
				unsent = unsent[count:]
			}
			if len(executable) == 0 && nonce >= endNonce {
				return nil
			}
			if err := b.addBatch(nonce, executable); err != nil {
				return err
			}
		}
		if err := b.sendBatch(ctx, b.batches[nonce], marketFees); err != nil {
			return err
		}
	}
	return nil
}

// fetchMarketFees leaves room for the base fee to double.
func (b *baseBroadcaster) fetchMarketFees(ctx context.Context) (gasFees, error) {
	baseFee, err := b.fetchBaseFee(ctx)
	if err != nil {
		return gasFees{}, err
	}
	tip, err := chainrpc.Call[hexutil.Uint64](ctx, b.rpc, "eth_maxPriorityFeePerGas")
	return gasFees{Cap: 2*baseFee + uint64(tip), Tip: uint64(tip)}, err
}

// selectExecutable returns the deliveries that succeed in a simulation and have a reserved fee.
func (b *baseBroadcaster) selectExecutable(ctx context.Context, deliveries []*delivery) (executable []*delivery, _ error) {
	data, err := encodeBatch(b.manifest.Base.Token, deliveries)
	if err != nil {
		return nil, err
	}
	output, err := chainrpc.Call[hexutil.Bytes](ctx, b.rpc, "eth_call", map[string]any{"to": multicallAddress, "data": hexutil.Bytes(data)}, "latest")
	if err != nil {
		return nil, err
	}
	failures, err := decodeFailures(output, len(deliveries))
	if err != nil {
		return nil, err
	}
	b.updateDeliveries(deliveries, nil, func(i int, d *delivery) {
		if failures[i] == nil && d.ReservedFee < b.settings.MaxFee {
			failures[i] = b.checkBudget(d.account, b.settings.MaxFee-d.ReservedFee, 0)
		}
		if d.recordAttempt(failures[i]); failures[i] == nil {
			b.setReservedFee(d, b.settings.MaxFee)
			d.isInBatch, executable = true, append(executable, d)
		} else {
			b.setReservedFee(d, 0) // Otherwise unfunded authorizations would hold the gas balance against all businesses.
		}
	})
	return executable, nil
}

func (b *baseBroadcaster) addBatch(nonce uint64, deliveries []*delivery) error {
	data, err := encodeBatch(b.manifest.Base.Token, deliveries)
	if err != nil {
		return err
	}
	added := &batch{batchRecord: batchRecord{Nonce: nonce, Data: data}, deliveries: deliveries}
	for _, d := range deliveries {
		added.DeliveryIDs = append(added.DeliveryIDs, d.ID)
	}
	b.batches[nonce] = added
	return nil
}

// selectFees returns the fees of the batch's next transaction. A pool replaces a transaction only if both fees rise by a tenth.
func (p *batch) selectFees(market gasFees, maxFeePerGas uint64) gasFees {
	var least gasFees
	if len(p.Hashes) > 0 {
		least = gasFees{p.Fees.Cap + p.Fees.Cap/8 + 1, p.Fees.Tip + p.Fees.Tip/8 + 1}
		isBelowMarket := p.Fees.Cap < market.Cap/2
		if least.Cap > maxFeePerGas || !isBelowMarket && time.Since(p.pricedAt) < repriceInterval {
			return p.Fees
		}
	}
	feeCap := min(max(least.Cap, market.Cap), maxFeePerGas)
	return gasFees{feeCap, min(max(least.Tip, market.Tip), feeCap)}
}

// sendBatch is the only use of the gas key. Its transactions have no value and call only Multicall3.
func (b *baseBroadcaster) sendBatch(ctx context.Context, pending *batch, market gasFees) error {
	if time.Now().Before(pending.nextSendAt) {
		return nil
	}
	// Batches that were resent in a fixed order could always meet the same faulty server behind a load balancer.
	pending.nextSendAt = time.Now().Add(minRetryDelay/2 + rand.N(minRetryDelay))
	pending.Fees = pending.selectFees(market, b.getMaxFeePerGas())
	chainID := new(big.Int).SetUint64(b.manifest.Base.ChainID)
	transaction, err := types.SignNewTx(b.gasKey, types.NewLondonSigner(chainID), &types.DynamicFeeTx{
		ChainID: chainID, Nonce: pending.Nonce, To: &multicallAddress, Data: pending.Data, Gas: pending.getGasLimit(),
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
	if !errors.Is(err, chainrpc.ErrNoResult) {
		return err
	}
	// A server also rejects a transaction that it already has.
	if isKnown, _ := b.rpc.HasBaseTransaction(ctx, transaction.Hash().Hex()); isKnown {
		return nil
	}
	return err
}

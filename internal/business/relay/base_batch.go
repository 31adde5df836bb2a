package relay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/common/hexutil"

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
	// maxBlockWait is how long the lowest nonce may wait for a block before preflights fail.
	maxBlockWait   = 30 * time.Second
	batchKeyPrefix = "base/batch/"
)

// batchRecord describes the transactions that the gas key has signed with one account nonce.
type batchRecord struct {
	Nonce uint64 `json:"nonce"`
	batchContent
	Data []byte `json:"data"`
	// Fees belongs to the last of Hashes.
	Fees gasFees `json:"fees"`
	// Replaced has the earlier contents. The server has rejected them, but another may still put one in a block.
	Replaced  []batchContent  `json:"replaced,omitempty"`
	Inclusion *batchInclusion `json:"inclusion,omitzero"`
}

// batchContent describes transactions that differ only in their fees.
type batchContent struct {
	DeliveryIDs []api.Hash    `json:"delivery_ids"`
	Hashes      []common.Hash `json:"hashes"`
}

// gasFees is in wei for each unit of gas.
type gasFees struct {
	Cap uint64 `json:"cap"`
	Tip uint64 `json:"tip"`
}

type batch struct {
	batchRecord
	// deliveries has those whose isInBatch refers to this batch.
	deliveries           []*delivery
	pricedAt, nextSendAt time.Time
	// nextAt and nonceUsedAt are when the relay first saw that the nonce is the next one, and that a block has used it.
	nextAt, nonceUsedAt time.Time
	// sendError is the result of the latest send. rejectionCount counts those in a row that the server has rejected.
	sendError      error
	rejectionCount int
}

func (r *batchRecord) formatKey() string { return fmt.Sprint(batchKeyPrefix, r.Nonce) }

func (r *batchRecord) getGasLimit() uint64 {
	return gasPerBatch + gasPerAuthorization*uint64(len(r.DeliveryIDs))
}

// getFeeShare divides fee among the deliveries, and rounds up.
func (r *batchContent) getFeeShare(fee uint64) uint64 {
	count := max(uint64(len(r.DeliveryIDs)), 1)
	return (fee + count - 1) / count
}

func (b *baseBroadcaster) loadBatches() error {
	records, err := readValues[batchRecord](b.store, batchKeyPrefix)
	for _, record := range records {
		if record.Inclusion == nil {
			b.restoreBatch(record)
		} else {
			b.minedBatches[record.Nonce] = &batch{batchRecord: record}
		}
	}
	return err
}

// restoreBatch makes a batch pending that is already signed, so its fees are reserved without a check.
func (b *baseBroadcaster) restoreBatch(record batchRecord) {
	restored := &batch{batchRecord: record, pricedAt: time.Now()}
	b.updateDeliveries(b.findDeliveries(record.DeliveryIDs), nil, func(_ int, d *delivery) {
		if !d.isInBatch && d.TransactionID == "" {
			b.setReservedFee(d, max(d.ReservedFee, b.settings.MaxFee))
			b.setGasClaim(d, d.ReservedFee)
			d.isInBatch, restored.deliveries = true, append(restored.deliveries, d)
		}
	})
	b.batches[record.Nonce] = restored
}

// findDeliveries omits those that have ended.
func (q *queue) findDeliveries(ids []api.Hash) (found []*delivery) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, id := range ids {
		if d := q.deliveries[id]; d != nil {
			found = append(found, d)
		}
	}
	return found
}

// advanceBatches takes the next nonce from the chain each time, so that a reorganization, a lagging server or another
// user of the key leaves no lasting gap.
func (b *baseBroadcaster) advanceBatches(ctx context.Context) error {
	unsent := b.selectUnsent()
	isPollDue := len(b.minedBatches) > 0 && time.Since(b.finalityPolledAt) >= finalityPollInterval
	if len(unsent) == 0 && len(b.batches) == 0 && !isPollDue {
		return nil
	}
	nextNonce, err := b.fetchNextNonce(ctx)
	if err != nil {
		b.reportOutage(err)
		return err
	}
	var receiptError error
	endNonce := nextNonce
	for _, nonce := range slices.Sorted(maps.Keys(b.batches)) {
		if endNonce = max(endNonce, nonce+1); nonce < nextNonce {
			receiptError = errors.Join(receiptError, b.finishBatch(ctx, b.batches[nonce]))
		}
	}
	if len(unsent) > 0 || endNonce > nextNonce {
		err = b.sendBatches(ctx, unsent, nextNonce, endNonce)
	}
	if next := b.batches[nextNonce]; next != nil {
		b.reportOutage(next.findObstacle())
	} else {
		b.reportOutage(err)
	}
	return errors.Join(receiptError, err)
}

// findObstacle returns why the batch with the next nonce holds up all others, or nil.
func (p *batch) findObstacle() error {
	if p.nextAt.IsZero() {
		p.nextAt = time.Now()
	}
	if p.sendError == nil && time.Since(p.nextAt) > maxBlockWait {
		return fmt.Errorf("its transaction with account nonce %d is in no block after %s", p.Nonce, maxBlockWait)
	}
	return p.sendError
}

// needsReplacement reports whether the server keeps rejecting a batch that can be made smaller, and so cheaper.
func (p *batch) needsReplacement() bool {
	isUsable := len(p.deliveries) == 1 && time.Now().Before(p.deliveries[0].ExpiresAt)
	return p.rejectionCount >= minRejectionCount && (len(p.DeliveryIDs) > 1 || len(p.DeliveryIDs) == 1 && !isUsable)
}

// sendBatches has a transaction sent for every nonce up to endNonce, even an empty one, and for further nonces while unsent lasts.
func (b *baseBroadcaster) sendBatches(ctx context.Context, unsent []*delivery, nextNonce, endNonce uint64) error {
	marketFees, maxFeePerGas, err := b.fetchMarketFees(ctx)
	if err != nil {
		return err
	}
	if next := b.batches[nextNonce]; next != nil && next.needsReplacement() {
		if err := b.replaceBatch(ctx, next); err != nil {
			return err
		}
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
		if err := b.sendBatch(ctx, b.batches[nonce], marketFees, maxFeePerGas); err != nil {
			return err
		}
	}
	return nil
}

// replaceBatch keeps at most half of a rejected batch, as far as that can execute and the gas key can pay for it.
func (b *baseBroadcaster) replaceBatch(ctx context.Context, rejected *batch) error {
	b.updateDeliveries(rejected.deliveries, nil, func(_ int, d *delivery) {
		d.isInBatch, d.SignedFee = false, 0
		b.setGasClaim(d, 0)
	})
	candidates := rejected.deliveries[:len(rejected.deliveries)/2]
	rejected.deliveries = nil
	executable, err := b.selectExecutable(ctx, candidates)
	if err == nil {
		err = b.addBatch(rejected.Nonce, executable)
	}
	if err == nil {
		b.batches[rejected.Nonce].Replaced = append(rejected.Replaced, rejected.batchContent)
	}
	return err
}

// fetchMarketFees leaves room for the base fee to double.
func (b *baseBroadcaster) fetchMarketFees(ctx context.Context) (_ gasFees, maxFeePerGas uint64, _ error) {
	terms, err := b.fetchTerms(ctx)
	if err != nil {
		return gasFees{}, 0, err
	}
	tip, err := chainrpc.Call[hexutil.Uint64](ctx, b.rpc, "eth_maxPriorityFeePerGas")
	return gasFees{Cap: 2*terms.baseFee + uint64(tip), Tip: uint64(tip)}, terms.maxFeePerGas, err
}

// selectExecutable returns the deliveries that succeed in a simulation and have a reserved fee, within the budget and the gas balance.
func (b *baseBroadcaster) selectExecutable(ctx context.Context, deliveries []*delivery) (executable []*delivery, _ error) {
	data, err := encodeBatch(b.manifest.Base.Token, deliveries)
	if err != nil {
		return nil, err
	}
	output, block, err := b.rpc.CallContractWithBlock(ctx, chainrpc.MulticallAddress, data)
	if err != nil {
		return nil, err
	}
	failures, err := decodeFailures(output, len(deliveries))
	if err != nil {
		return nil, err
	}
	gasBalance, err := b.fetchGasBalance(ctx, 0)
	if err != nil {
		return nil, err
	}
	b.updateDeliveries(deliveries, nil, func(i int, d *delivery) {
		if failures[i] == nil && d.ReservedFee < b.settings.MaxFee {
			failures[i] = b.checkBudget(d.account, b.settings.MaxFee-d.ReservedFee, 0)
		}
		if failures[i] == nil {
			failures[i] = b.claimGas(d, b.settings.MaxFee, gasBalance)
		}
		if d.recordAttempt(failures[i]); failures[i] == nil {
			b.setReservedFee(d, b.settings.MaxFee)
			d.isInBatch, executable = true, append(executable, d)
		} else {
			b.setReservedFee(d, 0) // Otherwise unfunded authorizations would hold the gas balance against all businesses.
		}
		if d.hasFinalRejection() && d.isAmountHeld() {
			b.releaseHold(d, block)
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

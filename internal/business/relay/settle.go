package relay

import (
	"cmp"
	"context"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/business/settlement"
)

const (
	// minRejectionCount consecutive rejections suggest that a payment has expired, or that another sender has executed it.
	minRejectionCount = 3
	// minUnknownCount consecutive checks must give unknown before clients get that outcome, because one RPC error also gives it.
	minUnknownCount = 4
)

// resultRecord is what remains of a delivery with a final outcome.
type resultRecord struct {
	Result api.Settlement `json:"result"`
	// CreatedAt is the payment's time according to its first sender.
	CreatedAt time.Time `json:"created_at"`
}

func (d *delivery) needsCheck(now time.Time) bool {
	isStalled := d.TransactionID == "" && (d.rejectionCount >= minRejectionCount || now.After(d.ExpiresAt))
	return (isStalled || d.isBlockFinalized) && !d.nextCheckAt.After(now)
}

// checkSettlements asks package settlement about the deliveries that may have a final outcome. Calls may overlap, so that
// one slow group delays no other.
func (q *queue) checkSettlements(ctx context.Context) error {
	// The deliveries of one group share the checker's reads: a wallet's history on Solana, and a batch's receipt on Base.
	groups := make(map[string][]*delivery)
	now, transactionIDs := time.Now(), make(map[*delivery]string)
	var measured backlog // It shares this pass over all deliveries.
	deliveries := q.selectDeliveries(func(d *delivery) bool {
		if measured.addDelivery(d, now); !d.needsCheck(now) {
			return false
		}
		key := formatGroupKey(d, d.TransactionID)
		if _, isSelected := groups[key]; q.checkedGroups[key] && !isSelected {
			return false
		}
		groups[key], q.checkedGroups[key], transactionIDs[d] = nil, true, d.TransactionID
		return true
	})
	q.mutex.Lock()
	q.backlog = measured
	q.mutex.Unlock()
	if len(deliveries) == 0 {
		return nil
	}
	for _, d := range slices.Backward(deliveries) {
		key := formatGroupKey(d, transactionIDs[d])
		groups[key] = append(groups[key], d)
	}
	checker, checkerError := settlement.NewChainChecker(ctx, q.manifest, q.chain, q.historyRPC, q.blockCache)
	var workers errgroup.Group
	workers.SetLimit(chainrpc.MaxConcurrentCalls / 2)
	for key, group := range groups {
		workers.Go(func() error {
			defer q.releaseGroup(key)
			if checkerError != nil {
				return checkerError
			}
			for _, d := range group {
				if err := q.checkSettlement(ctx, checker, d, transactionIDs[d]); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return workers.Wait()
}

func formatGroupKey(d *delivery, transactionID string) string {
	if transactionID == "" {
		return d.Wallet.String()
	}
	return transactionID
}

func (q *queue) releaseGroup(key string) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	delete(q.checkedGroups, key)
}

func (q *queue) checkSettlement(ctx context.Context, checker *settlement.Checker, d *delivery, includedID string) error {
	transfer, err := settlement.DecodeTransfer(&d.Payment, d.Wallet)
	if err != nil {
		return err
	}
	transfer.ProbableSignatureTime = cmp.Or(d.SentDecidedAt, d.Payment.CreatedAt)
	if transfer.TransactionID = includedID; q.chain == api.ChainSolana {
		transfer.TransactionID = getSolanaTransactionID(d)
	}
	result, err := checker.CheckTransfer(ctx, transfer)
	if err != nil {
		return err
	}
	changes, block := changeSet{}, checker.GetEvidenceBlock(transfer)
	q.updateDeliveries([]*delivery{d}, changes, func(int, *delivery) {
		if includedID != "" && result.Outcome == api.OutcomeOpen {
			q.forgetInclusion(d, changes)
		}
		q.recordResult(d, result, block, changes)
	})
	return nil
}

// recordResult ends a delivery whose result is final, or still unknown a day after its expiry. It is the only function that
// ends one. block is no earlier than the transaction of result, and is noBlock only if result has none. It requires mutex.
func (q *queue) recordResult(d *delivery, result api.Settlement, block uint64, changes changeSet) {
	d.result, d.checkCount, d.nextCheckAt = result, d.checkCount+1, time.Now().Add(getRetryDelay(d.checkCount))
	if d.unknownCount++; result.Outcome != api.OutcomeUnknown {
		d.unknownCount = 0
	}
	if result.Outcome.IsFinal() || d.unknownCount == minUnknownCount {
		d.notifyWaiters()
	}
	if result.Outcome.IsFinal() {
		changes[q.formatDayKey(getCurrentDay(), "result/"+d.ID.String())] = resultRecord{result, d.Payment.CreatedAt}
	} else if d.unknownCount < minUnknownCount || time.Since(d.ExpiresAt) < dayLength {
		return
	}
	if result.Outcome == api.OutcomeExpired && !d.isInBatch { // No block can include what the gas key has signed.
		d.SignedFee = 0
	}
	q.chargeFee(d, d.SignedFee, changes)
	q.releaseHold(d, block)
	q.recordFinalBlock(block, changes)
	d.account.openCount--
	delete(q.deliveries, d.ID)
	delete(q.openHoldKeys, d.getHoldKey())
	changes[q.formatDeliveryKey(d)] = nil
}

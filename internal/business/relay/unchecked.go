package relay

import (
	"context"
	"regexp"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
)

// A delivery without HasPassedPreflight is unchecked. It is sent only after checkFunds, so it never takes the funds of a checked one.

// processedReason is a part of a Solana server's reason for rejecting a transaction that a block already has.
const processedReason = "already been processed"

// unblockedReasonPattern matches the chains' reasons that concern the funds, the validity or an earlier execution. Error 0x1 of
// Solana's token and system programs is a lack of funds. Every other reason, such as a blocked payee, outlasts a deposit.
var unblockedReasonPattern = regexp.MustCompile(`balance|custom program error: 0x1\b|` +
	unknownBlockhashReason + "|" + processedReason + "|" + usedAuthorizationReason + "|" + expiredAuthorizationReason)

// fundsRead has the balances for the check of an unchecked delivery.
type fundsRead struct {
	usdc, coin blockBalance
	readAt     time.Time
	err        error
}

// fetchFunds returns the reads for the deliveries that are unchecked and that isSelected accepts, and nil for the others.
func (q *queue) fetchFunds(ctx context.Context, deliveries []*delivery, isSelected func(index int) bool) []*fundsRead {
	reads := make([]*fundsRead, len(deliveries))
	q.updateDeliveries(deliveries, nil, func(index int, d *delivery) {
		if !d.HasPassedPreflight && isSelected(index) {
			reads[index] = &fundsRead{}
		}
	})
	var readers errgroup.Group
	readers.SetLimit(chainrpc.MaxConcurrentCalls)
	for index, read := range reads {
		if d := deliveries[index]; read != nil {
			readers.Go(func() error {
				read.usdc, read.readAt, read.err = q.fetchCachedBalance(ctx, d.Wallet, uint64(d.Payment.Intent.Amount))
				if read.coin.block = read.usdc.block; d.rent > 0 {
					// The payee's account may exist, so a failure matters only if other payments hold rent.
					if coin, err := q.fetchRentBalance(ctx, d.Wallet); err == nil {
						read.coin = coin
					}
				}
				return nil
			})
		}
	}
	_ = readers.Wait() // Each read has its own error.
	return reads
}

// checkFunds returns an error unless read covers d together with the wallet's checked payments. It requires mutex.
func (q *queue) checkFunds(d *delivery, read *fundsRead) error {
	balance, amount, oldestBlock := read.usdc.units, uint64(d.Payment.Intent.Amount), min(read.usdc.block, read.coin.block)
	q.holds.expireHolds(time.Now())
	switch {
	case read.err != nil:
		return newRejection(api.ProblemUnavailable, "the balance of wallet %s is unknown: %v", d.Wallet, read.err)
	case balance < amount:
		return newRejection(api.ProblemInsufficientFunds, "wallet %s has %s USDC, and the amount is %s", d.Wallet, api.Amount(balance), d.Payment.Intent.Amount)
	case q.holds.walletFunds[d.Wallet] == heldFunds{}:
		return nil
	}
	readAt := q.inclusions.backdateRead(d.Wallet, oldestBlock, read.readAt)
	heldAmount, heldRent := q.holds.sumOtherFunds(d.getHoldKey(), 0, readAt) // No unchecked hold counts against a balance of 0.
	if heldAmount > balance-amount || d.rent > 0 && heldRent > 0 && heldRent+d.rent > read.coin.units || q.isReadOutdated(oldestBlock, readAt) {
		return api.NewProblem(api.ProblemOverloaded, "payments that have passed a preflight may need the balance of wallet %s", d.Wallet)
	}
	return nil
}

// setChecked requires mutex.
func (q *queue) setChecked(d *delivery, isChecked bool) {
	d.HasPassedPreflight = isChecked
	d.updateHold()
	q.store.applyChanges(changeSet{q.formatDeliveryKey(d): &d.deliveryRecord})
}

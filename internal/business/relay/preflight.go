package relay

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
)

const (
	// preflightHoldDuration is the time in which a client usually has a payment signed and delivers it.
	preflightHoldDuration = 10 * time.Second
	// maxBalanceAge bounds how long a balance's read may take. A released hold is deleted after that time.
	maxBalanceAge = 10 * time.Second
)

var nativeCoin = &chain.Asset{}

// runPreflight returns an error if the payment could not be delivered now, so that no signature is wasted on it.
// Its hold survives a crash.
func (q *queue) runPreflight(ctx context.Context, request *api.PreflightRequest) (api.PreflightResult, error) {
	if request.RenewsHold && q.extendHold(request, false) {
		return api.PreflightResult{}, nil
	}
	result, err := q.checkAndHoldFunds(ctx, request)
	if err != nil {
		return result, err
	}
	return result, q.store.syncChanges()
}

func (q *queue) checkAndHoldFunds(ctx context.Context, request *api.PreflightRequest) (result api.PreflightResult, _ error) {
	wallet, amount := request.Wallet.Address, uint64(request.Intent.Amount)
	read, readAt, err := q.usdcBalances.getValue(wallet, func(read blockBalance) bool { return read.units >= amount },
		func() (blockBalance, error) { return q.broadcaster.fetchUSDCBalance(ctx, wallet) })
	if err != nil {
		return result, err
	}
	balance := read.units
	if balance < amount {
		return result, newRejection(api.ProblemInsufficientFunds, "wallet %s has %s USDC, and the amount is %s", wallet, api.Amount(balance), request.Intent.Amount)
	}
	result, fee, err := q.broadcaster.planTransfer(ctx, request)
	if err != nil {
		return result, err
	}
	var rent, coinBalance uint64
	oldestBlock := read.block
	if result.CreatePayeeAccount {
		coinRead, err := q.fetchRentBalance(ctx, wallet)
		if err != nil {
			return result, err
		}
		rent, coinBalance, oldestBlock = solana.TokenAccountRent, coinRead.units, min(read.block, coinRead.block)
	}
	gasBalance, err := q.fetchGasBalance(ctx, fee)
	if err != nil {
		return result, err
	}
	if gasBalance < fee {
		return result, newRejection(api.ProblemGasUnavailable, "the relay's gas account %s can spend %d, and the payment may cost %d", q.broadcaster.getGasAddress(), gasBalance, fee)
	}

	q.mutex.Lock()
	defer q.mutex.Unlock()
	account, err := q.loadAccount(request.Wallet.Business)
	if err != nil {
		return result, err
	}
	key := holdKey{wallet, request.RequestID}
	q.holds.expireHolds(time.Now())
	readAt = q.inclusions.backdateRead(wallet, oldestBlock, readAt)
	heldAmount, heldRent := q.holds.sumOtherFunds(key, balance, readAt)
	heldFees, _ := q.holds.sumOtherFees(account, key)
	switch err := q.checkBudget(account, fee, heldFees); {
	case q.openHoldKeys[key] || q.holds.getHold(key).isDelivered: // The client repeats a payment that is already signed.
		return result, nil
	case err != nil:
		return result, err
	case heldAmount > balance-amount || rent > 0 && heldRent > coinBalance-rent || time.Since(readAt) > maxBalanceAge,
		q.finalBlockAtStart.isRecentAndAfter(oldestBlock):
		return result, api.NewProblem(api.ProblemOverloaded, "payments in progress may need the balance of wallet %s", wallet)
	}
	// A part of the queue stays free for the payments that have passed this check.
	err = cmp.Or(q.outage.checkOutage(), q.backlog.checkBacklog(), q.checkGasShare(account, key, fee, gasBalance), q.checkQueueShare(account, maxOpenDeliveries*9/10))
	if err == nil {
		record := holdRecord{Business: account.business, Wallet: wallet, RequestID: request.RequestID, Amount: amount, Fee: fee, Rent: rent}
		q.addHold(record, account)
		q.store.applyChanges(changeSet{q.formatHoldKey(key): record})
	}
	return result, err
}

func saturateUnits(units api.Units) uint64 {
	if !units.Int().IsUint64() {
		return math.MaxUint64
	}
	return units.Int().Uint64()
}

// fetchSpendableBalance saturates at 64 bits.
func (q *queue) fetchSpendableBalance(ctx context.Context, owner api.Address, asset *chain.Asset) (uint64, error) {
	units, err := q.rpc.FetchBalance(ctx, q.manifest, owner, asset)
	balance := saturateUnits(units)
	if owner.Chain == api.ChainSolana && asset.IsNative() {
		balance -= min(balance, systemAccountRent)
	}
	return balance, err
}

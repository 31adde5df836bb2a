package relay

import (
	"context"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	// maxShareRatio lets a business take more of a shared resource only while it has at most this many times what stays
	// free. So one business leaves a fifth to the others.
	maxShareRatio = 4
	// The last 1/reserveDivisor of a resource is a reserve. A business may enter it with 1/reserveShareDivisor of what stays free,
	// times the free fraction of the reserve. So n businesses leave about reserveShareDivisor/n of it, and over 2,000 fit in the queue.
	reserveDivisor, reserveShareDivisor = 10, 32
)

// isWithinShare reports whether a business may add to ownUse, which is its part of totalUse.
func isWithinShare(ownUse, totalUse, added, capacity uint64) bool {
	if totalUse+added > capacity {
		return false
	}
	free, reserve := capacity-totalUse-added, capacity/reserveDivisor
	return ownUse/maxShareRatio <= free && (free >= reserve || float64(ownUse) <= float64(free/reserveShareDivisor)*float64(free)/float64(reserve))
}

// checkGasShare returns an error unless account may claim fee of gasBalance for the payment key. It requires mutex.
func (q *queue) checkGasShare(account *gasAccount, key holdKey, fee, gasBalance uint64) error {
	q.holds.expireHolds(time.Now())
	ownFees, totalFees := q.holds.sumOtherFees(account, key)
	if !isWithinShare(account.claimed+ownFees, q.reservedFees+totalFees, fee, gasBalance) {
		return api.NewProblem(api.ProblemOverloaded, "payments in progress use up the part of the relay's gas balance of %d that business %q may hold",
			gasBalance, account.business)
	}
	return nil
}

// claimGas sets fee of gasBalance aside, without which d is not sent. It requires mutex.
func (q *queue) claimGas(d *delivery, fee, gasBalance uint64) error {
	if d.gasClaim >= fee {
		return nil
	}
	err := q.checkGasShare(d.account, d.getHoldKey(), fee-d.gasClaim, gasBalance)
	if err == nil {
		q.setGasClaim(d, fee)
	}
	return err
}

// setGasClaim requires mutex.
func (q *queue) setGasClaim(d *delivery, fee uint64) {
	d.account.claimed += fee - d.gasClaim
	q.reservedFees += fee - d.gasClaim
	d.gasClaim = fee
}

// fetchGasBalance returns what the gas key can spend. The result is fresh if it is below requiredFee.
func (q *queue) fetchGasBalance(ctx context.Context, requiredFee uint64) (uint64, error) {
	address := q.broadcaster.getGasAddress()
	balance, _, err := q.balances.getValue(address, func(balance uint64) bool { return balance >= requiredFee },
		func() (uint64, error) { return q.fetchSpendableBalance(ctx, address, nativeCoin) })
	return balance, err
}

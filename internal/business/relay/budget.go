package relay

import (
	"context"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
)

const (
	dayLength = 24 * time.Hour
	// retentionDays is how long results stay stored.
	retentionDays = 7
	// maxPaymentAge bounds the history that a check of a settlement searches. It exceeds the longest wait for approvers.
	maxPaymentAge = 32 * dayLength
)

// gasAccount is one business's use of its budget on one chain. Reserved fees carry over midnight.
type gasAccount struct {
	business        string
	day             int64
	spent, reserved uint64
	// claimed sums the gas claims of the openCount deliveries.
	claimed, openCount uint64
	// holds is the queue's table, and heldFees sums the fees of this account's active holds in it.
	holds    *holdTable
	heldFees uint64
}

func getCurrentDay() int64 { return time.Now().Unix() / int64(dayLength/time.Second) }

func (q *queue) formatDayKey(day int64, suffix string) string {
	return fmt.Sprintf("%s/day/%08d/%s", q.chain, day, suffix)
}

func (a *gasAccount) getSpent() uint64 {
	if day := getCurrentDay(); day > a.day {
		a.day, a.spent = day, 0
	}
	return a.spent
}

// loadAccount requires mutex.
func (q *queue) loadAccount(business string) (*gasAccount, error) {
	if q.accounts[business] == nil {
		account := &gasAccount{business: business, day: getCurrentDay(), holds: q.holds}
		if _, err := q.store.readValue(q.formatDayKey(account.day, "fee/"+business), &account.spent); err != nil {
			return nil, err
		}
		q.accounts[business] = account
	}
	return q.accounts[business], nil
}

// checkBudget requires mutex. Reserved and held fees are upper bounds, so they only delay another payment.
func (q *queue) checkBudget(account *gasAccount, fee, heldFees uint64) error {
	budget, spent := q.settings.getBudget(account.business), account.getSpent()
	switch {
	case budget == 0 || spent+fee > budget:
		return newRejection(api.ProblemGasBudgetExceeded, "business %q has spent %d of its daily gas budget of %d on %s, and the payment may cost %d",
			account.business, spent, budget, q.chain, fee)
	//guard:reject R3 TestGasBudgetHoldsAcrossRacesAndPowerLoss
	case spent+account.reserved+heldFees+fee > budget:
		return api.NewProblem(api.ProblemOverloaded, "payments in progress hold the rest of the gas budget of business %q", account.business)
	}
	return nil
}

// setReservedFee requires mutex.
func (q *queue) setReservedFee(d *delivery, fee uint64) {
	d.account.reserved += fee - d.ReservedFee
	d.ReservedFee = fee
	q.setGasClaim(d, min(d.gasClaim, fee))
}

// chargeFee replaces the delivery's reservation by fee. It requires mutex.
func (q *queue) chargeFee(d *delivery, fee uint64, changes changeSet) {
	if q.setReservedFee(d, 0); fee > 0 {
		q.balances.entries.Remove(q.broadcaster.getGasAddress())
	}
	d.SignedFee = 0
	q.setSpentFees(d, d.account.getSpent()+fee, changes)
}

// setSpentFees stores the fees that d's business has spent today, together with d. It requires mutex.
func (q *queue) setSpentFees(d *delivery, spent uint64, changes changeSet) {
	d.account.spent = spent
	changes[q.formatDayKey(d.account.day, "fee/"+d.Business)] = d.account.spent
	changes[q.formatDeliveryKey(d)] = &d.deliveryRecord
}

func (q *queue) deleteOldDays(context.Context) error {
	return q.store.deleteRange(q.formatDayKey(0, ""), q.formatDayKey(getCurrentDay()-retentionDays, ""))
}

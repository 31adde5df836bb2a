package relay

import (
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
)

// holdRecord is the stored form of a preflight's hold. It has no time, because a client cannot renew it while the relay is down.
type holdRecord struct {
	Business  string      `json:"business"`
	Wallet    api.Address `json:"wallet"`
	RequestID string      `json:"request_id"`
	Amount    uint64      `json:"amount"`
	Fee       uint64      `json:"fee"`
	Rent      uint64      `json:"rent,omitzero"`
}

func (q *queue) formatHoldKey(key holdKey) string {
	return fmt.Sprintf("%s/hold/%s/%s", q.chain, key.wallet, key.requestID)
}

// addHold requires mutex.
func (q *queue) addHold(record holdRecord, account *gasAccount) {
	key, releaseTime := holdKey{record.Wallet, record.RequestID}, time.Now().Add(preflightHoldDuration)
	q.holds.setHold(key, hold{
		account: account, amount: record.Amount, fee: record.Fee, rent: record.Rent, releaseTime: releaseTime, feeReleaseTime: releaseTime, isStored: true,
	})
}

// extendHold reports whether request had a hold that has not ended. If isAbandoned, no call waits for the payment, so the
// hold gives up its fee in time: the abandoned calls of an outage would otherwise take all of their business's gas.
func (q *queue) extendHold(request *api.PreflightRequest, isAbandoned bool) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	key, now := holdKey{request.Wallet.Address, request.RequestID}, time.Now()
	held := q.holds.getHold(key)
	if held.isDelivered || held.amount != uint64(request.Intent.Amount) || held.releaseTime.Before(now) {
		return false
	}
	if held.releaseTime = now.Add(preflightHoldDuration); !isAbandoned {
		held.feeReleaseTime = held.releaseTime
	} else if held.feeReleaseTime.Before(now) {
		held.fee = 0
	}
	q.holds.setHold(key, held)
	return true
}

// endPreflightHold releases what the repetition of a payment with a final outcome has held. It requires mutex.
func (q *queue) endPreflightHold(key holdKey) {
	if held := q.holds.getActiveHold(key); held.account != nil && !held.isDelivered {
		q.holds.setHold(key, hold{account: held.account, releaseTime: time.Now(), isDelivered: true, isStored: held.isStored})
	}
}

// deleteHoldRecord deletes the record of a hold that has ended, or that a delivery has replaced. It requires mutex.
func (q *queue) deleteHoldRecord(key holdKey) {
	q.store.applyChanges(changeSet{q.formatHoldKey(key): nil})
}

// loadHolds starts each stored hold again.
func (q *queue) loadHolds() error {
	records, err := readValues[holdRecord](q.store, q.chain.String()+"/hold/")
	if err != nil {
		return err
	}
	for _, record := range records {
		account, err := q.loadAccount(record.Business)
		if err != nil {
			return err
		}
		q.addHold(record, account)
	}
	return nil
}

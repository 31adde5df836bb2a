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
	key := holdKey{record.Wallet, record.RequestID}
	account.holds[key] = hold{amount: record.Amount, fee: record.Fee, rent: record.Rent, releaseTime: time.Now().Add(preflightHoldDuration)}
	q.feeHolders[key] = account
}

// forgetHold deletes the record of a hold that has ended, or that a delivery has replaced. It requires mutex.
func (q *queue) forgetHold(key holdKey) {
	delete(q.feeHolders, key)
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

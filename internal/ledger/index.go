package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/internal/disk"
	"github.com/cuvane/cuvane/internal/hashtable"
	"github.com/cuvane/cuvane/internal/wire"
)

// paymentIndex finds the payments that are in memory.
type paymentIndex struct {
	// byID holds the open payments.
	byID hashtable.Table[*Payment]
	// byKey holds the open payments under their request and payload keys. A final payment stays under
	// its request key, and if it was sealed under both, until Flush writes those keys.
	byKey hashtable.Table[*Payment]
}

func (x *paymentIndex) getByID(id wire.PaymentID) *Payment {
	return x.byID.Get(hashtable.HashKey(id), func(p *Payment) bool { return p.ID == id })
}

func (x *paymentIndex) getByKey(key indexKey) *Payment {
	return x.byKey.Get(key.hash(), func(p *Payment) bool { return p.requestKey == key || p.payloadKey == key })
}

func removePayment(table *hashtable.Table[*Payment], hash hashtable.Hash, p *Payment) {
	table.Remove(hash, func(other *Payment) bool { return other == p })
}

// addRequest must be called once for each payment, before addOpen.
func (x *paymentIndex) addRequest(p *Payment) { x.byKey.Insert(p.requestKey.hash(), p) }

func (x *paymentIndex) addOpen(p *Payment) {
	x.byID.Insert(hashtable.HashKey(p.ID), p)
	x.byKey.Insert(p.payloadKey.hash(), p)
}

// removeOpen undoes addOpen, except that a sealed payload stays taken.
func (x *paymentIndex) removeOpen(p *Payment) {
	removePayment(&x.byID, hashtable.HashKey(p.ID), p)
	if p.Seal == nil {
		removePayment(&x.byKey, p.payloadKey.hash(), p)
	}
}

// flushIndexKeys moves the keys of a final payment from memory to batch.
func (l *Ledger) flushIndexKeys(batch disk.Batch, p *Payment) {
	l.buffer = binary.AppendUvarint(l.buffer[:0], p.sequence)
	batch.Set(p.requestKey[:], l.buffer)
	removePayment(&l.index.byKey, p.requestKey.hash(), p)
	if p.Seal != nil {
		batch.Set(p.payloadKey[:], l.buffer)
		removePayment(&l.index.byKey, p.payloadKey.hash(), p)
	}
}

// findPayment returns the open or final payment of w that has a request or payload key, or nil.
func (l *Ledger) findPayment(b *business, w *wallet, key indexKey) *Payment {
	stored := l.copyIndexKey(key)
	l.state.Prefetch(stored) // Most keys are in neither place, so both are searched.
	if p := l.index.getByKey(key); p != nil {
		return p
	}
	var sequence uint64
	if !l.decode(stored, func(d *wire.Decoder) { sequence = d.ReadUvarint() }) {
		return nil
	}
	event, _ := l.loadEvent(b, sequence)
	if event == nil || event.Payment == nil {
		l.fail(fmt.Errorf("key %x does not lead to a payment", key))
		return nil
	}
	return l.restorePayment(b, w, event.Payment)
}

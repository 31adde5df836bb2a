package ledger

import (
	"encoding/binary"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// paymentIndex finds the payments that have no stored request key yet: the open ones, and those that have
// become final since the last Flush.
type paymentIndex struct {
	// byID and byKey hold the open payments, the latter under their request keys and any payload keys.
	byID, byKey hashtable.Table[*Payment]
	// unflushed holds the keys of the payments that have become final since the last Flush.
	unflushed hashtable.Table[finalKey]
}

// A finalKey leads to the event that holds a final payment.
type finalKey struct {
	key      state.IndexKey
	sequence uint64
}

func hashPaymentID(id logformat.PaymentID) hashtable.Hash { return hashtable.HashWords(uint64(id), 0) }

func (x *paymentIndex) getByID(id logformat.PaymentID) *Payment {
	return x.byID.Get(hashPaymentID(id), func(p *Payment) bool { return p.ID == id })
}

func (x *paymentIndex) getByKey(key state.IndexKey) *Payment {
	return x.byKey.Get(key.Hash(), func(p *Payment) bool { return p.RequestKey == key || p.PayloadKey == key })
}

func (x *paymentIndex) addOpen(p *Payment) {
	x.byID.Insert(hashPaymentID(p.ID), p)
	x.byKey.Insert(p.RequestKey.Hash(), p)
	if !p.HasOwnMemo {
		x.byKey.Insert(p.PayloadKey.Hash(), p)
	}
}

func (x *paymentIndex) removeOpen(p *Payment) {
	isSame := func(other *Payment) bool { return other == p }
	x.byID.Remove(hashPaymentID(p.ID), isSame)
	x.byKey.Remove(p.RequestKey.Hash(), isSame)
	if !p.HasOwnMemo {
		x.byKey.Remove(p.PayloadKey.Hash(), isSame)
	}
}

func (x *paymentIndex) addFinal(key state.IndexKey, sequence uint64) {
	x.unflushed.Insert(key.Hash(), finalKey{key, sequence})
}

func (x *paymentIndex) prefetchKey(key state.IndexKey) {
	hash := key.Hash()
	x.byKey.Prefetch(hash)
	x.unflushed.Prefetch(hash)
}

// flushFinalKeys moves the keys of final payments from memory to batch. They are distinct, so their
// order is immaterial.
func (l *Ledger) flushFinalKeys(batch disk.Batch) {
	for final := range l.index.unflushed.All() {
		l.buffer = binary.AppendUvarint(l.buffer[:0], final.sequence)
		batch.Set(l.store.CopyIndexKey(final.key), l.buffer)
	}
	l.index.unflushed.Clear()
}

// findPayment returns the open or final payment of w that has a request or payload key, or nil.
func (l *Ledger) findPayment(b *state.Business, w *state.Wallet, key state.IndexKey) *Payment {
	if p := l.index.getByKey(key); p != nil {
		return p
	}
	sequence := l.index.unflushed.Get(key.Hash(), func(final finalKey) bool { return final.key == key }).sequence
	if sequence == 0 {
		if sequence = l.store.LoadFinalSequence(key); sequence == 0 {
			return nil
		}
	}
	return l.store.LoadFinalPayment(b, w, key, sequence)
}

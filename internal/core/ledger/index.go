package ledger

import (
	"encoding/binary"
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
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
	key      indexKey
	sequence uint64
}

func hashPaymentID(id logformat.PaymentID) hashtable.Hash { return hashtable.HashWords(uint64(id), 0) }

func (x *paymentIndex) getByID(id logformat.PaymentID) *Payment {
	return x.byID.Get(hashPaymentID(id), func(p *Payment) bool { return p.ID == id })
}

func (x *paymentIndex) getByKey(key indexKey) *Payment {
	return x.byKey.Get(key.hash(), func(p *Payment) bool { return p.requestKey == key || p.payloadKey == key })
}

func (x *paymentIndex) addOpen(p *Payment) {
	x.byID.Insert(hashPaymentID(p.ID), p)
	x.byKey.Insert(p.requestKey.hash(), p)
	if !p.hasOwnMemo {
		x.byKey.Insert(p.payloadKey.hash(), p)
	}
}

func (x *paymentIndex) removeOpen(p *Payment) {
	isSame := func(other *Payment) bool { return other == p }
	x.byID.Remove(hashPaymentID(p.ID), isSame)
	x.byKey.Remove(p.requestKey.hash(), isSame)
	if !p.hasOwnMemo {
		x.byKey.Remove(p.payloadKey.hash(), isSame)
	}
}

func (x *paymentIndex) addFinal(key indexKey, sequence uint64) {
	x.unflushed.Insert(key.hash(), finalKey{key, sequence})
}

func (x *paymentIndex) prefetchKey(key indexKey) {
	hash := key.hash()
	x.byKey.Prefetch(hash)
	x.unflushed.Prefetch(hash)
}

// flushFinalKeys moves the keys of final payments from memory to batch. They are distinct, so their
// order is immaterial.
func (l *Ledger) flushFinalKeys(batch disk.Batch) {
	for final := range l.index.unflushed.All() {
		l.buffer = binary.AppendUvarint(l.buffer[:0], final.sequence)
		batch.Set(l.copyIndexKey(final.key), l.buffer)
	}
	l.index.unflushed.Clear()
}

// findPayment returns the open or final payment of w that has a request or payload key, or nil.
func (l *Ledger) findPayment(b *business, w *wallet, key indexKey) *Payment {
	if p := l.index.getByKey(key); p != nil {
		return p
	}
	sequence := l.index.unflushed.Get(key.hash(), func(final finalKey) bool { return final.key == key }).sequence
	if sequence == 0 {
		if sequence = l.loadFinalSequence(key); sequence == 0 {
			return nil
		}
	}
	return l.loadFinalPayment(b, w, key, sequence)
}

// loadFinalSequence returns the sequence of the event that a flushed key leads to, or zero.
func (s *store) loadFinalSequence(key indexKey) (sequence uint64) {
	stored := s.copyIndexKey(key)
	value, found := s.getFlushed(stored)
	if !found || !s.decodeValue(stored, value, func(d *codec.Decoder) { sequence = d.ReadUvarint() }) {
		return 0
	}
	return sequence
}

// loadFinalPayment returns the payment in the event that key leads to. It returns nil only after an error.
func (s *store) loadFinalPayment(b *business, w *wallet, key indexKey, sequence uint64) *Payment {
	event, _ := s.loadEvent(b, sequence)
	// This read precedes findSupersedingEvent, because a StoredRetry has no snapshot and a step may be flushed between them.
	isPending := s.isPendingRefusal(b, sequence, event)
	//guard:reject I3 TestUncommittedRefusalsEndWithAnUnknownOutcome
	if successor := s.findSupersedingEvent(b, sequence, event); successor != 0 {
		event, _ = s.loadEvent(b, successor)
	}
	if event == nil || event.Payment == nil {
		s.fail(fmt.Errorf("key %x does not lead to a payment", key))
		return nil
	}
	//guard:reject I3 TestRefusalsAreSupersededInBoundedSteps
	if isPending {
		event.Payment.Status, event.Payment.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonOutcomeUnknown}
	}
	return s.restorePayment(b, w, event.Payment)
}

package ledger

import "github.com/cuvane/cuvane/internal/core/wire"

// The time filters of a list apply to a payment's DecidedAt, but events are ordered by the time at which its
// signature was recorded. That is less than maxUnindexedDelay later, unless an outage fell between the two. For
// each minute with such a payment, the ledger stores the time of the last record, so a list knows where to start.

// These are in milliseconds.
const (
	maxUnindexedDelay  = 30_000
	delayIndexInterval = 60_000
)

func (e *Event) isDelayedPayment() bool {
	return e.Payment != nil && e.Payment.Status.IsFinal() && e.Time-e.Payment.DecidedAt > maxUnindexedDelay
}

func (s *store) makeDelayKey(b *business, record *PaymentRecord) []byte {
	return s.makeSerialKey(prefixDelayedRecord, b.number, uint64(record.DecidedAt/delayIndexInterval))
}

func (l *Ledger) indexIfDelayed(b *business, event *Event) {
	if l.version >= wire.EntryVersion3 && event.isDelayedPayment() {
		l.set(l.makeDelayKey(b, event.Payment), appendUvarints(nil, uint64(event.Time)))
	}
}

// getFilterTime returns the time of a final payment's event for the filters. A delayed payment from before
// entry version 3 is not indexed, so it keeps the event's time. Adjacent periods then still hold it once.
func (s *store) getFilterTime(b *business, event *Event) int64 {
	if event.isDelayedPayment() {
		if _, isIndexed := s.get(s.makeDelayKey(b, event.Payment)); !isIndexed {
			return event.Time
		}
	}
	return event.Payment.DecidedAt
}

// findLastRecordTime returns an upper bound on the event times of b's payments whose filter time is at most until.
func (s *store) findLastRecordTime(b *business, until int64) int64 {
	bound := until + maxUnindexedDelay
	s.scan(s.makeBusinessKey(prefixDelayedRecord, b.number), nil, false, func(key, value []byte) bool {
		return int64(readSerial(key))*delayIndexInterval <= until &&
			s.decodeValue(key, value, func(d *wire.Decoder) { bound = max(bound, int64(d.ReadUvarint())) })
	})
	return bound
}

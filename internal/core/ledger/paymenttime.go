package ledger

import (
	"math/bits"
	"sort"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// The time filters of a list apply to a payment's DecidedAt, but events are ordered by the time at which its
// signature was recorded. That is less than maxUnindexedDelay later, unless an outage fell between the two. For
// each minute with such a payment, the ledger stores the time of the last record, so a list knows where to start.
// Entries before version 3 have no such index. An outage is a gap in the events, so a list also skips gaps.

// maxSkippedGapCount is the number of equal parts of maxUnindexedDelay. Each part starts at an event.
const maxSkippedGapCount = 3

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
	if l.hasRule(rule.DelayedRecordIndex) && event.isDelayedPayment() {
		l.set(l.makeDelayKey(b, event.Payment), codec.AppendUvarints(nil, uint64(event.Time)))
	}
}

// getFilterTime returns the time of a final payment's event for the filters. A delayed payment that no list would
// find by its DecidedAt keeps the event's time. Adjacent periods then still hold it once.
func (q *paymentQuery) getFilterTime(b *business, event *Event) int64 {
	decidedAt := event.Payment.DecidedAt
	if !event.isDelayedPayment() || q.isTooOld(decidedAt) == q.isTooOld(event.Time) && q.isTooNew(decidedAt) == q.isTooNew(event.Time) {
		return decidedAt
	}
	if _, isIndexed := q.get(q.makeDelayKey(b, event.Payment)); isIndexed {
		return decidedAt
	}
	q.spend(maxSkippedGapCount*bits.Len64(b.eventCount)*pointReadCost, 0)
	if event.Time > q.addUnindexedDelay(b, decidedAt) {
		return event.Time
	}
	return decidedAt
}

// addUnindexedDelay returns logTime plus maxUnindexedDelay and the skipped gaps in b's events. It is monotonic in logTime.
func (s *store) addUnindexedDelay(b *business, logTime int64) int64 {
	for range maxSkippedGapCount {
		if count := s.countEventsUntil(b, logTime); count < b.eventCount {
			if next, _ := s.loadEvent(b, count+1); next != nil {
				logTime = next.Time
			}
		}
		logTime += maxUnindexedDelay / maxSkippedGapCount
	}
	return logTime
}

// countEventsUntil returns the number of b's events whose time is at most logTime.
func (s *store) countEventsUntil(b *business, logTime int64) uint64 {
	return uint64(sort.Search(int(b.eventCount), func(index int) bool {
		event, _ := s.loadEvent(b, uint64(index+1))
		return event == nil || event.Time > logTime
	}))
}

// findLastRecordTime returns an upper bound on the event times of b's payments whose filter time is at most until.
func (s *store) findLastRecordTime(b *business, until int64) int64 {
	bound := s.addUnindexedDelay(b, until)
	s.scan(s.makeBusinessKey(prefixDelayedRecord, b.number), nil, false, func(key, value []byte) bool {
		return int64(readSerial(key))*delayIndexInterval <= until &&
			s.decodeValue(key, value, func(d *codec.Decoder) { bound = max(bound, int64(d.ReadUvarint())) })
	})
	return bound
}

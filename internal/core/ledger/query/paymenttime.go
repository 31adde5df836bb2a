package query

import (
	"cmp"
	"math/bits"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// The time filters of a list apply to a payment's DecidedAt, but events are ordered by the time at which its
// signature was recorded. That is less than MaxUnindexedDelay later, unless an outage fell between the two. For
// each minute with such a payment, the ledger stores the time of the last record, so a list knows where to start.
// The events from before entry version 3 have no such index, so a list starts no earlier than at the last of them.

// searchLastEvent sets q.lastEvent to the last event that can hold a payment from before Until. Its arguments and result are
// those of searchEventTime.
func (q *paymentQuery) searchLastEvent(probe uint64, isLate func() bool) (nextProbe uint64) {
	count, nextProbe := q.searchEventTime(q.business, findLastRecordTime(&q.store, q.business, q.filter.Until.UnixMilli()), probe, isLate)
	if nextProbe == 0 {
		q.lastEvent = &count
	}
	return nextProbe
}

// bitsPerPrefetch is the number of steps of searchEventTime whose possible probes are read at once.
const bitsPerPrefetch = 4

// searchEventTime counts b's events up to logTime. It decides one bit of that count in each step, so the next probe alone
// describes its progress. It starts at probe unless that is zero. If isLate becomes true, it returns the next probe instead.
func (r *Lister) searchEventTime(b *state.Business, logTime int64, probe uint64, isLate func() bool) (count, nextProbe uint64) {
	if logTime >= r.meta.Head.Time {
		return b.EventCount, 0
	}
	step := cmp.Or(probe&-probe, 1<<bits.Len64(b.EventCount))
	count = probe &^ step
	for prefetchedStep := uint64(0); step > 0; step >>= 1 {
		if count+step > b.EventCount {
			continue
		}
		if prefetchedStep > 0 && isLate() {
			return 0, count + step
		}
		if prefetchedStep == 0 || step < prefetchedStep {
			prefetchedStep = max(step>>(bitsPerPrefetch-1), 1)
			var probes []uint64
			for sequence := count + prefetchedStep; sequence < count+2*step && sequence <= b.EventCount; sequence += prefetchedStep {
				probes = append(probes, sequence)
			}
			if r.searcher != nil {
				r.searcher.PrefetchEvents(b.Number, probes)
			}
		}
		if event, _ := r.store.LoadEvent(b, count+step); event != nil && event.Time <= logTime {
			count += step
		}
	}
	return count, 0
}

// findLastRecordTime returns an upper bound on the event times of b's payments whose filter time is at most until.
func findLastRecordTime(s *state.Store, b *state.Business, until int64) int64 {
	bound := until + record.MaxUnindexedDelay
	s.Scan(s.MakeBusinessKey(state.PrefixDelayedRecord, b.Number), nil, false, func(key, value []byte) bool {
		return int64(state.ReadSerial(key))*record.DelayIndexInterval <= until &&
			s.DecodeValue(key, value, func(d *codec.Decoder) { bound = max(bound, int64(d.ReadUvarint())) })
	})
	return bound
}

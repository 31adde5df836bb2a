package query

import (
	"sort"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// The time filters of a list apply to a payment's DecidedAt, but events are ordered by the time at which its
// signature was recorded. That is less than MaxUnindexedDelay later, unless an outage fell between the two. For
// each minute with such a payment, the ledger stores the time of the last record, so a list knows where to start.
// The events from before entry version 3 have no such index, so a list starts no earlier than at the last of them.

// countEventsUntil returns the number of b's events whose time is at most logTime.
func countEventsUntil(s *state.Store, b *state.Business, logTime int64) uint64 {
	return uint64(sort.Search(int(b.EventCount), func(index int) bool {
		event, _ := s.LoadEvent(b, uint64(index+1))
		return event == nil || event.Time > logTime
	}))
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

package paymentindex

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A Builder summarizes events as a table in memory.
type Builder struct {
	dimensions []Dimension
	indexes    map[Term]int
	summaries  []summary
	term       []byte
}

type summary struct {
	postings postingList
	days     []DayTotals
}

// NewBuilder returns a Builder of the terms of dimensions.
func NewBuilder(dimensions ...Dimension) *Builder {
	return &Builder{dimensions: dimensions, indexes: map[Term]int{}}
}

// AddEvent takes stored events in the order of their keys, and keeps neither argument.
func (b *Builder) AddEvent(key, value []byte) error {
	event, err := record.DecodeEvent(value)
	if err != nil {
		return fmt.Errorf("index key %x: %w", key, err)
	}
	payment := event.Payment
	if payment == nil || !payment.Status.IsFinal() {
		return nil
	}
	// A recovery can supersede a refusal, but no other final event. It then adds a failed one, so totals never need a correction.
	isCounted, totals := payment.Status != api.StatusRefused, DayTotals{}
	if isCounted {
		totals = newDayTotals(payment)
	}
	for _, dimension := range b.dimensions {
		b.term = appendTerm(b.term[:0], state.ReadBusinessNumber(key), dimension, payment)
		index, exists := b.indexes[Term(b.term)]
		if !exists {
			index, b.summaries = len(b.summaries), append(b.summaries, summary{})
			b.indexes[Term(b.term)] = index
		}
		s := &b.summaries[index]
		if dimension >= ByWallet {
			s.postings.add(state.ReadSerial(key))
		}
		if isCounted {
			s.days = addToDays(s.days, &totals)
		}
	}
	return nil
}

// Finish returns the table.
func (b *Builder) Finish() Entries {
	entries, value := make(Entries, 0, len(b.indexes)), []byte(nil)
	for term, index := range b.indexes {
		value = appendValue(value[:0], b.summaries[index].postings.data, b.summaries[index].days)
		entries = append(entries, Entry{term, slices.Clone(value)})
	}
	slices.SortFunc(entries, func(a, b Entry) int { return cmp.Compare(a.Term, b.Term) })
	return entries
}

// MakeEventKey returns the stored key of a business's event.
func MakeEventKey(business uint32, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{state.PrefixEvent}, business), sequence)
}

// SummarizeEvents returns one dimension's table of a business's events from first to last, inclusive.
func SummarizeEvents(events disk.Reader, business uint32, dimension Dimension, first, last uint64) (_ Entries, err error) {
	b := NewBuilder(dimension)
	scanErr := events.Scan(MakeEventKey(business, first), MakeEventKey(business, last+1), false, func(key, value []byte) bool {
		err = b.AddEvent(key, value)
		return err == nil
	})
	return b.Finish(), cmp.Or(scanErr, err)
}

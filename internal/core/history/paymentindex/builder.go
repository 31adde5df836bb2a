package paymentindex

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// A Builder summarizes events as a table in memory. Each replica builds one for every segment, and most terms there have one
// or two payments, so it allocates nothing for a term.
type Builder struct {
	dimensions []Dimension
	payments   []addedPayment
	// links has an item for each payment and dimension: the index of the next item with the same term, or zero.
	links []uint32
	// terms is in the order of first use, and indexes has its indexes. latestIndexes has that of each dimension's latest term.
	terms         []addedTerm
	indexes       map[Term]uint32
	latestIndexes [ByAgent + 1]uint32
	arena         strings.Builder
	buffer        []byte
}

type addedPayment struct {
	sequence uint64
	paymentCost
}

type addedTerm struct {
	term Term
	// These are indexes of Builder.links.
	first, last uint32
}

const arenaSize = 1 << 10

// NewBuilder returns a Builder of the terms of dimensions, with memory for about eventCount events.
func NewBuilder(eventCount int, dimensions ...Dimension) *Builder {
	return &Builder{
		dimensions: dimensions, payments: make([]addedPayment, 0, eventCount), links: make([]uint32, 0, eventCount*len(dimensions)),
		indexes: make(map[Term]uint32, eventCount*len(dimensions)/4),
	}
}

// AddEvent takes stored events in the order of their keys, and keeps neither argument.
func (b *Builder) AddEvent(key, value []byte) error {
	event, err := record.DecodeEvent(value)
	if err != nil {
		return fmt.Errorf("index key %x: %w", key, err)
	}
	if event.Payment == nil || !event.Payment.Status.IsFinal() {
		return nil
	}
	b.payments = append(b.payments, addedPayment{state.ReadSerial(key), computeCost(event.Payment)})
	for _, dimension := range b.dimensions {
		b.buffer = appendTerm(b.buffer[:0], state.ReadBusinessNumber(key), dimension, event.Payment)
		b.latestIndexes[dimension] = b.addLink(b.latestIndexes[dimension])
	}
	return nil
}

// addLink appends an item for the term in b.buffer, and returns the term's index. That is often likelyIndex.
func (b *Builder) addLink(likelyIndex uint32) uint32 {
	index, link := likelyIndex, uint32(len(b.links))
	b.links = append(b.links, 0)
	exists := len(b.terms) > 0 && b.terms[index].term == Term(b.buffer)
	if !exists {
		index, exists = b.indexes[Term(b.buffer)]
	}
	if exists {
		b.links[b.terms[index].last], b.terms[index].last = link, link
		return index
	}
	if b.arena.Cap()-b.arena.Len() < len(b.buffer) {
		b.arena.Reset()
		b.arena.Grow(arenaSize)
	}
	b.arena.Write(b.buffer)
	term := Term(b.arena.String()[b.arena.Len()-len(b.buffer):])
	b.indexes[term], b.terms = uint32(len(b.terms)), append(b.terms, addedTerm{term, link, link})
	return uint32(len(b.terms) - 1)
}

// Finish returns the table, and ends the Builder.
func (b *Builder) Finish() Entries {
	slices.SortFunc(b.terms, func(first, second addedTerm) int { return strings.Compare(string(first.term), string(second.term)) })
	entries := make(Entries, len(b.terms))
	var days []DayTotals
	var postings postingList
	var values []byte
	for i, added := range b.terms {
		days, postings = days[:0], postingList{data: postings.data[:0]}
		for link, hasMore := added.first, true; hasMore; link, hasMore = b.links[link], link != added.last {
			payment := &b.payments[link/uint32(len(b.dimensions))]
			if added.term.GetDimension() >= ByWallet {
				postings.add(payment.sequence)
			}
			days = payment.addToDays(days)
		}
		if b.buffer = appendValue(b.buffer[:0], postings.data, days); cap(values)-len(values) < len(b.buffer) {
			values = make([]byte, 0, max(len(b.buffer), min(arenaSize, len(b.buffer)*(len(entries)-i))))
		}
		values = append(values, b.buffer...)
		entries[i] = Entry{added.term, slices.Clip(values[len(values)-len(b.buffer):])}
	}
	return entries
}

// MakeEventKey returns the stored key of a business's event.
func MakeEventKey(business uint32, sequence uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32([]byte{state.PrefixEvent}, business), sequence)
}

// SummarizeEvents returns one dimension's table of a business's events from first to last, inclusive.
func SummarizeEvents(events disk.Reader, business uint32, dimension Dimension, first, last uint64) (_ Entries, err error) {
	b := NewBuilder(int(min(last+1-first, 1<<15)), dimension)
	scanErr := events.Scan(MakeEventKey(business, first), MakeEventKey(business, last+1), false, func(key, value []byte) bool {
		err = b.AddEvent(key, value)
		return err == nil
	})
	return b.Finish(), cmp.Or(scanErr, err)
}

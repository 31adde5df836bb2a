package paymentindex

import (
	"encoding/binary"
	"slices"
	"strings"
	"unsafe"

	"github.com/cuvane/cuvane/internal/core/codec"
)

// An Entry is immutable. Its value has the length-prefixed postings, as differences of ascending numbers, and then each
// DayTotals in ascending order.
type Entry struct {
	Term  Term
	value []byte
}

func appendValue(value, postings []byte, days []DayTotals) []byte {
	value = codec.AppendBytes(value, postings)
	for i := range days {
		value = days[i].append(value)
	}
	return value
}

// ListPostings returns ascending numbers. A Builder's are the sequences of the term's final payments, refused ones included.
// Those of a merged table are the indexes of the merged tables that have the term.
func (e Entry) ListPostings() (postings []uint64) {
	value := codec.NewDecoder(e.value)
	for d, posting := codec.NewDecoder(value.ReadAliasedBytes()), uint64(0); d.Len() > 0 && d.Err() == nil; {
		posting += d.ReadUvarint()
		postings = append(postings, posting)
	}
	return postings
}

// AddDays adds the entry's totals from firstDay on and before endDay to days, which are in ascending order.
func (e Entry) AddDays(days []DayTotals, firstDay, endDay uint64) []DayTotals {
	d := codec.NewDecoder(e.value)
	for d.ReadAliasedBytes(); d.Len() > 0 && d.Err() == nil; {
		if totals := readDayTotals(&d); totals.Day >= firstDay && totals.Day < endDay {
			days = addToDays(days, &totals)
		}
	}
	return days
}

// A postingList encodes ascending numbers.
type postingList struct {
	data []byte
	last uint64
}

func (l *postingList) add(posting uint64) {
	l.data, l.last = binary.AppendUvarint(l.data, posting-l.last), posting
}

// Entries is a table in memory, or a part of one.
type Entries []Entry

func (e Entries) findTerm(term Term) (index int, isFound bool) {
	return slices.BinarySearchFunc(e, term, func(entry Entry, term Term) int { return strings.Compare(string(entry.Term), string(term)) })
}

// GetMemorySize is an estimate.
func (e Entries) GetMemorySize() int {
	size := cap(e) * int(unsafe.Sizeof(Entry{}))
	for _, entry := range e {
		size += len(entry.Term) + cap(entry.value)
	}
	return size
}

// A Range selects the first MaxCount entries with a term in [Lower, Upper).
type Range struct {
	Lower, Upper Term
	MaxCount     int
}

// MakeRange returns the Range of only term.
func MakeRange(term Term) Range { return Range{term, term + "\x00", 1} }

// Select returns the entries in r.
func (e Entries) Select(r Range) Entries {
	start, _ := e.findTerm(r.Lower)
	end, _ := e.findTerm(r.Upper)
	return e[start:][:min(max(end-start, 0), r.MaxCount)]
}

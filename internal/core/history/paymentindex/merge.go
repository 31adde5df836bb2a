package paymentindex

import (
	"iter"
	"math"
	"slices"
	"strings"
)

// MergeEntries yields each term of tables in ascending order, with its entries. The slice is valid until the next one.
func MergeEntries(tables []Entries) iter.Seq2[Term, []Entry] {
	return func(yield func(Term, []Entry) bool) {
		for rest, entries := append([]Entries(nil), tables...), []Entry(nil); ; {
			indexes := findLeastTerm(rest, nil)
			if len(indexes) == 0 {
				return
			}
			entries = entries[:0]
			for _, i := range indexes {
				entries, rest[i] = append(entries, rest[i][0]), rest[i][1:]
			}
			if !yield(entries[0].Term, entries) {
				return
			}
		}
	}
}

// SumTables returns one table with the totals of tables, and no postings. It shares no memory with them.
func SumTables(tables []Entries) (sum Entries) {
	var days []DayTotals
	var value []byte
	for term, entries := range MergeEntries(tables) {
		days = days[:0]
		for _, entry := range entries {
			days = entry.AddDays(days, 0, math.MaxUint64)
		}
		value = appendValue(value[:0], nil, days)
		sum = append(sum, Entry{Term(strings.Clone(string(term))), slices.Clone(value)})
	}
	return sum
}

// findLeastTerm appends to indexes, which must be empty, those of the tables that start with the least term.
func findLeastTerm(tables []Entries, indexes []int) []int {
	for i, table := range tables {
		switch {
		case len(table) == 0:
		case len(indexes) == 0 || table[0].Term == tables[indexes[0]][0].Term:
			indexes = append(indexes, i)
		case table[0].Term < tables[indexes[0]][0].Term:
			indexes = append(indexes[:0], i)
		}
	}
	return indexes
}

// A SourceError says that the table at Index of a merge could not be read.
type SourceError struct {
	Index int
	Err   error
}

func (e *SourceError) Error() string { return e.Err.Error() }
func (e *SourceError) Unwrap() error { return e.Err }

// AddMerged adds the sums of the stored tables with names. Their indexes become the postings.
func (w *Writer) AddMerged(names []string, read ReadFunc) error {
	cursors, leaves, indexes := make([]*cursor, len(names)), make([]Entries, len(names)), []int(nil)
	for i, name := range names {
		table, err := OpenTable(name, read)
		if err != nil {
			return &SourceError{i, err}
		}
		cursors[i], indexes = table.newCursor(allTerms, read), append(indexes, i)
	}
	var days []DayTotals
	var postings postingList
	var value []byte
	for w.err == nil {
		for _, i := range indexes {
			var err error
			if len(leaves[i]) == 0 {
				if leaves[i], err = cursors[i].readLeaf(); err != nil {
					return &SourceError{i, err}
				}
			}
		}
		if indexes = findLeastTerm(leaves, indexes[:0]); len(indexes) == 0 {
			break
		}
		term := leaves[indexes[0]][0].Term
		days, postings = days[:0], postingList{data: postings.data[:0]}
		for _, i := range indexes {
			days, leaves[i] = leaves[i][0].AddDays(days, 0, math.MaxUint64), leaves[i][1:]
			postings.add(uint64(i))
		}
		value = appendValue(value[:0], postings.data, days)
		w.Add(Entry{term, value})
	}
	return w.err
}

package paymentindex

import "errors"

// ErrNotIndexed says that an answer needs events that no readable table covers, and that the caller has no time to scan.
var ErrNotIndexed = errors.New("the events are not indexed yet")

// A Searcher is a disk.Snapshot with history segments. Only one goroutine may use it.
type Searcher interface {
	// CountEvictedEvents returns the sequence of the business's last event in a segment.
	CountEvictedEvents(business uint32) (uint64, error)
	// PrefetchEvents reads the pages of a business's events in parallel, and waits for them. It changes no result.
	PrefetchEvents(business uint32, sequences []uint64)
	// SelectEntries returns the selected entries of tables that cover each of the business's events from first to last
	// exactly once, and other events at most once. selected must lie within one business and dimension. It scans the events
	// without a stored table, and caches the results. If isLate reports true meanwhile, it returns ErrNotIndexed.
	SelectEntries(selected Range, first, last uint64, isLate func() bool) ([]Entries, error)
	// StartSearch finds the final payments that have all of terms, which are of one business, from the sequence last down.
	// Unless mayScan, the search returns ErrNotIndexed instead of scanning a segment.
	StartSearch(terms []Term, last uint64, mayScan bool) Search
}

// A Search returns the next matches in descending order, which may be none. It has then returned all above the sequence
// remaining, which falls with each call, and is zero at the end.
type Search func() (sequences []uint64, remaining uint64, err error)

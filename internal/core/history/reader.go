package history

import (
	"bytes"
	"errors"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// loadMode says what a read does about a page that is not in memory.
type loadMode uint8

const (
	// loadQueued starts a load and returns it as a disk.PendingRead.
	loadQueued loadMode = iota
	// loadUrgent does the same ahead of the queue.
	loadUrgent
	// loadAwaited waits for the load.
	loadAwaited
)

// A reader shows the records of a stored state together with those in its segments. It implements disk.Reader.
type reader struct {
	loader *loader
	stored disk.Reader
	mode   loadMode
	// loadCount counts the loads for which the reader has waited.
	loadCount atomic.Int64
}

// Get reads the state before the catalog, so a concurrent eviction hides no key.
func (r *reader) Get(key []byte) (value []byte, found bool, err error) {
	if value, found, err = r.stored.Get(key); found || err != nil || !isSeriesKey(key) {
		return value, found, err
	}
	if loaded := r.loader.findLoadedRecord(key); loaded != nil {
		return loaded.records.Get(key)
	}
	e, err := findExtent(r.stored, key, false)
	if e.isZero() || bytes.Compare(key, e.firstKey) < 0 {
		return nil, false, err
	}
	s := scan{reader: r, visit: func(_, evicted []byte) bool {
		value, found = bytes.Clone(evicted), true
		return false
	}}
	s.visitExtent(e, key, makeUpperBound(key))
	if awaited, isLoad := errors.AsType[*load](s.err); isLoad && r.mode != loadAwaited {
		return nil, false, r.loader.startRecordLoad(key, awaited, r.mode == loadUrgent)
	}
	return value, found, s.err
}

// Scan requires that no eviction changes r.stored.
func (r *reader) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if upper == nil {
		upper = []byte{0xff} // Every prefix of a ledger is ASCII.
	}
	s := scan{reader: r, descending: descending, visit: visit}
	for !s.hasEnded() {
		e := s.findNextExtent(lower, upper)
		if e.isZero() {
			s.visitStored(lower, upper)
			break
		}
		start, end := e.firstKey, makeUpperBound(e.lastKey)
		if bytes.Compare(start, lower) < 0 {
			start = lower
		}
		if bytes.Compare(end, upper) > 0 {
			end = upper
		}
		if descending {
			s.visitStored(end, upper)
			upper = start
		} else {
			s.visitStored(lower, start)
			lower = end
		}
		s.visitExtent(e, start, end)
	}
	return s.err
}

// mayHoldSeries reports whether a segment can hold a key in [lower, upper).
func mayHoldSeries(lower, upper []byte) bool {
	return bytes.Compare(lower, []byte{byte(KindHashes) + 1}) < 0 && (upper == nil || bytes.Compare(upper, []byte{byte(KindEvents)}) > 0)
}

// A scan is one call of reader.Scan. Its methods do nothing once it has ended.
type scan struct {
	*reader
	descending bool
	visit      func(key, value []byte) bool
	isStopped  bool
	err        error
}

func (s *scan) hasEnded() bool { return s.isStopped || s.err != nil }

func (s *scan) visitRecord(key, value []byte) bool {
	s.isStopped = !isCatalogKey(key) && !s.visit(key, value)
	return !s.isStopped
}

// findNextExtent returns the first extent, in the scan's direction, that overlaps [lower, upper).
func (s *scan) findNextExtent(lower, upper []byte) (e extent) {
	if bytes.Compare(lower, upper) >= 0 || !mayHoldSeries(lower, upper) {
		return extent{}
	}
	overlaps := func() bool {
		return !e.isZero() && bytes.Compare(e.firstKey, upper) < 0 && bytes.Compare(e.lastKey, lower) >= 0
	}
	if !s.descending {
		e, s.err = findExtent(s.stored, lower, false)
	} else if e, s.err = findExtent(s.stored, upper, false); s.err == nil && !overlaps() {
		e, s.err = findExtent(s.stored, upper, true)
	}
	if !overlaps() {
		return extent{}
	}
	return e
}

func (s *scan) visitStored(lower, upper []byte) {
	if !s.hasEnded() && bytes.Compare(lower, upper) < 0 {
		s.err = s.stored.Scan(lower, upper, s.descending, s.visitRecord)
	}
}

// visitExtent visits the keys in [lower, upper), which must be a part of e.
func (s *scan) visitExtent(e extent, lower, upper []byte) {
	if !s.hasEnded() {
		s.err = s.visitPages(e, lower, upper)
	}
}

func (s *scan) visitPages(e extent, lower, upper []byte) error {
	segment, err := e.loadSegment(s.stored)
	if err != nil {
		return err
	}
	directory, err := s.getPart(segment, headerIndex, nil)
	if err != nil {
		return err
	}
	start := directory.header.findPage(lower)
	end := max(directory.header.countPagesBelow(upper), start)
	var requests []partRequest
	for offset := range iterate(directory.header[start:end], s.descending) {
		requests = append(requests, partRequest{segment, start + offset, directory})
	}
	// The number of pages that are read at once grows with the scan, so that few are unused.
	for count := 1; len(requests) > 0; requests, count = requests[count:], min(4*count, maxParallelReads) {
		count = min(count, len(requests))
		pages := make([]*part, count)
		if count > 1 && s.mode == loadAwaited {
			pages = s.prefetchParts(requests[:count])
		}
		for i, page := range pages {
			if page == nil {
				if page, err = s.getPart(segment, requests[i].index, directory); err != nil {
					return err
				}
			}
			if _ = page.records.Scan(lower, upper, s.descending, s.visitRecord); s.isStopped {
				return nil
			}
		}
	}
	return nil
}

// getPart takes the arguments of loader.startLoad.
func (r *reader) getPart(segment Segment, index int, directory *part) (*part, error) {
	cached, started := r.loader.startLoad(segment, index, directory, r.mode == loadUrgent)
	if cached != nil {
		return cached, nil
	}
	if r.mode == loadAwaited {
		r.loadCount.Add(1)
		r.loader.config.Runner.WaitUntilClosed(started.done)
	}
	return started.getResult()
}

// snapshot implements disk.Snapshot. Its reads wait for their pages.
type snapshot struct {
	reader
	stored disk.Snapshot
}

func (s *snapshot) ReadIndexPart(lower, upper []byte, maxSize int) (part, next []byte, err error) {
	return s.stored.ReadIndexPart(lower, upper, maxSize)
}

func (s *snapshot) Close() error { return s.stored.Close() }

// GetLoadCount implements disk.LoadCounter.
func (s *snapshot) GetLoadCount() int { return int(s.loadCount.Load()) }

package history

import (
	"crypto/sha256"
	"fmt"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// This file and totals.go implement paymentindex.Searcher.

const (
	// The events that are still in the state are summarized in aligned chunks of these sizes, which the cache keeps.
	largeChunkSize, smallChunkSize = 16 << 10, 1 << 10
	// firstSearchBatchSize is small, because the newest segments usually fill a page.
	firstSearchBatchSize = 16
)

var _ paymentindex.Searcher = (*snapshot)(nil)

// CountEvictedEvents implements paymentindex.Searcher.
func (s *snapshot) CountEvictedEvents(business uint32) (uint64, error) {
	e, err := findExtent(s.stored, paymentindex.MakeEventKey(business, math.MaxUint64), true)
	if e.isZero() || Kind(e.lastKey[0]) != KindEvents || state.ReadBusinessNumber(e.lastKey) != business {
		return 0, err
	}
	return state.ReadSerial(e.lastKey), nil
}

// PrefetchEvents implements paymentindex.Searcher.
func (s *snapshot) PrefetchEvents(business uint32, sequences []uint64) {
	var headers []partRequest
	keys := map[Segment][][]byte{}
	for _, sequence := range sequences {
		key := paymentindex.MakeEventKey(business, sequence)
		e, _ := findExtent(s.stored, key, false) // The caller's read reports any error.
		if e.isZero() || string(key) < string(e.firstKey) {
			continue
		}
		if segment, err := e.loadSegment(s.stored); err == nil {
			if keys[segment] = append(keys[segment], key); len(keys[segment]) == 1 {
				headers = append(headers, partRequest{segment, headerIndex, nil})
			}
		}
	}
	var pages []partRequest
	for requests := range slices.Chunk(headers, maxParallelReads) {
		for i, directory := range s.prefetchParts(requests) {
			for _, key := range keys[requests[i].segment] {
				if directory != nil {
					pages = append(pages, partRequest{requests[i].segment, directory.header.findPage(key), directory})
				}
			}
		}
	}
	for requests := range slices.Chunk(slices.Compact(pages), maxParallelReads) {
		s.prefetchParts(requests)
	}
}

// A businessIndex reads the tables of one business from a snapshot. It keeps its first error, and then returns zero values.
type businessIndex struct {
	*snapshot
	business     uint32
	evictedCount uint64
	// scanCount counts the summaries that were not in the cache.
	scanCount int
	err       error
}

func (s *snapshot) openBusinessIndex(business uint32) *businessIndex {
	x := &businessIndex{snapshot: s, business: business}
	x.evictedCount, x.err = s.CountEvictedEvents(business)
	return x
}

// findExtent takes the sequence of an evicted event.
func (x *businessIndex) findExtent(sequence uint64) (e extent) {
	key := paymentindex.MakeEventKey(x.business, sequence)
	if x.err == nil {
		if e, x.err = findExtent(x.stored, key, false); x.err == nil && (e.isZero() || string(key) < string(e.firstKey)) {
			x.err = newCatalogError(key)
		}
	}
	return e
}

// countEventsThrough returns the number of the business's events in the segments up to number.
func (x *businessIndex) countEventsThrough(number uint64) (count uint64) {
	for maxCount := x.evictedCount; count < maxCount; {
		if e := x.findExtent(count + (maxCount-count+1)/2); x.err != nil {
			return 0
		} else if e.segmentNumber <= number {
			count = state.ReadSerial(e.lastKey)
		} else {
			maxCount = state.ReadSerial(e.firstKey) - 1
		}
	}
	return count
}

// findEvents returns the business's sequences in n. last is below first if there are none.
func (x *businessIndex) findEvents(n indexNode) (first, last uint64) {
	return x.countEventsThrough(n.getFirstSegment()-1) + 1, x.countEventsThrough(n.getLastSegment())
}

// listNodes is listCoveringNodes for the segments of the evicted events from first to last. The nodes hold no event after
// maxSequence, which must be the business's last in a segment.
func (x *businessIndex) listNodes(first, last, maxSequence uint64) []indexNode {
	firstExtent, lastExtent := x.findExtent(first), x.findExtent(last)
	var segmentCount uint64
	if maxSequence < x.evictedCount {
		segmentCount = x.findExtent(maxSequence+1).segmentNumber - 1
	} else if x.err == nil {
		var newest keyValue
		if newest, x.err = findFirstRecord(x.stored, makeSegmentKey(KindEvents, 0), makeSegmentKey(KindEvents+1, 0), true); newest.key != nil {
			segmentCount = state.ReadSerial(newest.key)
		}
	}
	if x.err == nil && (segmentCount == 0 || firstExtent.segmentNumber == 0) {
		x.err = newCatalogError(firstExtent.lastKey)
	}
	if x.err != nil {
		return nil
	}
	return listCoveringNodes(firstExtent.segmentNumber, lastExtent.segmentNumber, segmentCount)
}

// findChunkStart returns the first sequence of the chunk that ends with last, which must not be evicted.
func (x *businessIndex) findChunkStart(last uint64) uint64 {
	size := last % smallChunkSize
	if last%largeChunkSize == 0 {
		size = largeChunkSize
	} else if size == 0 {
		size = smallChunkSize
	}
	return max(last-size, x.evictedCount) + 1
}

// summarizeEvents is paymentindex.SummarizeEvents with a cache. That omits the newest events, whose chunk still grows.
func (x *businessIndex) summarizeEvents(dimension paymentindex.Dimension, first, last uint64) (entries paymentindex.Entries) {
	id := partID{sha256.Sum256(fmt.Append(nil, x.loader.number, x.business, dimension, first, last)), summaryIndex}
	if cached := x.loader.findCachedPart(id); cached != nil {
		return cached.entries
	}
	if x.err == nil {
		entries, x.err = paymentindex.SummarizeEvents(x.snapshot, x.business, dimension, first, last)
	}
	if x.err == nil && (last <= x.evictedCount || last%smallChunkSize == 0) {
		x.loader.cachePart(id, &part{entries: entries, entriesSize: entries.GetMemorySize()})
		x.scanCount++
	}
	return entries
}

func makeTableID(name string) partID { return partID{sha256.Sum256([]byte(name)), tableIndex} }

// readNodes returns for each node the entries in each of ranges, or nil if its table cannot be read now.
func (x *businessIndex) readNodes(nodes []indexNode, ranges []paymentindex.Range, timeout time.Duration) [][]paymentindex.Entries {
	l, results := x.loader, make([][]paymentindex.Entries, len(nodes))
	var reads []func() []paymentindex.Entries
	var indexes []int
	for i, n := range nodes {
		l.mutex.Lock()
		isUnindexed := l.isUnindexed(n)
		if isUnindexed {
			l.demandEndsAt = l.now + demandDuration
		}
		l.mutex.Unlock()
		if isUnindexed || l.config.Indexes == nil || x.err != nil {
			continue
		}
		var name string
		name, x.err = l.findIndexName(x.stored, n)
		indexes, reads = append(indexes, i), append(reads, func() []paymentindex.Entries {
			tables, err := l.selectFromTable(name, ranges)
			l.recordIndexError(n, name, err)
			return tables
		})
	}
	if x.err == nil {
		for i, tables := range runBatch(&x.reader, timeout, reads) {
			results[indexes[i]] = tables
		}
	}
	return results
}

// selectFromTable returns the entries in each of ranges, or nil with an error. It blocks.
func (l *loader) selectFromTable(name string, ranges []paymentindex.Range) (selected []paymentindex.Entries, err error) {
	read := func(name string, offset, length int) ([]byte, error) {
		data, err := l.config.Indexes.ReadRange(name, offset, length)
		l.recordReadResult(err)
		return data, err
	}
	opened := l.findCachedPart(makeTableID(name))
	if opened == nil {
		table, err := paymentindex.OpenTable(name, read)
		if err != nil {
			return nil, err
		}
		opened = &part{table: table, entriesSize: table.GetMemorySize()}
		l.cachePart(makeTableID(name), opened)
	}
	selected = make([]paymentindex.Entries, len(ranges))
	for i := range ranges {
		if selected[i], err = opened.table.Select(ranges[i], read); err != nil {
			return nil, err
		}
	}
	return selected, nil
}

// A search descends the trees from their newest nodes, and reads many tables at once.
type search struct {
	*businessIndex
	ranges    []paymentindex.Range
	remaining uint64
	mayScan   bool
	// frontier holds, newest first, the nodes that may have matches. It is valid from the first evicted sequence on.
	frontier  []frontierNode
	batchSize int
}

type frontierNode struct {
	indexNode
	// Only a node at level zero gets one of these flags. sequences holds the ascending matches of one that isResolved.
	isResolved, needsScan bool
	sequences             []uint64
}

// StartSearch implements paymentindex.Searcher.
func (s *snapshot) StartSearch(terms []paymentindex.Term, last uint64, mayScan bool) paymentindex.Search {
	started := &search{businessIndex: s.openBusinessIndex(terms[0].GetBusiness()), remaining: last, mayScan: mayScan}
	for _, term := range terms {
		started.ranges = append(started.ranges, paymentindex.MakeRange(term))
	}
	return started.findMatches
}

func (s *search) findMatches() (sequences []uint64, remaining uint64, err error) {
	last := s.remaining
	if last > s.evictedCount {
		first := s.findChunkStart(last)
		sequences, s.remaining = s.scanEvents(first, last), first-1
		slices.Reverse(sequences)
	} else if last > 0 && s.batchSize == 0 {
		for _, n := range s.listNodes(1, last, s.evictedCount) {
			s.frontier = append(s.frontier, frontierNode{indexNode: n})
		}
		s.batchSize = firstSearchBatchSize
	}
	for s.err == nil && s.remaining == last && last > 0 {
		s.advanceFrontier()
		for ; len(s.frontier) > 0 && s.frontier[0].isResolved; s.frontier = s.frontier[1:] {
			slices.Reverse(s.frontier[0].sequences)
			sequences = append(sequences, slices.DeleteFunc(s.frontier[0].sequences, func(sequence uint64) bool { return sequence > last })...)
		}
		if s.remaining = 0; len(s.frontier) > 0 {
			s.remaining = min(last, s.countEventsThrough(s.frontier[0].getLastSegment()))
		}
	}
	return sequences, s.remaining, s.err
}

func (s *search) scanEvents(first, last uint64) []uint64 {
	tables := make([]paymentindex.Entries, len(s.ranges))
	for i, selected := range s.ranges {
		tables[i] = s.summarizeEvents(selected.Lower.GetDimension(), first, last).Select(selected)
	}
	return intersectPostings(tables)
}

// intersectPostings takes the entry of each term, or none.
func intersectPostings(tables []paymentindex.Entries) (common []uint64) {
	for i, table := range tables {
		if len(table) == 0 {
			return nil
		}
		postings := table[0].ListPostings()
		common = slices.DeleteFunc(postings, func(posting uint64) bool {
			_, isCommon := slices.BinarySearch(common, posting)
			return i > 0 && !isCommon
		})
	}
	return common
}

// advanceFrontier scans the first node if that needs it. Otherwise it replaces the first unread nodes by what their tables say.
func (s *search) advanceFrontier() {
	if len(s.frontier) == 0 {
		return
	}
	if front := &s.frontier[0]; front.needsScan && !s.mayScan {
		s.err = paymentindex.ErrNotIndexed
		return
	} else if front.needsScan {
		front.sequences, front.isResolved = s.scanEvents(s.findEvents(front.indexNode)), true
		return
	}
	var unread []indexNode
	for _, n := range s.frontier {
		if !n.isResolved && !n.needsScan && len(unread) < s.batchSize {
			unread = append(unread, n.indexNode)
		}
	}
	results, lastSegment := s.readNodes(unread, s.ranges, hedgeDelay), s.findExtent(s.remaining).segmentNumber
	var frontier []frontierNode
	for _, n := range s.frontier {
		if n.isResolved || n.needsScan || len(results) == 0 {
			frontier = append(frontier, n)
			continue
		}
		for _, successor := range s.expandNode(n.indexNode, results[0]) {
			if successor.getFirstSegment() <= lastSegment {
				frontier = append(frontier, successor)
			}
		}
		results = results[1:]
	}
	s.frontier, s.batchSize = frontier, min(2*s.batchSize, maxParallelReads)
}

// expandNode takes the result of readNodes for n.
func (s *search) expandNode(n indexNode, tables []paymentindex.Entries) (successors []frontierNode) {
	if tables == nil {
		if first, last := s.findEvents(n); first > last {
			return nil
		}
	}
	postings := intersectPostings(tables)
	if n.level == 0 {
		return []frontierNode{{indexNode: n, isResolved: tables != nil, needsScan: tables == nil, sequences: postings}}
	}
	for _, child := range n.listChildren() {
		if tables == nil || slices.Contains(postings, child.position%indexFanout) {
			successors = append(successors, frontierNode{indexNode: child})
		}
	}
	return successors
}

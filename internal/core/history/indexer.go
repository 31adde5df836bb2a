package history

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
)

const (
	// maxIndexings bounds the tables that a node builds at once in the background.
	maxIndexings = 4
	// pollsPerIndexListing is the time between two listings of a shard's tables, in units of State.getPollInterval.
	pollsPerIndexListing = 240
	demandDuration       = time.Minute
)

// An indexQueue holds the nodes whose tables are absent or damaged. Its methods require the mutex.
type indexQueue struct {
	// unindexed holds the nodes of ready and deferred, those that are being built, and those that wait for a child. Its value
	// is true for the latter.
	unindexed map[indexNode]bool
	// ready is a stack, so that recent days are indexed first. deferred holds the nodes whose build has failed.
	ready, deferred []indexNode
	// hasLostIndex says that a read has found a table absent or damaged since the latest listing, which suggests more.
	hasLostIndex bool
	// demandEndsAt is demandDuration after a query last needed a node of unindexed.
	demandEndsAt time.Duration
}

func (q *indexQueue) isUnindexed(n indexNode) bool {
	_, isUnindexed := q.unindexed[n]
	return isUnindexed
}

// addUnindexed takes each node before its parent.
func (q *indexQueue) addUnindexed(nodes ...indexNode) {
	for _, n := range nodes {
		if !q.isUnindexed(n) {
			q.scheduleNode(n)
		}
	}
}

func (q *indexQueue) scheduleNode(n indexNode) {
	if q.unindexed == nil {
		q.unindexed = map[indexNode]bool{}
	}
	if q.unindexed[n] = slices.ContainsFunc(n.listChildren(), q.isUnindexed); !q.unindexed[n] {
		q.ready = append(q.ready, n)
	}
}

func (q *indexQueue) removeUnindexed(n indexNode) {
	if delete(q.unindexed, n); q.unindexed[n.getParent()] {
		q.scheduleNode(n.getParent())
	}
}

// recordIndexError schedules a new table of n if err says that the stored one is absent or damaged.
func (l *loader) recordIndexError(n indexNode, name string, err error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if isObjectError(err) && !l.isUnindexed(n) {
		l.cache.Remove(makeTableID(name))
		l.addUnindexed(n)
		l.hasLostIndex = true
	}
}

// indexer is the state of building the tables of a replica's segments.
type indexer struct {
	isListingIndexes, hasIndexingFailed bool
	indexesListedAt, nextIndexListingAt time.Duration
	// nextIndexingAt delays all builds after a failure of the store, and nextDeferredAt those of indexQueue.deferred.
	nextIndexingAt, nextDeferredAt time.Duration
}

// startIndexListing requires the mutex.
func (s *State) startIndexListing() {
	if s.hasLostIndex {
		s.nextIndexListingAt = min(s.nextIndexListingAt, s.indexesListedAt+s.getPollInterval())
	}
	if s.isListingIndexes || !s.isListed || s.now < s.nextIndexListingAt || !s.indexListings.tryAcquire(s.now) {
		return
	}
	s.isListingIndexes, s.hasLostIndex = true, false
	s.indexesListedAt, s.nextIndexListingAt = s.now, s.now+pollsPerIndexListing*s.getPollInterval()
	s.config.Runner.StartTask(func() {
		absent, err := s.listAbsentIndexes()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.indexListings.release(0, 1)
		knownCount := len(s.unindexed)
		if s.addUnindexed(absent...); len(s.unindexed) > knownCount {
			s.config.Logger.Info("indexing history segments", "shard", s.shard, "tables", len(s.unindexed))
		}
		if s.isListingIndexes = false; err != nil {
			s.nextIndexListingAt = s.now + s.getPollInterval()
		}
	})
}

// listAbsentIndexes returns the oldest first, and each node before its parent.
func (s *State) listAbsentIndexes() (absent []indexNode, err error) {
	var catalog Catalog
	catalog.Kind = KindEvents
	if err := s.State.Scan(makeSegmentKey(KindEvents, 0), makeSegmentKey(KindEvents+1, 0), false, func(key, value []byte) bool {
		catalog.AddRecord(key, value)
		return true
	}); err != nil || len(catalog.sortedRecords) == 0 {
		return nil, err
	}
	isStored := make(map[string]bool, len(catalog.sortedRecords))
	if err := s.config.Indexes.List(formatIndexPrefix(s.config.ClusterID, s.shard), func(name string) { isStored[name] = true }); err != nil {
		return nil, err
	}
	for index := range catalog.sortedRecords {
		for _, n := range listNodesEndingAt(uint64(index + 1)) {
			name, err := s.findIndexName(&catalog, n)
			if err != nil {
				return nil, err
			}
			if !isStored[name] {
				absent = append(absent, n)
			}
		}
	}
	return absent, nil
}

// startIndexing requires the mutex.
func (s *State) startIndexing() {
	if len(s.ready) == 0 && s.now >= s.nextDeferredAt {
		slices.Reverse(s.deferred)
		s.ready, s.deferred = s.deferred, nil
	}
	for len(s.ready) > 0 && s.now >= s.nextIndexingAt && s.indexings.tryAcquire(s.now) {
		n := s.ready[len(s.ready)-1]
		s.ready = s.ready[:len(s.ready)-1]
		s.config.Runner.StartTask(func() {
			size, err := s.buildIndex(n)
			s.finishIndexing(n, size, err)
		})
	}
}

// getIndexingShare requires the mutex. A saturated node indexes about a thousand payments a second, unless a query waits.
func (s *State) getIndexingShare() float64 {
	fraction := s.getSpareFraction()
	if s.now < s.demandEndsAt {
		return fraction
	}
	return fraction * fraction
}

func (s *State) finishIndexing(n indexNode, size int, err error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.indexings.release(min(size, s.config.Limits.SegmentSize), s.getIndexingShare()) // No large merge may stop the others for long.
	if err == nil {
		s.removeUnindexed(n)
		s.hasIndexingFailed = false
		s.startIndexing()
		return
	}
	if source, isSourceError := errors.AsType[*paymentindex.SourceError](err); isSourceError && isObjectError(err) {
		s.addUnindexed(n.getChild(uint64(source.Index)))
		s.unindexed[n], s.hasLostIndex = true, true
	} else {
		s.deferred, s.nextDeferredAt = append(s.deferred, n), s.now+s.getRetryDelay()
	}
	if errors.Is(err, errNotCopied) {
		return
	}
	if !s.hasIndexingFailed && !errors.Is(err, disk.ErrClosed) {
		s.config.Logger.Warn("indexing history segments will be repeated", "shard", s.shard, "reason", err)
	}
	s.hasIndexingFailed, s.nextIndexingAt = true, s.now+s.getRetryDelay()
}

// errNotCopied says that a segment must first be copied from a peer.
var errNotCopied = errors.New("the store lacks the segment")

// buildIndex writes the table of n, and returns the bytes that it has processed. It blocks.
func (s *State) buildIndex(n indexNode) (size int, err error) {
	if n.level == 0 {
		segment, err := loadSegment(s.State, KindEvents, n.getFirstSegment())
		if err != nil {
			return 0, err
		}
		pages, err := s.readOwnPages(segment)
		if err != nil {
			return 0, err
		}
		return segment.Size, s.indexSegment(segment, pages)
	}
	names := make([]string, indexFanout)
	for i := range names {
		if names[i], err = s.findIndexName(s.State, n.getChild(uint64(i))); err != nil {
			return 0, err
		}
	}
	name, err := s.findIndexName(s.State, n)
	if err != nil {
		return 0, err
	}
	writer := paymentindex.NewWriter(name, s.putIndexObject)
	err = writer.AddMerged(names, func(name string, offset, length int) ([]byte, error) {
		size += length
		return s.config.Indexes.ReadBulkRange(name, offset, length)
	})
	if err == nil {
		err = writer.Finish()
	}
	return size, err
}

// readOwnPages returns a segment's uncompressed pages from the node's store. It blocks.
func (s *State) readOwnPages(segment Segment) (pages [][]byte, err error) {
	s.mutex.Lock()
	isMissing := s.isMissing(segment)
	s.mutex.Unlock()
	if isMissing {
		return nil, errNotCopied
	}
	collected := new(partialObject)
	if err = s.verifyOwnObject(segment, collected); isObjectError(err) {
		s.addSuspect(segment)
		return nil, errNotCopied
	} else if err != nil {
		return nil, err
	}
	h, err := decodeDirectory(segment, collected.directory)
	pages = make([][]byte, len(h))
	for i := 0; i < len(h) && err == nil; i++ {
		pages[i], err = decompressor.DecodeAll(collected.compressedPages[i], make([]byte, 0, h[i].size))
	}
	return pages, err
}

// indexSegment writes the table of a segment of events. It blocks.
func (l *loader) indexSegment(segment Segment, pages [][]byte) error {
	const usualEventSize = 200
	builder := paymentindex.NewBuilder(segment.Size/usualEventSize, paymentindex.AllDimensions...)
	for _, page := range pages {
		if err := visitPageRecords(page, KindEvents.getKeySize(), builder.AddEvent); err != nil {
			return fmt.Errorf("index segment %s: %w", segment.formatName(l.prefix), err)
		}
	}
	writer := paymentindex.NewWriter(l.formatIndexName(findIndexNode(0, segment.Number), segment.Root), l.putIndexObject)
	writer.Add(builder.Finish()...)
	return writer.Finish()
}

// putIndexObject leaves a reserve on a directory's disk, because a full data_dir would stop all shards.
func (l *loader) putIndexObject(name string, data []byte) error {
	err := l.config.Indexes.CheckFreeSpace(len(data), len(data)+int(l.IndexedBytes.Load()))
	if err == nil {
		err = l.config.Indexes.Put(name, data)
	}
	if err != nil {
		return fmt.Errorf("write index %s: %w", name, err)
	}
	l.IndexedBytes.Add(uint64(len(data)))
	return nil
}

// VerifyIndexes reads the tables that end with segment, and makes Maintain replace those that are absent or damaged. It calls
// pace before each read, and returns only its error. It blocks.
func (s *State) VerifyIndexes(segment Segment, pace func(size int) error) (paceErr error) {
	read := func(name string, offset, length int) ([]byte, error) {
		if paceErr = pace(length); paceErr != nil {
			return nil, paceErr
		}
		return s.config.Indexes.ReadBulkRange(name, offset, length)
	}
	for _, n := range listNodesEndingAt(segment.Number) {
		if s.config.Indexes == nil || segment.Kind != KindEvents || paceErr != nil {
			break
		}
		if name, err := s.findIndexName(s.State, n); err == nil {
			table, err := paymentindex.OpenTable(name, read)
			if err == nil {
				err = table.Verify(read)
			}
			s.recordIndexError(n, name, err)
		}
	}
	return paceErr
}

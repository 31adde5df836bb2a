package history

import (
	"cmp"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// A State is a replica's state with the records of its segments. It implements disk.State. Its Get and Scan return a
// disk.PendingRead instead of waiting for a segment, but its snapshots wait.
type State struct {
	disk.State
	*loader
	reader reader
	evictor
	exporter
	restorer
	indexer
}

// Open returns the State of stored, which must not be a State itself.
func (s *Service) Open(shard cluster.Shard, stored disk.State) *State {
	loader := s.newLoader(shard)
	return &State{State: stored, loader: loader, reader: reader{loader: loader, stored: stored, mode: loadQueued}}
}

// OpenBlocking is Open for a caller outside the event loops. All reads wait for their segments.
func (s *Service) OpenBlocking(shard cluster.Shard, stored disk.State) *State {
	opened := s.Open(shard, stored)
	opened.reader.mode = loadAwaited
	return opened
}

// Get implements disk.State.
func (s *State) Get(key []byte) ([]byte, bool, error) { return s.reader.Get(key) }

// Scan implements disk.State.
func (s *State) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if !mayHoldSeries(lower, upper) {
		return s.reader.Scan(lower, upper, descending, visit)
	}
	scanned := s.newSnapshot(s.reader.mode)
	return cmp.Or(scanned.Scan(lower, upper, descending, visit), scanned.Close())
}

// Prefetch implements disk.State. The load of an evicted key passes those that are queued.
func (s *State) Prefetch(key []byte) {
	if isSeriesKey(key) {
		_, _, _ = (&reader{loader: s.loader, stored: s.State, mode: loadUrgent}).Get(key) // The caller's Get returns any error.
	} else {
		s.State.Prefetch(key)
	}
}

// NewSnapshot implements disk.State.
func (s *State) NewSnapshot() disk.Snapshot { return s.newSnapshot(loadAwaited) }

func (s *State) newSnapshot(mode loadMode) *snapshot {
	stored := s.State.NewSnapshot()
	return &snapshot{reader{loader: s.loader, stored: stored, mode: mode}, stored}
}

// Status describes the segments of one replica.
type Status struct {
	// IsListed says that the latest comparison of the store's content with the catalog has succeeded. Otherwise the counts are too low.
	IsListed bool
	// MissingCount is the number of segments that the store lacks, and MissingSize their uncompressed size.
	MissingCount, MissingSize int
	// MissingDigest covers those segments. AbsentDigest leaves out the ones with a damaged object, which may have intact pages.
	MissingDigest, AbsentDigest SetDigest
	// NeedsFlush asks the caller to write its applied entries to the state at once, for the next eviction or export.
	NeedsFlush bool
	// UnindexedCount is the number of tables that are known to be absent or damaged.
	UnindexedCount int
}

// IsComplete reports whether the store is known to have every segment.
func (s Status) IsComplete() bool { return s.IsListed && s.MissingCount == 0 }

// HasAllSegmentsOf reports whether the store is known to have every segment that another replica has, given that one's AbsentDigest.
// It is false while the two lack different segments. Their copies from each other end that.
func (s Status) HasAllSegmentsOf(absent SetDigest) bool {
	return s.IsComplete() || s.IsListed && s.MissingDigest == absent
}

// GetState returns the summary that operators see.
func (s Status) GetState() api.HistoryState {
	switch {
	case s.MissingCount > 0:
		return api.HistoryIncomplete
	case s.IsListed:
		return api.HistoryComplete
	}
	return api.HistoryUnknown
}

// Maintain starts the evictions and tables that are due and, if mayCopy, the copies of missing segments from peers. It never blocks.
func (s *State) Maintain(mayCopy bool) Status {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	needsFlush := s.scheduleEarlyEviction()
	needsFlush = s.startExport() || needsFlush
	s.startEviction()
	s.startListing()
	if mayCopy {
		s.startCopies()
	}
	if s.config.Indexes != nil {
		s.startIndexListing()
		s.startIndexing()
	}
	return Status{s.isListed, len(s.missing), s.missingSize, s.missingDigest, s.absentDigest, needsFlush, len(s.unindexed)}
}

// getPollInterval returns the time between two searches for a closed segment.
func (s *State) getPollInterval() time.Duration { return s.config.Limits.MinAge / 4 }

// getRetryDelay returns the time after which failed work is repeated.
func (s *State) getRetryDelay() time.Duration { return min(s.getPollInterval(), 2*time.Second) }

// A taskLimiter bounds one kind of a node's background work, by its concurrency and to maxBytesPerSecond.
type taskLimiter struct {
	freeCount int
	// interval separates two starts. It is the time that the rate allowed for the latest task that had work.
	interval, nextStartAt time.Duration
}

// maxBytesPerSecond is three times what 100,000 payments a second produce, and takes about one core.
const maxBytesPerSecond = 64 << 20

func (l *taskLimiter) tryAcquire(now time.Duration) bool {
	if l.freeCount == 0 || now < l.nextStartAt {
		return false
	}
	l.freeCount, l.nextStartAt = l.freeCount-1, now+l.interval
	return true
}

// release ends a task that has processed size bytes, and may use the given share of maxBytesPerSecond.
func (l *taskLimiter) release(size int, share float64) {
	duration := time.Duration(float64(size) / (share * maxBytesPerSecond) * float64(time.Second)).Truncate(time.Millisecond)
	if l.freeCount, l.nextStartAt = l.freeCount+1, l.nextStartAt-l.interval+duration; size > 0 {
		l.interval = duration
	}
}

package history

import (
	"errors"
	"iter"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
)

const (
	// maxEvictions bounds the segments that a node builds at once.
	maxEvictions = 3
	// flushDelay is the time from Status.NeedsFlush to the search that needs the flushed entries.
	flushDelay = 40 * time.Millisecond
)

// evictor is the state of a replica's evictions.
type evictor struct {
	isEvicting, hasEvictionFailed       bool
	nextEvictionAt, nextEarlyEvictionAt time.Duration
	// evictedIndex is an applied index at which no segment was left to evict under searchedHashLimit. Only EvictSegment uses them.
	evictedIndex, searchedHashLimit uint64
	// evictionLag is the log time for which the latest evicted segment had been closed.
	evictionLag time.Duration
	sizes       eventSizes
	// hashSerialLimit is the argument of KeepHashes plus one, or zero. hasMissedSegment overrides it until no closed segment is left.
	hashSerialLimit  atomic.Uint64
	hasMissedSegment atomic.Bool
}

// KeepHashes makes the state keep the entry hashes that it had when its latest block had serial. Every replica must compare
// the heads of an operator that has only come so far, also while the stores are down. A peer that lacks a segment ends that.
func (s *State) KeepHashes(serial uint64) { s.hashSerialLimit.Store(serial + 1) }

// scheduleEarlyEviction reports whether it has done so. It serves a peer that has lost a segment which only that peer had
// evicted. Such requests can at most double the searches. It requires the mutex.
func (s *State) scheduleEarlyEviction() bool {
	isDue := s.hasMissedRequest[s.shard] && s.now >= s.nextEarlyEvictionAt
	if delete(s.hasMissedRequest, s.shard); isDue {
		s.hasMissedSegment.Store(true)
		s.nextEvictionAt, s.nextEarlyEvictionAt = s.now+flushDelay, s.now+s.getPollInterval()
	}
	return isDue
}

// startEviction requires the mutex.
func (s *State) startEviction() {
	if s.isEvicting || s.now < s.nextEvictionAt || !s.evictions.tryAcquire(s.now) {
		return
	}
	s.isEvicting = true
	s.config.Runner.StartTask(func() {
		size, err := s.EvictSegment()
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.evictions.release(size, s.getEvictionShare()); size == 0 {
			s.nextEvictionAt = s.now + s.getPollInterval()
		}
		if err != nil && !s.hasEvictionFailed && !errors.Is(err, disk.ErrClosed) {
			s.config.Logger.Warn("old payments stay in the state for now", "shard", s.shard, "reason", err)
		}
		if s.isEvicting, s.hasEvictionFailed = false, err != nil; size > 0 {
			s.startEviction() // Only the rate limits a backlog, not the ticks. A new replica waits for these segments.
		}
	})
}

// getEvictionShare makes the rate of evictions proportional to their lag. It then settles at the rate of new events, and
// a burst takes no CPU from payments.
func (s *State) getEvictionShare() float64 {
	return min(float64(s.evictionLag+time.Second)/float64(s.config.Limits.MinAge+time.Second), 1)
}

// EvictSegment moves the oldest closed segment from the state to the store, and returns its size, or zero if there is
// none. It blocks. A crash leaves at most an object that the next call writes again.
func (s *State) EvictSegment() (size int, err error) {
	snapshot := s.State.NewSnapshot()
	live := NewLiveState(snapshot, s.config.Limits)
	hasMissedSegment := s.hasMissedSegment.Load()
	if live.sizes = &s.sizes; !hasMissedSegment {
		live.hashSerialLimit = s.hashSerialLimit.Load()
	}
	var closed *closedSegment
	index, err := inspect.ReadAppliedIndex(snapshot)
	if err == nil && (index != s.evictedIndex || live.hashSerialLimit != s.searchedHashLimit) {
		closed, err = live.closeSegment()
	}
	if err := errors.Join(err, snapshot.Close()); err != nil {
		return 0, err
	}
	if closed == nil {
		s.hasMissedSegment.CompareAndSwap(hasMissedSegment, false)
		s.evictedIndex, s.searchedHashLimit = index, live.hashSerialLimit
		return 0, nil
	}
	unindexed, err := s.storeSegment(closed)
	if err != nil {
		s.sizes.removeAll() // Otherwise it would grow while the store is down.
		return 0, err
	}
	batch := s.State.NewBatch()
	for _, e := range closed.extents {
		batch.DeleteRange(e.firstKey, makeUpperBound(e.lastKey))
	}
	for _, added := range live.catalog {
		batch.Set(added.key, added.value)
	}
	if err := batch.Commit(); err != nil {
		return 0, err
	}
	s.sizes.removeEvicted(closed.extents)
	s.EvictedBytes.Add(uint64(closed.Size))
	s.evictionLag = live.lag
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.addUnindexed(unindexed...)
	return closed.Size, nil
}

// storeSegment writes a segment's object and, unless payments queue for the node, its table. It releases the pages, and
// returns the nodes that end with the segment and are left to Maintain.
func (s *State) storeSegment(closed *closedSegment) (unindexed []indexNode, err error) {
	err = s.writeObject(closed.Segment, encodeObject(closed.Segment, closed.directory, closed.pages))
	if err == nil && closed.Kind == KindEvents && s.config.Indexes != nil {
		if unindexed = listNodesEndingAt(closed.Number); s.getSpareFraction() == 1 && s.indexSegment(closed.Segment, closed.pages) == nil {
			unindexed = unindexed[1:]
		}
	}
	for _, page := range closed.pages {
		pagePool.Release(page)
	}
	return unindexed, err
}

// EvictBacklog evicts every closed segment of a state that Maintain does not see, so that a replay of a long log does not
// fill the disk. After an error it leaves all segments to Maintain. It blocks.
func (s *State) EvictBacklog() {
	for size := 1; size > 0 && !s.hasEvictionFailed; {
		var err error
		size, err = s.EvictSegment()
		s.hasEvictionFailed = err != nil
	}
}

// EvictBetween returns entries, with calls of EvictBacklog between them.
func (s *State) EvictBetween(entries iter.Seq2[disk.Entry, error]) iter.Seq2[disk.Entry, error] {
	const entriesPerEviction = 256
	return func(yield func(disk.Entry, error) bool) {
		entries(func(entry disk.Entry, err error) bool {
			if entry.Index%entriesPerEviction == 0 {
				s.EvictBacklog()
			}
			return yield(entry, err)
		})
	}
}

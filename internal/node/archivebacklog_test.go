package node

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const backlogShardCount, backlogEntryCount, segmentEntryCount, reservedBytes = 2, 400, 10, 50

// segmentedStore has entries of one byte whose timestamps equal their indexes. A segment holds
// segmentEntryCount entries of each shard, and the archives stay on the same file system.
type segmentedStore struct {
	archivingStore
	t                *testing.T
	initialFreeBytes uint64

	mutex           sync.Mutex
	disks           map[cluster.Shard]*memorydisk.Disk
	archivedIndexes [backlogShardCount]uint64
}

// segmentedLog identifies the shard of a log.
type segmentedLog struct {
	disk.Log
	shard cluster.Shard
}

func newSegmentedStore(t *testing.T, freeBytes uint64) *segmentedStore {
	return newSegmentedStoreWithInterval(t, freeBytes, time.Millisecond)
}

// newSegmentedStoreWithInterval multiplies the timestamps, so that entries are interval apart.
func newSegmentedStoreWithInterval(t *testing.T, freeBytes uint64, interval time.Duration) *segmentedStore {
	s := &segmentedStore{t: t, initialFreeBytes: freeBytes, disks: map[cluster.Shard]*memorydisk.Disk{}}
	var write disk.LogWrite
	for index := uint64(1); index <= backlogEntryCount; index++ {
		write.Entries = append(write.Entries, disk.Entry{Index: index, Term: 1, Data: logformat.EncodeEntry(int64(index)*interval.Milliseconds(), nil)})
	}
	for shard := range cluster.Shard(backlogShardCount) {
		s.disks[shard] = memorydisk.New()
		s.disks[shard].Log().Append(write, func(error) {})
		s.disks[shard].Sync()
	}
	return s
}

func (s *segmentedStore) getFreeBytes() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	freeBytes := s.initialFreeBytes + slices.Min(s.archivedIndexes[:])/segmentEntryCount*segmentEntryCount*backlogShardCount
	for _, index := range s.archivedIndexes {
		freeBytes -= index
	}
	return freeBytes
}

func (s *segmentedStore) ListShards() []cluster.Shard {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.disks))
}

func (s *segmentedStore) GetLog(shard cluster.Shard) (disk.Log, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return segmentedLog{s.disks[shard].Log(), shard}, nil
}

func (*segmentedStore) GetArchiveStall(string) time.Duration { return 0 }

func (s *segmentedStore) MeasureLogFiles() uint64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return (backlogEntryCount - slices.Min(s.archivedIndexes[:])/segmentEntryCount*segmentEntryCount) * backlogShardCount
}

func (s *segmentedStore) MeasureArchive(log disk.Log, throughIndex uint64) (uint64, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := log.(segmentedLog).shard
	if s.disks[shard] == nil {
		return 0, disk.ErrClosed
	}
	return min(throughIndex, backlogEntryCount) - s.archivedIndexes[shard], nil
}

func (s *segmentedStore) ArchiveLog(log disk.Log, throughIndex uint64, _ string, _ func(disk.Reader) (uint64, error)) (uint64, error) {
	size, err := s.MeasureArchive(log, throughIndex)
	if freeBytes := s.getFreeBytes(); size+reservedBytes > freeBytes {
		s.t.Errorf("an archive of %d bytes uses the reserve: %d bytes are free", size, freeBytes)
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	shard := log.(segmentedLog).shard
	if size > 0 {
		s.archivedIndexes[shard] += size
		s.disks[shard].ArchiveLog(s.archivedIndexes[shard])
	}
	return s.archivedIndexes[shard], err
}

func (s *segmentedStore) DeleteShard(shard cluster.Shard) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := s.archivedIndexes[shard]; index != backlogEntryCount {
		s.t.Errorf("shard %d was deleted with %d archived entries, expected %d", shard, index, backlogEntryCount)
	}
	delete(s.disks, shard)
	return nil
}

// close ends each retireShard at its next attempt.
func (s *segmentedStore) close() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.disks)
	s.initialFreeBytes += backlogEntryCount
}

func TestBacklogOfRunningAndLeavingReplicasIsArchivedInParts(t *testing.T) {
	const lastOldIndex = backlogEntryCount - segmentEntryCount
	for name, leavingCount := range map[string]cluster.Shard{"none leaves": 0, "one leaves": 1, "all leave": backlogShardCount} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				store := newSegmentedStore(t, reservedBytes+6*segmentEntryCount)
				run := &archiveRun{
					retirements: newTestRetirements(store, "/archive", store.getFreeBytes), baseIndexes: make([]atomic.Uint64, backlogShardCount),
					getArchivableIndex: func(shard cluster.Shard) (uint64, bool) { return backlogEntryCount, shard >= leavingCount },
					releaseLog: func(shard cluster.Shard, index uint64, done func(uint64)) {
						if shard < leavingCount {
							index = 0 // A stopped replica releases nothing.
						}
						done(index)
					},
				}
				var results []<-chan error
				for shard := range leavingCount {
					results = append(results, startOperation(func() error { return run.retirements.retireShard(shard) }))
				}
				synctest.Wait()
				err := run.archiveEntries(t.Context(), lastOldIndex+1)
				store.mutex.Lock()
				if expected := [...]uint64{lastOldIndex, lastOldIndex}; store.archivedIndexes != expected {
					t.Errorf("archived indexes = %v, expected %v", store.archivedIndexes, expected)
				}
				store.mutex.Unlock()
				time.Sleep(retirementRetryInterval + time.Second)
				if shards := store.ListShards(); len(shards) != backlogShardCount-len(results) {
					t.Errorf("stored shards = %v, expected only the running replicas", shards)
				}
				store.close()
				for _, result := range results {
					err = errors.Join(err, <-result)
				}
				if err != nil {
					t.Error(err)
				}
			})
		})
	}
}

// observedContext calls observe at each check for a cancellation.
type observedContext struct {
	context.Context
	observe func()
}

func (c observedContext) Err() error {
	c.observe()
	return nil
}

// The first run after an upgrade has the whole log as its backlog. A damaged replica does not vote until it has had its turn.
func TestLongBacklogYieldsToStoppedReplicasAfterEachHourOfLog(t *testing.T) {
	store := newSegmentedStoreWithInterval(t, 10*backlogEntryCount, time.Minute)
	run := &archiveRun{
		retirements: newTestRetirements(store, "", store.getFreeBytes), baseIndexes: make([]atomic.Uint64, backlogShardCount),
		getArchivableIndex: func(cluster.Shard) (uint64, bool) { return backlogEntryCount, true },
		releaseLog:         func(_ cluster.Shard, index uint64, done func(uint64)) { done(index) },
	}
	var yieldedIndex, maxEntryCount uint64
	recordYield := func() {
		if run.retirements.backlogMutex.TryRLock() {
			defer run.retirements.backlogMutex.RUnlock()
			index := slices.Min(store.archivedIndexes[:])
			yieldedIndex, maxEntryCount = index, max(maxEntryCount, index-yieldedIndex)
		}
	}
	err := run.archiveEntries(observedContext{t.Context(), recordYield}, (backlogEntryCount+1)*time.Minute.Milliseconds())
	if recordYield(); err != nil || yieldedIndex != backlogEntryCount || maxEntryCount > 60 {
		t.Errorf("archived %d entries with error %v, up to %d at a time, expected %d and at most 60", yieldedIndex, err, maxEntryCount, backlogEntryCount)
	}
}

// failingStore cannot archive shard 0.
type failingStore struct {
	*segmentedStore
	attemptCount int
}

var errShardFailed = errors.New("shard 0 cannot be archived")

func (s *failingStore) ArchiveLog(log disk.Log, throughIndex uint64, directory string, read func(disk.Reader) (uint64, error)) (uint64, error) {
	if log.(segmentedLog).shard == 0 {
		s.attemptCount++
		return 0, errShardFailed
	}
	return s.segmentedStore.ArchiveLog(log, throughIndex, directory, read)
}

func TestShardThatFailsToArchiveStopsNoLaterHourOfOthers(t *testing.T) {
	store := &failingStore{segmentedStore: newSegmentedStoreWithInterval(t, 10*backlogEntryCount, time.Minute)}
	run := &archiveRun{
		retirements: newTestRetirements(store, "", store.getFreeBytes), baseIndexes: make([]atomic.Uint64, backlogShardCount),
		getArchivableIndex: func(cluster.Shard) (uint64, bool) { return backlogEntryCount, true },
		releaseLog:         func(_ cluster.Shard, index uint64, done func(uint64)) { done(index) },
	}
	err := run.archiveEntries(t.Context(), (backlogEntryCount+1)*time.Minute.Milliseconds())
	if expected := [...]uint64{0, backlogEntryCount}; store.archivedIndexes != expected || !errors.Is(err, errShardFailed) || store.attemptCount != 1 {
		t.Errorf("archived indexes = %v with error %v after %d attempts, expected %v and one failed attempt", store.archivedIndexes, err, store.attemptCount, expected)
	}
}

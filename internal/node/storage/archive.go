package storage

import (
	"iter"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/archive"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// An archiveWriter lets one ArchiveLog at a time use a directory, so that one that hangs blocks no other.
type archiveWriter struct {
	mutex sync.Mutex
	// progressAt is when the current operation on the directory began, or nil if there is none.
	progressAt atomic.Pointer[time.Time]
}

func (w *archiveWriter) recordProgress() { w.progressAt.Store(new(time.Now())) }

// Write records that the file has taken data.
func (w *archiveWriter) Write(data []byte) (int, error) {
	w.recordProgress()
	return len(data), nil
}

func (s *Store) getArchiveWriter(directory string) *archiveWriter {
	writer, _ := s.archiveWriters.LoadOrStore(directory, new(archiveWriter))
	return writer.(*archiveWriter)
}

// GetArchiveStall returns how long ArchiveLog has been waiting for one operation on directory.
func (s *Store) GetArchiveStall(directory string) time.Duration {
	if progressAt := s.getArchiveWriter(directory).progressAt.Load(); progressAt != nil {
		return time.Since(*progressAt)
	}
	return 0
}

// CreateArchiveDirectory durably creates directory, unless it exists.
func (s *Store) CreateArchiveDirectory(directory string) error {
	return storefs.CreateDirectory(s.fileSystem, directory)
}

// ArchiveLog moves log's entries up to throughIndex into a new file in directory and returns
// the log's new BaseIndex. It never moves an entry that the state has not applied, which
// readAppliedIndex reports, and it makes that state durable first. It takes a log and not a shard, so that a
// call that has waited for directory returns disk.ErrClosed instead of archiving a later replica of the shard.
//
// Shards share their segments, so disk space is freed up to the oldest entry that any shard keeps.
func (s *Store) ArchiveLog(log disk.Log, throughIndex uint64, directory string, readAppliedIndex func(disk.Reader) (uint64, error)) (uint64, error) {
	writer := s.getArchiveWriter(directory)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	defer writer.progressAt.Store(nil)
	shard, opened, err := s.findLogOwner(log)
	if err != nil {
		return 0, err
	}
	appliedIndex, err := readAppliedIndex(opened.state)
	if err != nil {
		return 0, err
	}
	state, err := opened.log.Load()
	if throughIndex = min(throughIndex, appliedIndex, state.LastIndex); err != nil || throughIndex <= state.BaseIndex {
		return state.BaseIndex, err
	}
	writer.recordProgress()
	lastTerm, err := archive.Write(s.fileSystem, directory, shard, opened.log, state, throughIndex, writer)
	if err != nil {
		return 0, err
	}
	writer.progressAt.Store(nil)
	return throughIndex, s.runExclusive(func() error {
		// Meanwhile the shard may have been deleted, or archived to another directory.
		if current, err := opened.log.Load(); err != nil || current.BaseIndex >= throughIndex {
			return err
		}
		if s.shards[shard] != opened { // Its new state may have applied less.
			return disk.ErrClosed
		}
		if err := opened.state.PinBaseIndex(throughIndex); err != nil {
			return err
		}
		return opened.log.MoveBase(throughIndex, lastTerm)
	})
}

// ArchiveRanges copies each result of ListDroppedRanges into a new file in directory.
func (s *Store) ArchiveRanges(log disk.Log, ranges []wal.EntryRange, directory string) error {
	writer := s.getArchiveWriter(directory)
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	defer writer.progressAt.Store(nil)
	shard, _, err := s.findLogOwner(log)
	for i := 0; i < len(ranges) && err == nil; i++ {
		writer.recordProgress()
		base := disk.LogState{BaseIndex: ranges[i].FirstIndex - 1, BaseTerm: ranges[i].PreviousTerm}
		_, err = archive.Write(s.fileSystem, directory, shard, log, base, ranges[i].LastIndex, writer)
	}
	return err
}

// A byteCounter is a writer that only counts.
type byteCounter uint64

func (c *byteCounter) Write(data []byte) (int, error) {
	*c += byteCounter(len(data))
	return len(data), nil
}

// MeasureArchive returns the size of an archive of log's entries up to throughIndex, all of which it reads.
func (s *Store) MeasureArchive(log disk.Log, throughIndex uint64) (uint64, error) {
	shard, _, err := s.findLogOwner(log)
	if err != nil {
		return 0, err
	}
	state, err := log.Load()
	if err != nil {
		return 0, err
	}
	var size byteCounter
	_, err = archive.Encode(&size, shard, log, state.BaseIndex+1, min(throughIndex, state.LastIndex))
	return uint64(size), err
}

// ReadArchives is archive.ReadEntries from index 1, for those of Options.ArchiveDirectories that exist.
func (s *Store) ReadArchives(shard cluster.Shard) iter.Seq2[disk.Entry, error] {
	return archive.ReadEntries(s.fileSystem, shard, 1, slices.DeleteFunc(slices.Clone(s.options.ArchiveDirectories), func(directory string) bool {
		exists, err := storefs.CheckExists(s.fileSystem, directory)
		return !exists && err == nil
	})...)
}

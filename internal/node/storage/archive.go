package storage

import (
	"iter"
	"path/filepath"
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
	openLocation func() (archive.Location, error)
	mutex        sync.Mutex
	// progressAt is when the current operation on the directory should have ended, or nil if there is none.
	progressAt atomic.Pointer[time.Time]
}

// minArchiveBytesPerSecond is the rate below which the write of a file counts as a stall.
const minArchiveBytesPerSecond = 1 << 20

// beginWrite takes the size of a file.
func (w *archiveWriter) beginWrite(size int) {
	w.progressAt.Store(new(time.Now().Add(time.Duration(size) * time.Second / minArchiveBytesPerSecond)))
}

func (s *Store) getArchiveWriter(directory string) *archiveWriter {
	writer, _ := s.archiveWriters.LoadOrStore(directory, &archiveWriter{
		openLocation: sync.OnceValues(func() (archive.Location, error) {
			return archive.OpenLocation(s.fileSystem, s.options.ClusterID, directory)
		}),
	})
	return writer.(*archiveWriter)
}

// GetArchiveStall returns the time by which a write to directory is overdue. It is negative before then, and zero without one.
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

// ArchiveLog moves log's entries up to throughIndex into new files in directory and returns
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
	lastTerm, err := s.writeArchive(directory, shard, opened.log, state, throughIndex)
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
		base := disk.LogState{BaseIndex: ranges[i].FirstIndex - 1, BaseTerm: ranges[i].PreviousTerm}
		_, err = s.writeArchive(directory, shard, log, base, ranges[i].LastIndex)
	}
	return err
}

func (s *Store) writeArchive(directory string, shard cluster.Shard, log disk.Log, base disk.LogState, lastIndex uint64) (lastTerm uint64, err error) {
	location, err := s.OpenArchives(directory)
	if err != nil {
		return 0, err
	}
	writer := s.getArchiveWriter(directory)
	return location.Write(shard, archivedLog{log, writer, s.paceArchive}, base, lastIndex, writer.beginWrite)
}

// An archivedLog is a log as its archiveWriter reads it. The time between two files is no stall of the directory.
type archivedLog struct {
	disk.Log
	writer *archiveWriter
	// pace may be nil.
	pace func(byteCount int)
}

func (l archivedLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	l.writer.progressAt.Store(nil)
	entries, err := l.Log.Entries(low, high, maxBytes)
	byteCount := 0
	for _, entry := range entries {
		byteCount += len(entry.Data)
	}
	if l.pace != nil {
		l.pace(byteCount)
	}
	return entries, err
}

// SetArchivePacer makes each archive call pace, which may wait, with the size of each record. It must precede the first archive.
func (s *Store) SetArchivePacer(pace func(byteCount int)) { s.paceArchive = pace }

// MeasureLogFiles returns the size of the files of all logs, which bounds that of their archives.
func (s *Store) MeasureLogFiles() uint64 {
	return s.measureFiles(filepath.Join(s.directory, logDirectoryName))
}

// OpenArchives takes a path or an s3:// URL, as every directory of archives may be. Its results share their connections.
func (s *Store) OpenArchives(directory string) (archive.Location, error) {
	return s.getArchiveWriter(directory).openLocation()
}

// MeasureArchive returns an upper bound of the size of an archive of log's entries up to throughIndex, all of which it reads.
func (s *Store) MeasureArchive(log disk.Log, throughIndex uint64) (uint64, error) {
	shard, _, err := s.findLogOwner(log)
	if err != nil {
		return 0, err
	}
	state, err := log.Load()
	if err != nil {
		return 0, err
	}
	return archive.MeasureFiles(shard, log, state, min(throughIndex, state.LastIndex))
}

// ReadArchives is ReadArchivesFrom from index 1.
func (s *Store) ReadArchives(shard cluster.Shard) iter.Seq2[disk.Entry, error] {
	return s.ReadArchivesFrom(shard, 1)
}

// ReadArchivesFrom is archive.ReadEntriesOfLog for the shard's log and Options.ArchiveDirectories.
func (s *Store) ReadArchivesFrom(shard cluster.Shard, firstIndex uint64) iter.Seq2[disk.Entry, error] {
	var log disk.LogState
	if stored := s.findCatalogLog(shard); stored != nil {
		log = stored.LogState
	}
	return s.readArchivesOfLog(shard, log, firstIndex)
}

func (s *Store) readArchivesOfLog(shard cluster.Shard, log disk.LogState, firstIndex uint64) iter.Seq2[disk.Entry, error] {
	return archive.ReadEntriesOfLog(s.fileSystem, s.options.ClusterID, shard, log, firstIndex, s.options.ArchiveDirectories...)
}

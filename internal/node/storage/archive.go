package storage

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"io"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// An archive is archiveHeader followed by recordAppend records, whose positions are file offsets.
// Its name holds the fields of an archiveName. Names of version 1 end after the last index.
const (
	archiveHeader       = "cuvane log archive 1\n"
	archiveNameFormat   = "shard-%05d-%020d-%020d-%d-%016x.archive"
	archiveNameFormatV1 = "shard-%05d-%020d-%020d.archive"
	archiveRecordSize   = 1 << 20
)

// An archiveName identifies the content of an archive. The indexes alone do not, because a recovered
// log reuses those of the lost entries.
type archiveName struct {
	shard                 cluster.Shard
	firstIndex, lastIndex uint64
	// previousTerm is the term of the entry before firstIndex, or zero if there is none or it is unknown.
	previousTerm uint64
	// digest is the start of the file's SHA-256 hash.
	digest uint64
}

func (n archiveName) String() string {
	return fmt.Sprintf(archiveNameFormat, n.shard, n.firstIndex, n.lastIndex, n.previousTerm, n.digest)
}

func parseArchiveName(text string) (n archiveName, ok bool) {
	if _, err := fmt.Sscanf(text, archiveNameFormat, &n.shard, &n.firstIndex, &n.lastIndex, &n.previousTerm, &n.digest); err == nil {
		return n, text == n.String()
	}
	_, err := fmt.Sscanf(text, archiveNameFormatV1, &n.shard, &n.firstIndex, &n.lastIndex)
	return n, err == nil && text == fmt.Sprintf(archiveNameFormatV1, n.shard, n.firstIndex, n.lastIndex)
}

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
	return createDirectory(s.fileSystem, directory)
}

// ArchiveLog moves log's entries up to throughIndex into a new file in directory and returns
// the log's new BaseIndex. It never moves an entry that the state has not applied, which
// readAppliedIndex reports, and it makes that state durable first. It takes a log and not a shard, so that a
// call that has waited for directory returns ErrClosed instead of archiving a later replica of the shard.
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
	if err := createDirectory(s.fileSystem, directory); err != nil {
		return 0, err
	}
	move := record{kind: recordMoveBase, generation: opened.log.generation, baseIndex: throughIndex}
	name := archiveName{shard: shard, firstIndex: state.BaseIndex + 1, lastIndex: throughIndex, previousTerm: state.BaseTerm}
	temporaryPath := filepath.Join(directory, name.String()+".tmp")
	if err := publishFile(s.fileSystem, temporaryPath, func(file io.Writer) (path string, err error) {
		hash := sha256.New()
		move.baseTerm, err = writeArchive(io.MultiWriter(file, hash, writer), shard, opened.log, name.firstIndex, name.lastIndex)
		name.digest = binary.BigEndian.Uint64(hash.Sum(nil))
		return filepath.Join(directory, name.String()), err
	}); err != nil {
		return 0, fmt.Errorf("write archive %s: %w", temporaryPath, err)
	}
	writer.progressAt.Store(nil)
	return throughIndex, s.runExclusive(func() error {
		// Meanwhile the shard may have been deleted, or archived to another directory.
		if current, err := opened.log.Load(); err != nil || current.BaseIndex >= throughIndex {
			return err
		}
		return s.moveBase(move)
	})
}

// moveBase commits a record of the kind recordMoveBase, after the state that it relies on. The mutex must be held.
func (s *Store) moveBase(move record) error {
	if err := s.states.pinBaseIndex(move.generation, move.baseIndex); err != nil {
		return err
	}
	if err := s.committer.commit(move); err != nil {
		return err
	}
	return s.logs.saveCatalog()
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
	_, err = writeArchive(&size, shard, log, state.BaseIndex+1, min(throughIndex, state.LastIndex))
	return uint64(size), err
}

// writeArchive writes the entries in [firstIndex, lastIndex] and returns the term of the last one.
func writeArchive(file io.Writer, shard cluster.Shard, log disk.Log, firstIndex, lastIndex uint64) (lastTerm uint64, err error) {
	buffer, fileSize := []byte(archiveHeader), uint64(0)
	for index := firstIndex; index <= lastIndex; buffer = buffer[:0] {
		entries, err := log.Entries(index, min(lastIndex+1, index+positionsPerRead), archiveRecordSize)
		if err != nil {
			return 0, err
		}
		index, lastTerm = index+uint64(len(entries)), entries[len(entries)-1].Term
		archived := record{kind: recordAppend, shard: shard, write: disk.LogWrite{Entries: entries}}
		buffer = appendRecord(buffer, &archived, fileSize+uint64(len(buffer)))
		fileSize += uint64(len(buffer))
		if _, err := file.Write(buffer); err != nil {
			return 0, err
		}
	}
	return lastTerm, nil
}

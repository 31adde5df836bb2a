package wal

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// positionsPerRead bounds the part of the index that is read at once.
	positionsPerRead = 1024
	// maxReadAhead bounds the bytes of a segment that one read requests before it needs them.
	maxReadAhead = 4 << 20
)

// Log implements disk.Log.
type Log struct {
	logs       *Store
	Generation Generation
	// damage is the latest damage that a read has met, or nil.
	damage atomic.Pointer[entryDamage]
}

// NewLog returns a handle of the generation's log.
func (l *Store) NewLog(g Generation) *Log { return &Log{logs: l, Generation: g} }

// MoveBase durably drops the entries up to index, whose term is term.
func (l *Log) MoveBase(index, term uint64) error {
	if err := l.logs.Commit(Record{Kind: RecordMoveBase, Generation: l.Generation, BaseIndex: index, BaseTerm: term}); err != nil {
		return err
	}
	return l.logs.SaveCatalog()
}

// Append implements disk.Log.
func (l *Log) Append(write disk.LogWrite, done func(error)) {
	l.logs.submit(Record{Kind: RecordAppend, Generation: l.Generation, Write: write}, done)
}

// Load implements disk.Log.
func (l *Log) Load() (disk.LogState, error) {
	l.logs.mutex.Lock()
	defer l.logs.mutex.Unlock()
	log := l.logs.Catalog.Logs[l.Generation]
	if log == nil {
		return disk.LogState{}, disk.ErrClosed
	}
	state := log.LogState
	state.Metadata = slices.Clone(state.Metadata)
	return state, nil
}

// Entries implements disk.Log.
func (l *Log) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	entries, err := l.TryEntries(low, high, maxBytes)
	return entries, l.logs.failure.SetReadError(err)
}

// TryEntries implements disk.Log.
func (l *Log) TryEntries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	entries, err := l.readRange(low, high, maxBytes)
	if err == nil {
		return entries, nil
	}
	// Archiving or deleting the range may have removed a file meanwhile, which is not corruption.
	state, loadErr := l.Load()
	if rangeErr := cmp.Or(loadErr, state.CheckRange(low, high)); rangeErr != nil {
		return nil, rangeErr
	}
	if errors.Is(err, disk.ErrCorrupt) {
		l.recordDamage(low+uint64(len(entries)), err)
	}
	return nil, err
}

// readRange returns, with an error, the entries before the one that it could not read.
func (l *Log) readRange(low, high uint64, maxBytes int) (entries []disk.Entry, err error) {
	for {
		positions, err := l.logs.findPositions(l.Generation, low, high)
		if err != nil {
			return entries, err
		}
		candidates, err := l.logs.readEntries(l.Generation, low, positions, maxBytes)
		for _, entry := range candidates {
			if maxBytes -= len(entry.Data); maxBytes < 0 && len(entries) > 0 {
				return entries, nil
			}
			entries = append(entries, entry)
		}
		if low += uint64(len(candidates)); low == high || err != nil {
			return entries, err
		}
	}
}

// findPositions returns the record positions of a non-empty prefix of the entries in [low, high).
func (l *Store) findPositions(g Generation, low, high uint64) ([]uint64, error) {
	l.mutex.Lock()
	log := l.Catalog.Logs[g]
	if log == nil {
		l.mutex.Unlock()
		return nil, disk.ErrClosed
	}
	if err := log.CheckRange(low, high); err != nil {
		l.mutex.Unlock()
		return nil, err
	}
	high = min(high, low+positionsPerRead)
	firstRecentIndex := log.getFirstRecentIndex()
	if low >= firstRecentIndex {
		defer l.mutex.Unlock()
		return slices.Clone(log.recentPositions[low-firstRecentIndex : high-firstRecentIndex]), nil
	}
	l.mutex.Unlock()
	return l.readIndexFile(g, log.IndexOrigin, low, int(min(high, firstRecentIndex)-low))
}

func (l *Store) readIndexFile(g Generation, origin, low uint64, count int) ([]uint64, error) {
	path := l.formatPath(uint64(g), indexSuffix)
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return nil, storefs.ClassifyReadError(path, err)
	}
	defer file.Close()
	encoded := make([]byte, count*positionSize)
	if _, err := file.ReadAt(encoded, computeIndexOffset(origin, low)); err != nil {
		return nil, storefs.ClassifyReadError(path, err)
	}
	positions := make([]uint64, count)
	for i := range positions {
		positions[i] = binary.BigEndian.Uint64(encoded[i*positionSize:])
	}
	return positions, nil
}

func (l *Store) getSegmentStarts() []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segmentStarts
}

// readEntries returns the entries from low whose records are at positions. It stops after the first
// entry that exceeds maxBytes in total, at the end of the first entry's segment, or at an error.
func (l *Store) readEntries(g Generation, low uint64, positions []uint64, maxBytes int) ([]disk.Entry, error) {
	starts := l.getSegmentStarts()
	segment := findSegment(starts, positions[0])
	if segment < 0 {
		return nil, storefs.NewCorruptionError("no segment in %s holds position %d", l.directory, positions[0])
	}
	path := l.formatPath(starts[segment], segmentSuffix)
	reader := l.newMirroredReader(starts[segment])
	defer reader.closeFiles()

	var entries []disk.Entry
	var current Record
	var readAheadEnd uint64
	for i, position := range positions {
		if i > 0 && (maxBytes < 0 || findSegment(starts, position) != segment) {
			break
		}
		if lastPosition := positions[len(positions)-1]; position+maxReadAhead/2 >= readAheadEnd && max(position, readAheadEnd) < lastPosition {
			// Appends bypass the page cache, so each record would take a disk read of its own.
			start := max(position, readAheadEnd)
			readAheadEnd = min(lastPosition, position+maxReadAhead)
			reader.prefetchRange(start, readAheadEnd)
		}
		if i == 0 || position != positions[i-1] {
			var err error
			if current, _, err = reader.readRecord(position); err != nil {
				return entries, err
			}
		}
		index, stored := low+uint64(i), current.Write.Entries
		if current.Generation != g || len(stored) == 0 || index-stored[0].Index >= uint64(len(stored)) {
			return entries, storefs.NewCorruptionError("record at position %d of %s lacks entry %d of generation %d", position, path, index, g)
		}
		entries = append(entries, stored[index-stored[0].Index])
		maxBytes -= len(entries[i].Data)
	}
	return entries, nil
}

// A RecordReader reads records that must exist from a segment or an archive.
type RecordReader struct {
	// File is nil unless OpenRecordReader has made the reader.
	File       vfs.File
	source     io.ReaderAt
	path       string
	start, end uint64
}

// NewRecordReader reads the size bytes of source, whose first has position zero. Errors name it path.
func NewRecordReader(source io.ReaderAt, path string, size uint64) *RecordReader {
	return &RecordReader{source: source, path: path, end: size}
}

// OpenRecordReader opens a file whose first byte has the position start. The caller closes File.
func OpenRecordReader(fileSystem vfs.FS, path string, start uint64) (*RecordReader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, storefs.ClassifyReadError(path, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &RecordReader{file, file, path, start, start + uint64(info.Size())}, nil
}

// ReadRecord returns the record at position and the position after it.
func (r *RecordReader) ReadRecord(position uint64) (Record, uint64, error) {
	var data []byte
	if position < r.end {
		data = make([]byte, recordHeaderSize)
		_, err := r.source.ReadAt(data, int64(position-r.start))
		if size := decodeRecordSize(data); err == nil && uint64(size) <= r.end-position {
			data = make([]byte, size)
			_, err = r.source.ReadAt(data, int64(position-r.start))
		}
		if err != nil {
			return Record{}, 0, storefs.ClassifyReadError(r.path, err)
		}
	}
	decoded, size := decodeRecord(data, position)
	if size == 0 {
		return Record{}, 0, storefs.NewCorruptionError("%s has no valid record at position %d", r.path, position)
	}
	return decoded, position + uint64(size), nil
}

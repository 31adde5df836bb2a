package storage

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

const (
	// positionsPerRead bounds the part of the index that is read at once.
	positionsPerRead = 1024
	// maxReadAhead bounds the bytes of a segment that one read requests before it needs them.
	maxReadAhead = 4 << 20
)

// shardLog implements disk.Log.
type shardLog struct {
	logs       *logStore
	committer  *committer
	generation generation
}

func (l *shardLog) Append(write disk.LogWrite, done func(error)) {
	l.committer.submit(record{kind: recordAppend, generation: l.generation, write: write}, done)
}

func (l *shardLog) Load() (disk.LogState, error) {
	l.logs.mutex.Lock()
	defer l.logs.mutex.Unlock()
	log := l.logs.catalog.Logs[l.generation]
	if log == nil {
		return disk.LogState{}, ErrClosed
	}
	state := log.LogState
	state.Metadata = slices.Clone(state.Metadata)
	return state, nil
}

func (l *shardLog) Entries(low, high uint64, maxBytes int) ([]disk.Entry, error) {
	entries, err := l.TryEntries(low, high, maxBytes)
	if err == nil {
		return entries, nil
	}
	// Archiving or deleting the range may have removed a file meanwhile, which is not corruption.
	state, loadErr := l.Load()
	if loadErr != nil {
		return nil, loadErr
	}
	if rangeErr := state.CheckRange(low, high); rangeErr != nil {
		return nil, rangeErr
	}
	return nil, l.logs.failure.setReadError(err)
}

func (l *shardLog) TryEntries(low, high uint64, maxBytes int) (entries []disk.Entry, err error) {
	for {
		positions, err := l.logs.findPositions(l.generation, low, high)
		if err != nil {
			return nil, err
		}
		candidates, err := l.logs.readEntries(l.generation, low, positions, maxBytes)
		if err != nil {
			return nil, err
		}
		for _, entry := range candidates {
			if maxBytes -= len(entry.Data); maxBytes < 0 && len(entries) > 0 {
				return entries, nil
			}
			entries = append(entries, entry)
		}
		if low += uint64(len(candidates)); low == high {
			return entries, nil
		}
	}
}

// findPositions returns the record positions of a non-empty prefix of the entries in [low, high).
func (l *logStore) findPositions(g generation, low, high uint64) ([]uint64, error) {
	l.mutex.Lock()
	log := l.catalog.Logs[g]
	if log == nil {
		l.mutex.Unlock()
		return nil, ErrClosed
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

func (l *logStore) readIndexFile(g generation, origin, low uint64, count int) ([]uint64, error) {
	path := l.formatPath(uint64(g), indexSuffix)
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	defer file.Close()
	encoded := make([]byte, count*positionSize)
	if _, err := file.ReadAt(encoded, computeIndexOffset(origin, low)); err != nil {
		return nil, classifyReadError(path, err)
	}
	positions := make([]uint64, count)
	for i := range positions {
		positions[i] = binary.BigEndian.Uint64(encoded[i*positionSize:])
	}
	return positions, nil
}

func (l *logStore) getSegmentStarts() []uint64 {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.segmentStarts
}

// readEntries returns the entries from low whose records are at positions. It stops after the first
// entry that exceeds maxBytes in total, or at the end of the first entry's segment.
func (l *logStore) readEntries(g generation, low uint64, positions []uint64, maxBytes int) ([]disk.Entry, error) {
	starts := l.getSegmentStarts()
	segment := findSegment(starts, positions[0])
	if segment < 0 {
		return nil, newCorruptionError("no segment in %s holds position %d", l.directory, positions[0])
	}
	path := l.formatPath(starts[segment], segmentSuffix)
	reader, err := openRecordReader(l.fileSystem, path, starts[segment])
	if err != nil {
		return nil, err
	}
	defer reader.file.Close()

	var entries []disk.Entry
	var current record
	var readAheadEnd uint64
	for i, position := range positions {
		if i > 0 && (maxBytes < 0 || findSegment(starts, position) != segment) {
			break
		}
		if lastPosition := positions[len(positions)-1]; position+maxReadAhead/2 >= readAheadEnd && max(position, readAheadEnd) < lastPosition {
			// Appends bypass the page cache, so each record would take a disk read of its own. An error
			// of this hint does not matter.
			start := max(position, readAheadEnd)
			readAheadEnd = min(lastPosition, position+maxReadAhead)
			_ = reader.file.Prefetch(int64(start-reader.start), int64(readAheadEnd-start))
		}
		if i == 0 || position != positions[i-1] {
			if current, _, err = reader.readRecord(position); err != nil {
				return nil, err
			}
		}
		index, stored := low+uint64(i), current.write.Entries
		if current.generation != g || len(stored) == 0 || index-stored[0].Index >= uint64(len(stored)) {
			return nil, newCorruptionError("record at position %d of %s lacks entry %d of generation %d", position, path, index, g)
		}
		entries = append(entries, stored[index-stored[0].Index])
		maxBytes -= len(entries[i].Data)
	}
	return entries, nil
}

// A recordReader reads records that must exist from a segment or an archive.
type recordReader struct {
	file       vfs.File
	path       string
	start, end uint64
}

func openRecordReader(fileSystem vfs.FS, path string, start uint64) (*recordReader, error) {
	file, err := fileSystem.Open(path)
	if err != nil {
		return nil, classifyReadError(path, err)
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return &recordReader{file, path, start, start + uint64(info.Size())}, nil
}

// readRecord returns the record at position and the position after it.
func (r *recordReader) readRecord(position uint64) (record, uint64, error) {
	var data []byte
	if position < r.end {
		data = make([]byte, recordHeaderSize)
		_, err := r.file.ReadAt(data, int64(position-r.start))
		if size := decodeRecordSize(data); err == nil && uint64(size) <= r.end-position {
			data = make([]byte, size)
			_, err = r.file.ReadAt(data, int64(position-r.start))
		}
		if err != nil {
			return record{}, 0, classifyReadError(r.path, err)
		}
	}
	decoded, size := decodeRecord(data, position)
	if size == 0 {
		return record{}, 0, newCorruptionError("%s has no valid record at position %d", r.path, position)
	}
	return decoded, position + uint64(size), nil
}

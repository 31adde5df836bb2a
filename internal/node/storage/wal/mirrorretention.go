package wal

import (
	"bufio"
	"errors"
	"io"
	"io/fs"
	"maps"
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const segmentReadSize = 256 << 10

// A positionRange holds the positions [first, last].
type positionRange struct{ first, last uint64 }

// TrackState keeps the mirrors of g's entries after the result of readDurableIndex, which a start would have to apply again.
func (l *Store) TrackState(g Generation, readDurableIndex func() uint64) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.durableIndexReaders[g] = readDurableIndex
}

func (l *Store) runMirrorRemover(stopped <-chan struct{}) {
	for ticks := time.Tick(time.Second); ; {
		select {
		case <-stopped:
			return
		case <-ticks:
			_ = l.RemoveUnneededMirrors() // A failed removal fails the store, and the next call repeats a failed read.
		}
	}
}

// RemoveUnneededMirrors removes the mirror of each full segment that is intact, and that the saved catalog and all durable states
// cover. A damaged segment keeps its mirror until RepairMirroredDamage replaces it.
func (l *Store) RemoveUnneededMirrors() error {
	l.mutex.Lock()
	starts := l.segmentStarts[:findSegment(l.segmentStarts, l.savedPosition)+1]
	maps.DeleteFunc(l.durableIndexReaders, func(g Generation, _ func() uint64) bool { return l.Catalog.Logs[g] == nil })
	readers := maps.Clone(l.durableIndexReaders)
	l.mutex.Unlock()
	mirrorStarts, err := l.listFiles(mirrorSuffix)
	if err != nil {
		return err
	}
	var candidates []positionRange
	for _, start := range mirrorStarts {
		_, isDamaged := l.damagedSegments.Load(start)
		if index, isFound := slices.BinarySearch(starts, start); isFound && !isDamaged && index+1 < len(starts) {
			candidates = append(candidates, positionRange{start, starts[index+1] - 1})
		}
	}
	for generation, readDurableIndex := range readers {
		if len(candidates) == 0 {
			return nil
		}
		needed, isFound, err := l.NewLog(generation).findRangeAfter(readDurableIndex())
		if err != nil {
			return err
		}
		//guard:effect I8 storage.TestDamageInOneCopyAtAnyMomentCostsNothing
		candidates = slices.DeleteFunc(candidates, func(r positionRange) bool { return isFound && r.first <= needed.last && needed.first <= r.last })
	}
	for _, segment := range candidates {
		if err := l.removeMirrorIfIntact(segment); err != nil {
			return err
		}
	}
	return nil
}

// findRangeAfter returns the positions of the log's entries after index. isFound is false if it has none.
func (l *Log) findRangeAfter(index uint64) (_ positionRange, isFound bool, _ error) {
	state, err := l.Load()
	if index = max(index, state.BaseIndex); err != nil || index >= state.LastIndex {
		return positionRange{}, false, err
	}
	first, firstErr := l.logs.findPositions(l.Generation, index+1, index+2)
	last, lastErr := l.logs.findPositions(l.Generation, state.LastIndex, state.LastIndex+1)
	if err := errors.Join(firstErr, lastErr); err != nil {
		return positionRange{}, false, err
	}
	return positionRange{first[0], last[0]}, true, nil
}

// verifySegment reads all records of the segment, without its mirror.
func (l *Store) verifySegment(segment positionRange) error {
	path := l.formatPath(segment.first, segmentSuffix)
	file, err := l.fileSystem.Open(path)
	if err != nil {
		return storefs.ClassifyReadError(path, err)
	}
	defer file.Close()
	position, scanner := segment.first, bufio.NewScanner(io.NewSectionReader(file, 0, int64(segment.last+1-segment.first)))
	scanner.Buffer(make([]byte, segmentReadSize), math.MaxInt)
	scanner.Split(func(data []byte, _ bool) (int, []byte, error) {
		if len(data) < recordHeaderSize || len(data) < decodeRecordSize(data) {
			return 0, nil, nil
		}
		return decodeRecordSize(data), data[:decodeRecordSize(data)], nil
	})
	for scanner.Scan() {
		_, size := decodeRecord(scanner.Bytes(), position)
		if size == 0 {
			break
		}
		position += uint64(size)
	}
	if err := scanner.Err(); err != nil {
		return storefs.ClassifyReadError(path, err)
	} else if position <= segment.last {
		return storefs.NewCorruptionError("%s has no valid record at position %d", path, position)
	}
	return nil
}

func (l *Store) removeMirrorIfIntact(segment positionRange) error {
	err := l.verifySegment(segment)
	if errors.Is(err, disk.ErrCorrupt) {
		l.damagedSegments.Store(segment.first, nil)
		return nil
	} else if err != nil {
		return err
	}
	if err := l.fileSystem.Remove(l.formatPath(segment.first, mirrorSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return l.failure.Set(err)
	}
	return nil
}

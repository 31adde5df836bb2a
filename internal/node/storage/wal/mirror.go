package wal

import (
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// Each recent segment has a mirror with the same bytes. A group is acknowledged once both files are synced.
//
// With one copy, a replay after a power loss cannot tell a damaged record from an interrupted write, and does not know whose
// votes and entries follow it. With two, it takes each record from either, and one that neither holds was never acknowledged.
// Every later read takes a record from either too, until RemoveUnneededMirrors removes the mirror.
const mirrorSuffix = ".mirror"

// A mirroredReader reads records from a segment, and those that are damaged there from its mirror.
type mirroredReader struct {
	logs  *Store
	start uint64
	// readers holds the files that have been opened, by suffix.
	readers map[string]*RecordReader
}

func (l *Store) newMirroredReader(start uint64) *mirroredReader {
	return &mirroredReader{l, start, map[string]*RecordReader{}}
}

func (r *mirroredReader) openCopy(suffix string) (*RecordReader, error) {
	if r.readers[suffix] == nil {
		reader, err := OpenRecordReader(r.logs.fileSystem, r.logs.formatPath(r.start, suffix), r.start)
		if err != nil {
			return nil, err
		}
		r.readers[suffix] = reader
	}
	return r.readers[suffix], nil
}

func (r *mirroredReader) readCopy(suffix string, position uint64) (Record, uint64, error) {
	reader, err := r.openCopy(suffix)
	if err != nil {
		return Record{}, 0, err
	}
	return reader.ReadRecord(position)
}

// readRecord is RecordReader.ReadRecord. If both copies are damaged, it returns the segment's error.
func (r *mirroredReader) readRecord(position uint64) (Record, uint64, error) {
	record, next, err := r.readCopy(segmentSuffix, position)
	if !errors.Is(err, disk.ErrCorrupt) {
		return record, next, err
	}
	record, next, mirrorErr := r.readCopy(mirrorSuffix, position)
	if errors.Is(mirrorErr, disk.ErrCorrupt) {
		return Record{}, 0, err
	}
	r.logs.mirroredDamage.Store(r.start, err)
	return record, next, mirrorErr
}

// prefetchRange is a hint that the positions [start, end) are read soon.
func (r *mirroredReader) prefetchRange(start, end uint64) {
	if reader, err := r.openCopy(segmentSuffix); err == nil {
		_ = reader.File.Prefetch(int64(start-r.start), int64(end-start))
	}
}

func (r *mirroredReader) closeFiles() {
	for _, reader := range r.readers {
		_ = reader.File.Close() // The file was only read.
	}
}

// restoreMissingSegments links each mirror that has no segment to that segment's name, and sets segmentStarts.
func (l *Store) restoreMissingSegments() error {
	starts, err := l.listFiles(segmentSuffix)
	mirrorStarts, mirrorErr := l.listFiles(mirrorSuffix)
	if err := errors.Join(err, mirrorErr); err != nil {
		return err
	}
	for _, start := range mirrorStarts {
		if index, isFound := slices.BinarySearch(starts, start); !isFound {
			if err := l.fileSystem.Link(l.formatPath(start, mirrorSuffix), l.formatPath(start, segmentSuffix)); err != nil {
				return err
			}
			starts = slices.Insert(starts, index, start)
		}
	}
	l.segmentStarts = starts
	return nil
}

// mergeCopies copies each record after the catalog's end that only one of the files holds, of the segment with the given index and
// its mirror, to the other. isEndKnown says that the mirror is readable at the first position where neither has a valid record.
func (l *Store) mergeCopies(segmentIndex int) (isEndKnown bool, err error) {
	start := l.segmentStarts[segmentIndex]
	paths := [...]string{l.formatPath(start, segmentSuffix), l.formatPath(start, mirrorSuffix)}
	offset := int64(max(l.Catalog.EndPosition, start) - start)
	// Only a write of a whole block replaces an unreadable one.
	blockOffset := offset - offset%directBlockSize
	mirrored, damageEnd, err := l.readSegmentTail(paths[1], blockOffset)
	if storefs.IsDamage(err) {
		return false, nil
	}
	original, _, readErr := l.readSegmentTail(paths[0], blockOffset)
	if err := errors.Join(err, readErr); err != nil {
		return false, err
	}
	size := max(len(original), len(mirrored))
	if segmentIndex+1 < len(l.segmentStarts) {
		size = min(size, int(l.segmentStarts[segmentIndex+1]-start)-int(blockOffset))
	}
	copies := [...][]byte{original, mirrored}
	for i, data := range copies {
		copies[i] = append(data, make([]byte, max(0, roundUpToBlock(size)-len(data)))...)
	}
	end, changedEnds := mergeRecords([...][]byte{copies[0][:size], copies[1][:size]}, start+uint64(blockOffset), int(offset-blockOffset))
	for i, changedEnd := range changedEnds {
		if changedEnd > 0 {
			//guard:effect I8 storage.TestDamagedTailAfterAPowerLossCostsNothing
			err = errors.Join(err, l.overwriteSegment(paths[i], copies[i][:roundUpToBlock(changedEnd)], blockOffset))
		}
	}
	return end <= len(mirrored) && damageEnd <= blockOffset+int64(end), err
}

// mergeRecords gives both copies, which have one length and begin at the position start, each record from offset on that is valid in either.
// It returns the first offset without such a record, and for each copy the offset after its last change.
func mergeRecords(copies [2][]byte, start uint64, offset int) (validEnd int, changedEnds [2]int) {
	for validEnd = offset; offset < len(copies[0]); {
		_, originalSize := probeRecord(copies[0][offset:], start+uint64(offset))
		_, mirroredSize := probeRecord(copies[1][offset:], start+uint64(offset))
		size, source := originalSize, 0
		if size == 0 {
			size, source = mirroredSize, 1
		}
		if size > 0 && min(originalSize, mirroredSize) == 0 {
			changedEnds[1-source] = offset + copy(copies[1-source][offset:], copies[source][offset:offset+size])
		}
		if offset == validEnd {
			validEnd += size
		}
		offset += max(size, 1)
	}
	return validEnd, changedEnds
}

func (l *Store) overwriteSegment(path string, data []byte, offset int64) error {
	file, err := l.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

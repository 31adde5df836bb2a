package wal

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// Each segment that a replay may read has a mirror with the same bytes. A group is acknowledged once both files are synced.
//
// With one copy, a replay after a power loss cannot tell a damaged record from an interrupted write, and does not know whose
// votes and entries follow it. With two, it takes each record from either, and one that neither holds was never acknowledged.
const mirrorSuffix = ".mirror"

// A mirroredWriter appends to a segment and its mirror at the same time.
type mirroredWriter struct{ original, mirror *segmentWriter }

// appendRecords returns once records are durable in both files. After an error w must not be used.
func (w *mirroredWriter) appendRecords(records []byte) error {
	mirrorResult := make(chan error, 1)
	go func() { mirrorResult <- w.mirror.appendRecords(records) }()
	return errors.Join(w.original.appendRecords(records), <-mirrorResult)
}

func (w *mirroredWriter) closeFiles() error {
	return errors.Join(w.original.file.Close(), w.mirror.file.Close())
}

// restoreFromMirror copies the records after the catalog's end that only the mirror holds to the segment with the given index.
// isEndKnown says that the mirror is readable where the valid records of both files end.
func (l *Store) restoreFromMirror(segmentIndex int) (isEndKnown bool, err error) {
	start := l.segmentStarts[segmentIndex]
	path, offset := l.formatPath(start, segmentSuffix), int64(l.Catalog.EndPosition-start)
	// Only a write of a whole block replaces an unreadable one.
	blockOffset := offset - offset%directBlockSize
	mirrored, damageEnd, err := l.readSegmentTail(l.formatPath(start, mirrorSuffix), blockOffset)
	if errors.Is(err, fs.ErrNotExist) || storefs.IsDamage(err) {
		return false, nil
	}
	data, _, readErr := l.readSegmentTail(path, blockOffset)
	if err := errors.Join(err, readErr); err != nil {
		return false, err
	}
	data = append(data, make([]byte, max(0, len(mirrored)-len(data)))...)
	if segmentIndex+1 < len(l.segmentStarts) {
		mirrored = mirrored[:min(len(mirrored), int(l.segmentStarts[segmentIndex+1]-start)-int(blockOffset))]
	}
	end, restoredEnd := int(offset-blockOffset), 0
	for size := 1; size > 0 && end < len(data); end += size {
		position := start + uint64(blockOffset) + uint64(end)
		if _, size = decodeRecord(data[end:], position); size == 0 && end < len(mirrored) {
			if _, size = decodeRecord(mirrored[end:], position); size > 0 {
				restoredEnd = end + copy(data[end:], mirrored[end:end+size])
			}
		}
	}
	if restoredEnd > 0 {
		//guard:effect I8 storage.TestDamagedTailAfterAPowerLossCostsNothing
		err = l.overwriteSegment(path, data[:min(len(data), (restoredEnd+directBlockSize-1)/directBlockSize*directBlockSize)], blockOffset)
	}
	return end <= len(mirrored) && damageEnd <= blockOffset+int64(end), err
}

func (l *Store) overwriteSegment(path string, data []byte, offset int64) error {
	file, err := l.fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.WriteAt(data, offset)
	return errors.Join(err, file.Sync(), file.Close())
}

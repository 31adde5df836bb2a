package wal

import (
	"encoding/binary"
	"errors"
	"io/fs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// An outline is a record without the data of its entries. It lets a replay pass a record that no mirror restores, which then costs
// its own log those entries and nothing else, as if the saved catalog had covered it.
//
// Each segment that a replay may read has a file with the outlines of all its records, each after the size of its record. They
// are written between the segment's sync and the anchor's update, so each describes a durable record. The file is never synced.
const (
	outlineSuffix     = ".outline"
	outlinePrefixSize = 4
)

// appendOutline appends the outline of r, which occupies the positions [start, end), to buffer.
func appendOutline(buffer []byte, r *Record, start, end uint64) []byte {
	// The checksum covers end, and so the size.
	return appendEncoding(binary.BigEndian.AppendUint32(buffer, uint32(end-start)), r, end, false)
}

// An outlineReader consumes an outline file. position is that of the record which the first outline in rest describes.
type outlineReader struct {
	rest     []byte
	position uint64
}

// readOutlines returns no outlines for a missing or unreadable file.
func (l *Store) readOutlines(segmentStart uint64) (*outlineReader, error) {
	data, err := storefs.ReadFile(l.fileSystem, l.formatPath(segmentStart, outlineSuffix))
	if storefs.IsDamage(err) {
		data, err = nil, nil
	}
	return &outlineReader{data, segmentStart}, err
}

// findRecord returns the outline and the size of the record at position, or size 0. Calls must have ascending positions.
func (r *outlineReader) findRecord(position uint64) (Record, int) {
	for r.position <= position && len(r.rest) >= outlinePrefixSize {
		start, recordSize := r.position, binary.BigEndian.Uint32(r.rest)
		outline, size := decodeRecord(r.rest[outlinePrefixSize:], start+uint64(recordSize))
		if size == 0 {
			break
		}
		r.rest, r.position = r.rest[outlinePrefixSize+size:], start+uint64(recordSize)
		if start == position {
			return outline, int(recordSize)
		}
	}
	return Record{}, 0
}

// removeOutlines removes the outline files of the segments before the one that holds savedPosition.
func (l *Store) removeOutlines(savedPosition uint64) error {
	starts, err := l.listFiles(outlineSuffix)
	for _, start := range starts[:max(findSegment(starts, savedPosition), 0)] {
		if removeErr := l.fileSystem.Remove(l.formatPath(start, outlineSuffix)); !errors.Is(removeErr, fs.ErrNotExist) {
			err = errors.Join(err, removeErr)
		}
	}
	return err
}

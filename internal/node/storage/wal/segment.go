package wal

import (
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// directBlockSize is the alignment of the address, offset and length of a direct write.
const directBlockSize = 4096

// A segmentWriter appends to a segment with as few disk operations as possible.
//
// It bypasses the page cache where the file system allows that, so it writes whole blocks, and writes
// a partly filled block again with the same leading bytes, as the page cache would. An append that
// grows the file must also sync the file system's metadata. So it adds zeros, which are no valid
// record, and the next appends only overwrite those. journal/storage.md has the measurements.
type segmentWriter struct {
	file        vfs.File
	paddingSize int
	// recordsSize counts the appended bytes, and fileSize also the zeros after them.
	recordsSize, fileSize int64
	// buffer is aligned. It holds the appended bytes of the last, partly filled block.
	buffer []byte
}

func newSegmentWriter(file vfs.File, paddingSize int) *segmentWriter {
	bypassPageCache(file)
	return &segmentWriter{file: file, paddingSize: paddingSize}
}

// appendRecords returns once records are durable. After an error w must not be used.
func (w *segmentWriter) appendRecords(records []byte) error {
	offset, filledSize := w.recordsSize-int64(len(w.buffer)), len(w.buffer)+len(records)
	writeSize := filledSize
	// Padding writes each byte twice, which pays only if it serves several appends.
	if offset+int64(filledSize) > w.fileSize && len(records) <= w.paddingSize/4 {
		writeSize += w.paddingSize
	}
	writeSize = roundUpToBlock(writeSize)
	if writeSize > cap(w.buffer) || cap(w.buffer) > 4*maxGroupSize {
		w.buffer = append(allocateAligned(writeSize+w.paddingSize), w.buffer...)
	}
	blocks := append(w.buffer, records...)[:writeSize]
	clear(blocks[filledSize:])
	if _, err := w.file.WriteAt(blocks, offset); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	if err := w.file.SyncData(); err != nil {
		return fmt.Errorf("sync the log: %w", err)
	}
	w.recordsSize, w.fileSize = offset+int64(filledSize), max(w.fileSize, offset+int64(writeSize))
	w.buffer = append(blocks[:0], blocks[filledSize-filledSize%directBlockSize:filledSize]...)
	return nil
}

// allocateAligned returns an empty slice that starts at a multiple of directBlockSize.
func allocateAligned(minCapacity int) []byte {
	memory := make([]byte, minCapacity+directBlockSize)
	start := -uintptr(unsafe.Pointer(&memory[0])) & (directBlockSize - 1)
	return memory[start:start]
}

package wal

import (
	"errors"
	"fmt"
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// directBlockSize is the alignment of the address, offset and length of a direct write.
	directBlockSize = 4096
	// minAppendsPerPadding is the number of appends from which zeros cost fewer bytes than the metadata that they save.
	minAppendsPerPadding = 16
	// meanAppendCount is the time constant of segmentWriter.meanAppendSize.
	meanAppendCount = 32
)

// A copyWriter writes to a segment and its mirror.
type copyWriter interface {
	// writeDurably returns once blocks are durable at offset in both files. isOverwrite says that earlier calls have covered that range.
	writeDurably(blocks []byte, offset int64, isOverwrite bool) error
}

// filePair holds a segment and its mirror. It is the copyWriter for any file system.
type filePair [2]vfs.File

func (p filePair) writeDurably(blocks []byte, offset int64, _ bool) error {
	write := func(file vfs.File) error {
		if _, err := file.WriteAt(blocks, offset); err != nil {
			return err
		}
		return file.SyncData()
	}
	mirrorResult := make(chan error, 1)
	go func() { mirrorResult <- write(p[1]) }()
	return errors.Join(write(p[0]), <-mirrorResult)
}

func (p filePair) closeFiles() error { return errors.Join(p[0].Close(), p[1].Close()) }

// A segmentWriter appends to a segment and its mirror with as few disk operations as possible.
//
// It bypasses the page cache where the file system allows that, so it writes whole blocks, and writes
// a partly filled block again with the same leading bytes, as the page cache would. An append that
// reaches a new block must also sync the file system's metadata. So while appends are small it adds zeros, which
// are no valid record, and the next appends only overwrite those. journal/log-writes.md has the measurements.
type segmentWriter struct {
	filePair
	copies      copyWriter
	paddingSize int
	// recordsSize counts the appended bytes, and writtenSize also the zeros after them.
	recordsSize, writtenSize int64
	meanAppendSize           int
	// buffer is aligned. It holds the appended bytes of the last, partly filled block.
	buffer []byte
}

// newSegmentWriter takes two empty files. queue may be nil.
func newSegmentWriter(files filePair, queue *asyncQueue, paddingSize int) *segmentWriter {
	bypassPageCache(files[0])
	bypassPageCache(files[1])
	return &segmentWriter{filePair: files, copies: selectCopyWriter(files, queue), paddingSize: paddingSize}
}

// appendRecords returns once records are durable in both files. After an error w must not be used.
func (w *segmentWriter) appendRecords(records []byte) error {
	offset, filledSize := w.recordsSize-int64(len(w.buffer)), len(w.buffer)+len(records)
	writeSize, isOverwrite := filledSize, offset+int64(filledSize) <= w.writtenSize
	w.meanAppendSize += (min(len(records), w.paddingSize) - w.meanAppendSize) / meanAppendCount
	if !isOverwrite && w.meanAppendSize <= w.paddingSize/minAppendsPerPadding {
		writeSize += w.paddingSize
	}
	writeSize = roundUpToBlock(writeSize)
	if writeSize > cap(w.buffer) || cap(w.buffer) > 4*maxGroupSize {
		w.buffer = append(allocateAligned(writeSize+w.paddingSize), w.buffer...)
	}
	blocks := append(w.buffer, records...)[:writeSize]
	clear(blocks[filledSize:])
	if err := w.copies.writeDurably(blocks, offset, isOverwrite); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	w.recordsSize, w.writtenSize = offset+int64(filledSize), max(w.writtenSize, offset+int64(writeSize))
	w.buffer = append(blocks[:0], blocks[filledSize-filledSize%directBlockSize:filledSize]...)
	return nil
}

func roundUpToBlock(size int) int { return size + -size&(directBlockSize-1) }

// allocateAligned returns an empty slice that starts at a multiple of directBlockSize.
func allocateAligned(minCapacity int) []byte {
	memory := make([]byte, minCapacity+directBlockSize)
	start := -uintptr(unsafe.Pointer(&memory[0])) & (directBlockSize - 1)
	return memory[start:start]
}

package paymentindex

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/internal/core/codec"
)

// A stored table is a B-tree of blocks. A block is a list of length-prefixed terms and values. In a leaf those are entries,
// and in any other block they are each child's first term and blockReference.
//
// The table's main object starts with a header of headerSize bytes:
//
//  1. formatLine.
//  2. The SHA-256 hash of the object's name and of the rest of the header.
//  3. The number of parts, the root's height, the length-prefixed root, and zeros.
//
// All other blocks are Zstandard frames. They fill the parts, which are objects of their own, and then follow the header.
// So a table of any size is written in bounded memory, and exists only once it is complete.
const (
	formatLine   = "cuvane payment index 1\n"
	headerSize   = 4 << 10
	hashedOffset = len(formatLine) + sha256.Size
	maxRootSize  = headerSize - hashedOffset - 3*binary.MaxVarintLen32

	standardBlockSize, standardPartSize = 32 << 10, 4 << 20
	checksumSize                        = 16
)

// Only an invalid option makes these constructors fail.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(4), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))
)

// A blockReference locates a block. If part is the table's number of parts, offset counts from the end of the header.
type blockReference struct {
	part, offset, storedSize, size uint64
	checksum                       [checksumSize]byte
}

func computeChecksum(stored []byte) [checksumSize]byte {
	hash := sha256.Sum256(stored)
	return [checksumSize]byte(hash[:])
}

func hashHeader(name string, header []byte) [sha256.Size]byte {
	return sha256.Sum256(slices.Concat([]byte(name), header[hashedOffset:]))
}

func formatPartName(name string, part uint64) string { return fmt.Sprint(name, ".", part) }

// A Writer stores one table. It keeps its first error for Finish.
type Writer struct {
	name                string
	put                 func(name string, data []byte) error
	blockSize, partSize int
	// blocks holds the open block of each height.
	blocks    []openBlock
	body      []byte
	partCount uint64
	err       error
}

type openBlock struct {
	firstTerm Term
	data      []byte
}

// NewWriter returns a Writer that calls put for each object. The main object gets name.
func NewWriter(name string, put func(name string, data []byte) error) *Writer {
	return &Writer{name: name, put: put, blockSize: standardBlockSize, partSize: standardPartSize, blocks: make([]openBlock, 1)}
}

// Add takes entries in ascending order.
func (w *Writer) Add(entries ...Entry) {
	for _, entry := range entries {
		w.addToBlock(0, entry)
	}
}

func (w *Writer) addToBlock(height int, entry Entry) {
	if height == len(w.blocks) {
		w.blocks = append(w.blocks, openBlock{})
	}
	block := &w.blocks[height]
	if len(block.data) == 0 {
		block.firstTerm = entry.Term
	}
	if block.data = codec.AppendBytes(codec.AppendBytes(block.data, entry.Term), entry.value); len(block.data) >= w.blockSize {
		w.closeBlock(height)
	}
}

func (w *Writer) closeBlock(height int) {
	block, offset := w.blocks[height], len(w.body)
	if len(block.data) == 0 {
		return
	}
	w.body = compressor.EncodeAll(block.data, w.body)
	checksum := computeChecksum(w.body[offset:])
	reference := append(codec.AppendUvarints(nil, w.partCount, uint64(offset), uint64(len(w.body)-offset), uint64(len(block.data))), checksum[:]...)
	if len(w.body) >= w.partSize {
		w.putObject(formatPartName(w.name, w.partCount), w.body)
		w.body, w.partCount = nil, w.partCount+1
	}
	w.blocks[height].data = block.data[:0]
	w.addToBlock(height+1, Entry{block.firstTerm, reference})
}

func (w *Writer) putObject(name string, data []byte) {
	if w.err == nil {
		w.err = w.put(name, data)
	}
}

// Finish writes the main object.
func (w *Writer) Finish() error {
	height := 0
	for ; height < len(w.blocks)-1 || len(w.blocks[height].data) > maxRootSize; height++ {
		w.closeBlock(height)
	}
	object := make([]byte, headerSize, headerSize+len(w.body))
	copy(object, formatLine)
	copy(object[hashedOffset:], codec.AppendBytes(codec.AppendUvarints(nil, w.partCount, uint64(height)), w.blocks[height].data))
	hash := hashHeader(w.name, object)
	copy(object[len(formatLine):], hash[:])
	w.putObject(w.name, append(object, w.body...))
	return w.err
}

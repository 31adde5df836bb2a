package history

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"sort"

	"github.com/klauspost/compress/zstd"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/lib/bufferpool"
)

// A segment's object holds, in this order:
//
//  1. formatLine.
//  2. The directory: each page's first key, size and SHA-256 hash.
//  3. Each page's compressed size.
//  4. Each page, as one Zstandard frame. A page is a list of keys, each followed by its length-prefixed value.
//
// Sizes have sizeFieldSize big-endian bytes. The root is the SHA-256 hash of parts 1 and 2, which no compressor affects.
const (
	formatLine    = "cuvane history segment 1\n"
	sizeFieldSize = 4
	// A compressed page has at most twice its size, plus maxFrameOverhead.
	maxFrameOverhead = 1 << 10
)

// errDamaged is not disk.ErrCorrupt, because the replica's state is intact.
var errDamaged = errors.New("the segment does not match its root")

// Only an invalid option makes these constructors fail.
var (
	compressor, _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false),
		zstd.WithEncoderConcurrency(maxEvictions), zstd.WithWindowSize(128<<10))
	decompressor, _ = zstd.NewReader(nil, zstd.WithDecodeAllCapLimit(true))
)

type keyValue struct{ key, value []byte }

// pagePool holds the memory of pages that have been compressed or only verified.
var pagePool bufferpool.SlicePool[byte]

// A builder divides ascending records into pages. A record larger than pageSize gets a page of its own.
type builder struct {
	pageSize int
	pages    [][]byte
}

func (b *builder) addRecord(key, value []byte) {
	size := len(key) + binary.MaxVarintLen32 + len(value)
	if len(b.pages) == 0 || len(b.pages[len(b.pages)-1])+size > b.pageSize {
		b.pages = append(b.pages, pagePool.Acquire(max(b.pageSize, size))[:0])
	}
	page := &b.pages[len(b.pages)-1]
	*page = codec.AppendBytes(append(*page, key...), value)
}

// describePages returns the segment that consists of pages, and the bytes that its root covers.
func describePages(kind Kind, number uint64, pages [][]byte) (segment Segment, directory []byte) {
	segment, directory = Segment{Kind: kind, Number: number, PageCount: len(pages)}, []byte(formatLine)
	for _, page := range pages {
		directory = appendDirectoryEntry(directory, kind, page)
		segment.Size += len(page)
	}
	segment.Root = sha256.Sum256(directory)
	return segment, directory
}

func appendDirectoryEntry(directory []byte, kind Kind, page []byte) []byte {
	hash := sha256.Sum256(page)
	return append(binary.BigEndian.AppendUint32(append(directory, page[:kind.getKeySize()]...), uint32(len(page))), hash[:]...)
}

func (k Kind) getDirectoryEntrySize() int { return k.getKeySize() + sizeFieldSize + sha256.Size }

func encodeObject(segment Segment, directory []byte, pages [][]byte) []byte {
	object := make([]byte, segment.getHeaderSize(), segment.getHeaderSize()+segment.Size)
	copy(object, directory)
	for i, page := range pages {
		offset := len(object)
		object = compressor.EncodeAll(page, object)
		binary.BigEndian.PutUint32(object[len(directory)+i*sizeFieldSize:], uint32(len(object)-offset))
	}
	return object
}

// getDirectorySize returns the size of the object's first two parts, and getHeaderSize that of the first three.
func (s Segment) getDirectorySize() int {
	return len(formatLine) + s.PageCount*s.Kind.getDirectoryEntrySize()
}

func (s Segment) getHeaderSize() int { return s.getDirectorySize() + s.PageCount*sizeFieldSize }

// A pageEntry describes one page. offset and endOffset are valid only for the object that it was read from.
type pageEntry struct {
	firstKey                []byte
	hash                    [sha256.Size]byte
	size, offset, endOffset int
}

// A header is never empty.
type header []pageEntry

// decodeDirectory returns errDamaged unless directory is that of segment. The result aliases it, and has no offsets.
func decodeDirectory(segment Segment, directory []byte) (header, error) {
	//guard:reject I1 TestNoChangeOfAnObjectChangesARecord only=Root
	if len(directory) != segment.getDirectorySize() || sha256.Sum256(directory) != segment.Root {
		return nil, fmt.Errorf("%w: the directory differs", errDamaged)
	}
	decoded, remainingSize := make(header, segment.PageCount), segment.Size
	keySize, entries := segment.Kind.getKeySize(), directory[len(formatLine):]
	for i := range decoded {
		size := int(binary.BigEndian.Uint32(entries[keySize:]))
		if remainingSize -= size; remainingSize < 0 || size == 0 {
			return nil, fmt.Errorf("%w: page %d has size %d", errDamaged, i, size)
		}
		decoded[i] = pageEntry{firstKey: entries[:keySize], hash: [sha256.Size]byte(entries[keySize+sizeFieldSize:]), size: size}
		entries = entries[keySize+sizeFieldSize+sha256.Size:]
	}
	return decoded, nil
}

// decodeHeader is decodeDirectory for the first getHeaderSize bytes of an object. It adds the offsets.
func decodeHeader(segment Segment, data []byte) (header, error) {
	decoded, err := decodeDirectory(segment, data[:segment.getDirectorySize()])
	offset, sizes := len(data), data[segment.getDirectorySize():]
	for i := range decoded {
		entry, storedSize := &decoded[i], int(binary.BigEndian.Uint32(sizes[i*sizeFieldSize:]))
		if storedSize == 0 || storedSize > 2*entry.size+maxFrameOverhead {
			return nil, fmt.Errorf("%w: page %d has size %d and compressed size %d", errDamaged, i, entry.size, storedSize)
		}
		entry.offset, entry.endOffset, offset = offset, offset+storedSize, offset+storedSize
	}
	return decoded, err
}

func (h header) getObjectSize() int { return h[len(h)-1].endOffset }

// countPagesBelow returns the number of pages that start below key.
func (h header) countPagesBelow(key []byte) int {
	return sort.Search(len(h), func(i int) bool { return bytes.Compare(h[i].firstKey, key) >= 0 })
}

// findPage returns the index of the only page that can hold key.
func (h header) findPage(key []byte) int {
	return max(h.countPagesBelow(append(bytes.Clone(key), 0))-1, 0)
}

// verifyPage returns errDamaged unless page is the one that e describes.
func (e *pageEntry) verifyPage(page []byte) error {
	//guard:reject I1 TestNoChangeOfAnObjectChangesARecord TestPeerCannotForgeAPart only=hash
	if sha256.Sum256(page) != e.hash {
		return fmt.Errorf("%w: the page with first key %x differs", errDamaged, e.firstKey)
	}
	return nil
}

// decompressPage returns errDamaged unless stored is the compressed page that e describes. It overwrites e.size bytes of buffer.
func (e *pageEntry) decompressPage(stored, buffer []byte) ([]byte, error) {
	page, err := decompressor.DecodeAll(stored, buffer[:0:e.size])
	if err != nil {
		return nil, fmt.Errorf("%w: the page at offset %d: %v", errDamaged, e.offset, err) //nolint:errorlint // It is no error of a store.
	}
	return page, e.verifyPage(page)
}

// decodePage takes a verified page, which the result aliases.
func (e *pageEntry) decodePage(page []byte) (*part, error) {
	decoded := &part{data: page}
	if err := visitPageRecords(page, len(e.firstKey), func(key, value []byte) error {
		decoded.records = append(decoded.records, keyValue{key, value})
		return nil
	}); err != nil {
		return nil, fmt.Errorf("%w: the page with first key %x: %w", errDamaged, e.firstKey, err)
	}
	return decoded, nil
}

// visitPageRecords passes slices of page, until visit returns an error.
func visitPageRecords(page []byte, keySize int, visit func(key, value []byte) error) (err error) {
	for len(page) > 0 && err == nil {
		d := codec.NewDecoder(page[min(keySize, len(page)):])
		value := d.ReadBytes()
		if err = d.Err(); err == nil {
			page, err = page[len(page)-d.Len():], visit(page[:keySize:keySize], value)
		}
	}
	return err
}

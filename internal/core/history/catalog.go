package history

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// Kind is the first byte of all keys in a segment.
type Kind byte

// The kinds of segment. Each has its own numbers.
const (
	KindEvents Kind = state.PrefixEvent
	KindHashes Kind = state.PrefixHashBlock
)

const (
	serialSize = 8
	// These bound the memory that a forged catalog can cost.
	maxPageCount   = 1 << 16
	maxSegmentSize = 1 << 30
)

// getKeySize returns zero unless k is one of the constants.
func (k Kind) getKeySize() int {
	switch k {
	case KindEvents:
		return disk.SequenceKeySize
	case KindHashes:
		return 1 + serialSize
	}
	return 0
}

// isSeriesKey reports whether a segment can hold key.
func isSeriesKey(key []byte) bool { return len(key) > 0 && len(key) == Kind(key[0]).getKeySize() }

func getSeries(key []byte) []byte { return key[:len(key)-serialSize] }

func makeSeriesKey(series []byte, serial uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(series), serial)
}

// makeUpperBound returns the least key of the same series above key.
func makeUpperBound(key []byte) []byte { return makeSeriesKey(getSeries(key), state.ReadSerial(key)+1) }

// A Segment is an entry of a state's catalog.
type Segment struct {
	Kind   Kind
	Number uint64
	Root   [sha256.Size]byte
	// Size is that of the PageCount uncompressed pages.
	PageCount, Size int
}

func formatShardPrefix(clusterID cluster.ID, shard cluster.Shard) string {
	return fmt.Sprintf("%x/shard-%05d/", clusterID[:8], shard)
}

// formatName returns the name of the segment's object. It has the root, so an operator's nodes can share a store, and the
// segments of a log that a recovery drops are never overwritten.
func (s Segment) formatName(shardPrefix string) string {
	return fmt.Sprintf("%s%c%010d-%x.segment", shardPrefix, s.Kind, s.Number, s.Root)
}

func makeSegmentKey(kind Kind, number uint64) []byte {
	return makeSeriesKey([]byte{state.PrefixSegment, byte(kind)}, number)
}

func (s Segment) encode() keyValue {
	return keyValue{makeSegmentKey(s.Kind, s.Number), codec.AppendUvarints(s.Root[:], uint64(s.PageCount), uint64(s.Size))}
}

func decodeSegment(key, value []byte) (s Segment, err error) {
	d := codec.NewDecoder(value)
	d.ReadFixed(s.Root[:])
	pageCount, size := d.ReadUvarint(), d.ReadUvarint()
	if d.Finish() != nil || len(key) != 2+serialSize || Kind(key[1]).getKeySize() == 0 || pageCount-1 >= maxPageCount || size > maxSegmentSize {
		return s, newCatalogError(key)
	}
	return Segment{Kind(key[1]), state.ReadSerial(key), s.Root, int(pageCount), int(size)}, nil
}

func newCatalogError(key []byte) error {
	return fmt.Errorf("%w: catalog key %.40x is invalid or missing", codec.ErrMalformed, key)
}

// ListSegments returns the catalog of a stored state, which is one that no State wraps.
func ListSegments(stored disk.Reader) (segments []Segment, err error) {
	scanErr := stored.Scan([]byte{state.PrefixSegment}, []byte{state.PrefixSegment + 1}, false, func(key, value []byte) bool {
		var segment Segment
		segment, err = decodeSegment(key, value)
		segments = append(segments, segment)
		return err == nil
	})
	if err = cmp.Or(scanErr, err); err != nil {
		return nil, err
	}
	return segments, nil
}

// An extent is the part of one series that one segment holds. The zero value stands for none.
type extent struct {
	firstKey, lastKey []byte
	segmentNumber     uint64
}

func (e extent) isZero() bool { return e.firstKey == nil }

func makeExtentKey(lastKey []byte) []byte { return append([]byte{state.PrefixExtent}, lastKey...) }

func (e extent) encode() keyValue {
	return keyValue{makeExtentKey(e.lastKey), codec.AppendUvarints(nil, state.ReadSerial(e.lastKey)-state.ReadSerial(e.firstKey), e.segmentNumber)}
}

// findFirstRecord returns a copy of the first record of a scan, or nil slices.
func findFirstRecord(reader disk.Reader, lower, upper []byte, descending bool) (first keyValue, err error) {
	err = reader.Scan(lower, upper, descending, func(key, value []byte) bool {
		first = keyValue{bytes.Clone(key), bytes.Clone(value)}
		return false
	})
	return first, err
}

// findExtent returns the first extent that ends at or above key or, if descending, the last that ends below it.
func findExtent(stored disk.Reader, key []byte, descending bool) (extent, error) {
	lower, upper := makeExtentKey(key), []byte{state.PrefixExtent + 1}
	if descending {
		lower, upper = makeExtentKey(nil), lower
	}
	found, err := findFirstRecord(stored, lower, upper, descending)
	if found.key == nil || err != nil {
		return extent{}, err
	}
	d, lastKey := codec.NewDecoder(found.value), found.key[1:]
	distance, number := d.ReadUvarint(), d.ReadUvarint()
	if d.Finish() != nil || !isSeriesKey(lastKey) || distance >= state.ReadSerial(lastKey)+1 {
		return extent{}, newCatalogError(found.key)
	}
	return extent{makeSeriesKey(getSeries(lastKey), state.ReadSerial(lastKey)-distance), lastKey, number}, nil
}

func (e extent) loadSegment(stored disk.Reader) (Segment, error) {
	return loadSegment(stored, Kind(e.firstKey[0]), e.segmentNumber)
}

func loadSegment(stored disk.Reader, kind Kind, number uint64) (Segment, error) {
	key := makeSegmentKey(kind, number)
	value, _, err := stored.Get(key)
	if err != nil {
		return Segment{}, err
	}
	return decodeSegment(key, value)
}

func isCatalogKey(key []byte) bool {
	return len(key) > 0 && (key[0] == state.PrefixSegment || key[0] == state.PrefixExtent)
}

// sortedRecords implements disk.Reader.
type sortedRecords []keyValue

func (r sortedRecords) findKey(key []byte) (index int, found bool) {
	return slices.BinarySearchFunc(r, key, func(record keyValue, key []byte) int { return bytes.Compare(record.key, key) })
}

func (r sortedRecords) Get(key []byte) ([]byte, bool, error) {
	if index, found := r.findKey(key); found {
		return bytes.Clone(r[index].value), true, nil
	}
	return nil, false, nil
}

func (r sortedRecords) Scan(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	if end, _ := r.findKey(upper); upper != nil {
		r = r[:end]
	}
	start, _ := r.findKey(lower)
	iterate(r[start:], descending)(func(_ int, record keyValue) bool { return visit(record.key, record.value) })
	return nil
}

func iterate[T any](items []T, descending bool) func(yield func(int, T) bool) {
	if descending {
		return slices.Backward(items)
	}
	return slices.All(items)
}

// A Catalog collects the part of a checkpoint's catalog that describes the segments of one Kind. It implements disk.Reader.
type Catalog struct {
	Kind Kind
	sortedRecords
}

// AddRecord takes the checkpoint's records in ascending order.
func (c *Catalog) AddRecord(key, value []byte) {
	if isCatalogKey(key) && len(key) > 1 && Kind(key[1]) == c.Kind {
		c.sortedRecords = append(c.sortedRecords, keyValue{bytes.Clone(key), bytes.Clone(value)})
	}
}

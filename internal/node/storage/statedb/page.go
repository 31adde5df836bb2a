package statedb

import (
	"bytes"
	"encoding/binary"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// The database's costs are mostly for each key. So if one batch sets all sequence keys of an aligned
// group, the database holds them as one page. Its key is the group's first key and a zero byte, and its
// value is each of their values after a length of two bytes. Other sequence keys are stored singly.
const (
	keysPerPage    = 8
	pageLengthSize = 2
)

func isPageKey(key []byte) bool { return disk.IsSequenceKey(key) && len(key) == disk.SequenceKeySize+1 }

// getPageOffset returns the position of a sequence key in its group.
func getPageOffset(key []byte) int { return int(key[disk.SequenceKeySize-1] % keysPerPage) }

// makePageKey returns the key of the page that can hold a sequence key.
func makePageKey(key []byte) []byte {
	pageKey := make([]byte, disk.SequenceKeySize+1)
	copy(pageKey, key[:disk.SequenceKeySize])
	pageKey[disk.SequenceKeySize-1] &^= keysPerPage - 1
	return pageKey
}

// encodePage adds a page to b.writes if the operations of order start with a whole group.
func (b *batch) encodePage(order []sortKey) bool {
	first, pageSize := b.getKey(order[0].operationIndex), 0
	if len(order) < keysPerPage || !disk.IsSequenceKey(first) || getPageOffset(first) != 0 {
		return false
	}
	// The keys are distinct and sorted, so the last one shows whether all belong to the group.
	const lastByte = disk.SequenceKeySize - 1
	if last := b.getKey(order[keysPerPage-1].operationIndex); !bytes.HasPrefix(last, first[:lastByte]) || last[lastByte] != first[lastByte]+keysPerPage-1 {
		return false
	}
	var values [keysPerPage][]byte
	for i := range values {
		values[i] = b.getValue(&b.operations[order[i].operationIndex])
		pageSize += pageLengthSize + len(values[i])
	}
	if pageSize > math.MaxUint16 { // A read of one small value would be slow.
		return false
	}
	write := b.writes.SetDeferred(generationSize+len(first)+1, pageSize)
	b.state.generation.putKey(write.Key, first)
	write.Key[len(write.Key)-1] = 0
	page := write.Value[:0]
	for _, value := range values {
		page = append(binary.BigEndian.AppendUint16(page, uint16(len(value))), value...)
	}
	_ = write.Finish() // it fails only for an indexed batch
	return true
}

// splitPage returns the values of a page, which the database's checksums have covered.
func splitPage(page []byte) (values [keysPerPage][]byte) {
	for i := range values {
		end := pageLengthSize + int(binary.BigEndian.Uint16(page))
		values[i], page = page[pageLengthSize:end], page[end:]
	}
	return values
}

// getFromDatabase is Get for a key that is not in the index.
func (s *State) getFromDatabase(reader pebble.Reader, key []byte) ([]byte, bool, error) {
	if disk.IsSequenceKey(key) {
		if len(key) != disk.SequenceKeySize {
			return nil, false, nil
		}
		value, found, err := s.getStored(reader, s.generation.encodeKey(makePageKey(key)), func(page []byte) []byte { return splitPage(page)[getPageOffset(key)] })
		if found || err != nil {
			return value, found, err
		}
	}
	return s.getStored(reader, s.generation.encodeKey(key), func(value []byte) []byte { return value })
}

// scanDatabase is Scan without the keys of the index.
func (s *State) scanDatabase(reader pebble.Reader, lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	// The stored range is wider, so that it includes the pages that hold its first and last keys.
	storedLower, storedUpper := lower, upper
	if disk.IsSequenceKey(lower) && len(lower) >= disk.SequenceKeySize {
		storedLower = makePageKey(lower)[:disk.SequenceKeySize]
	}
	if isPageKey(upper) {
		storedUpper = append(slices.Clip(upper), 0)
	}
	visit, memberKey := limitToRange(lower, upper, visit), make([]byte, disk.SequenceKeySize)
	return s.scanStored(reader, storedLower, storedUpper, descending, func(key, value []byte) bool {
		if !isPageKey(key) {
			return visit(key, value)
		}
		values := splitPage(value)
		for offset := range values {
			if descending {
				offset = keysPerPage - 1 - offset
			}
			copy(memberKey, key)
			if memberKey[disk.SequenceKeySize-1] += byte(offset); !visit(memberKey, values[offset]) {
				return false
			}
		}
		return true
	})
}

// limitToRange returns a visitor that skips the keys outside [lower, upper).
func limitToRange(lower, upper []byte, visit func(key, value []byte) bool) func(key, value []byte) bool {
	return func(key, value []byte) bool {
		return bytes.Compare(key, lower) < 0 || upper != nil && bytes.Compare(key, upper) >= 0 || visit(key, value)
	}
}

package wal

import (
	"bytes"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// overwriteRange returns a copy of data with patch at offset, and at most size bytes.
func overwriteRange(data, patch []byte, offset, size uint16) []byte {
	data = bytes.Clone(data)
	copy(data[int(offset)%len(data):], patch)
	return data[:min(len(data), int(size))]
}

// FuzzMirroredSegment damages both copies, of which the catalog covers savedCount records. Load must keep every record before
// the first unsaved one that neither has, and a read must return exactly those that either has.
func FuzzMirroredSegment(f *testing.F) {
	const entryCount = 12
	newEntry := func(index uint64) disk.Entry {
		return disk.Entry{Index: index, Term: 1, Data: bytes.Repeat([]byte{byte(index)}, 700)}
	}
	f.Add([]byte{0xff}, uint16(800), uint16(60_000), []byte{1, 2}, uint16(5000), uint16(60_000), uint8(0))
	f.Add([]byte{0xff}, uint16(800), uint16(4500), []byte{0xff}, uint16(900), uint16(60_000), uint8(7))
	f.Add([]byte{}, uint16(0), uint16(0), []byte{}, uint16(0), uint16(3000), uint8(12))
	f.Add(make([]byte, 5000), uint16(1), uint16(60_000), []byte{}, uint16(0), uint16(0), uint8(3))
	f.Fuzz(func(t *testing.T, patch []byte, offset, size uint16, mirrorPatch []byte, mirrorOffset, mirrorSize uint16, savedCount uint8) {
		fileSystem := vfs.NewMem()
		newStore := func() *Store {
			return NewStore(fileSystem, "/log", Sizes{Segment: 1 << 20}, storefs.NewFailureLatch(func(error) {}))
		}
		store, data, bounds := newStore(), []byte{}, []int{0}
		storagetest.MustSucceed(t, store.Create(cluster.ID{}))
		savedCount %= entryCount + 1
		for index := range uint64(entryCount + 1) {
			record, position := Record{Kind: RecordCreate, Generation: 1}, uint64(len(data))
			if index > 0 {
				record.Kind, record.Write.Entries = RecordAppend, []disk.Entry{newEntry(index)}
			}
			data = AppendRecord(data, &record, position)
			if bounds = append(bounds, len(data)); index <= uint64(savedCount) {
				storagetest.MustSucceed(t, store.Catalog.stage(&record))
				store.Catalog.apply(&record, position)
				store.Catalog.EndPosition = uint64(len(data))
			}
		}
		original, mirrored := overwriteRange(data, patch, offset, size), overwriteRange(data, mirrorPatch, mirrorOffset, mirrorSize)
		storagetest.MustSucceed(t, errors.Join(store.SaveCatalog(),
			storefs.WriteFile(fileSystem, store.formatPath(0, segmentSuffix), original),
			storefs.WriteFile(fileSystem, store.formatPath(0, mirrorSuffix), mirrored)))
		hasAllRecords := bytes.HasPrefix(original, data)
		if err := store.verifySegment(positionRange{0, uint64(len(data)) - 1}); hasAllRecords && err != nil || !hasAllRecords && !errors.Is(err, disk.ErrCorrupt) {
			t.Fatalf("the verification has error %v, and hasAllRecords is %t", err, hasAllRecords)
		}
		isIntact := func(index uint64) bool {
			start, end := bounds[index], bounds[index+1]
			return len(original) >= end && bytes.Equal(original[start:end], data[start:end]) ||
				len(mirrored) >= end && bytes.Equal(mirrored[start:end], data[start:end])
		}
		expectedLastIndex := uint64(savedCount)
		for expectedLastIndex < entryCount && isIntact(expectedLastIndex+1) {
			expectedLastIndex++
		}
		store = newStore()
		storagetest.MustSucceed(t, store.Load())
		if lastIndex := store.Catalog.Logs[1].LastIndex; lastIndex < expectedLastIndex {
			t.Fatalf("the last index is %d, expected %d", lastIndex, expectedLastIndex)
		}
		for index := uint64(1); index <= store.Catalog.Logs[1].LastIndex; index++ {
			entries, err := store.NewLog(1).TryEntries(index, index+1, 0)
			if isIntact(index) && (err != nil || !bytes.Equal(entries[0].Data, newEntry(index).Data)) || !isIntact(index) && !errors.Is(err, disk.ErrCorrupt) {
				t.Fatalf("entry %d has error %v, and isIntact is %t", index, err, isIntact(index))
			}
		}
	})
}

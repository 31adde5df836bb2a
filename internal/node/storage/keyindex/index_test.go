package keyindex

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestClosedIndexReturnsItsFiltersToTheBudget(t *testing.T) {
	const filterSize = 1 << 20
	budget := NewBudget(RecordSize, filterSize, 32)
	index := New(vfs.NewMem(), "/", budget)
	for number := range uint64(20) {
		record, err := NewRecord(storagetest.FormatHashedKey(number), nil)
		if index.AddRecords([]Record{record}); index.BeginMerge() {
			err = errors.Join(err, index.Merge(t.Context(), func([]byte, uint64, uint64) error { return nil }))
		}
		storagetest.MustSucceed(t, err)
	}
	usedSize := filterSize - budget.freeFilterSize.Load()
	if index.Close(); usedSize == 0 || budget.freeFilterSize.Load() != filterSize {
		t.Errorf("%d bytes were used and %d are free after Close, expected %d", usedSize, budget.freeFilterSize.Load(), filterSize)
	}
}

package wal

import (
	"reflect"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// Damage ends the outlines, and never changes one.
func FuzzDamagedOutlines(f *testing.F) {
	var encoded []byte
	newRecord := func(index uint64, data []byte) Record {
		return Record{Kind: RecordAppend, Generation: 2, Write: disk.LogWrite{
			HardState: disk.HardState{Term: 4, Vote: index}, Entries: []disk.Entry{{Index: index, Term: 4, Data: data}},
		}}
	}
	const recordCount, recordSize = 3, 100
	for i := range uint64(recordCount) {
		encoded = appendOutline(encoded, new(newRecord(i+1, []byte("data"))), i*recordSize, (i+1)*recordSize)
	}
	f.Add(uint8(0), uint8(0), []byte("rest"))
	for offset := range encoded {
		f.Add(uint8(offset), uint8(1), []byte{})
	}
	f.Fuzz(func(t *testing.T, offset, mask uint8, suffix []byte) {
		reader := outlineReader{rest: append(append([]byte{}, encoded...), suffix...)}
		damagedOffset := int(offset) % len(encoded)
		reader.rest[damagedOffset] ^= mask
		for i := range uint64(recordCount) {
			expected, expectedSize := newRecord(i+1, []byte{}), recordSize
			if mask != 0 && int(i) >= damagedOffset/(len(encoded)/recordCount) {
				expected, expectedSize = Record{}, 0
			}
			if actual, size := reader.findRecord(i * recordSize); size != expectedSize || !reflect.DeepEqual(actual, expected) {
				t.Fatalf("outline %d is %+v with size %d, expected %+v with size %d", i, actual, size, expected, expectedSize)
			}
		}
		reader.findRecord(recordCount * recordSize)
	})
}

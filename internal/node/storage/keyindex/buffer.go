package keyindex

import (
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A keyBuffer is a hash table of the records that no run holds yet. One goroutine may add records while
// others read copies of the keyBuffer, and a copy does not see the records that were added after it.
type keyBuffer struct {
	// slots uses linear probing, and its length is a power of two. The bits of a slot below that length
	// are one more than an index into records, or zero if it is empty. The others are bits of the key's hash.
	slots   []atomic.Uint32
	records []Record
	// The journal values with serial numbers in [firstSerial, endSerial) hold the same records.
	firstSerial, endSerial uint64
}

func newKeyBuffer(capacity int, serial uint64) keyBuffer {
	return keyBuffer{
		slots: make([]atomic.Uint32, 2<<bits.Len(uint(capacity-1))), records: make([]Record, 0, capacity), firstSerial: serial,
	}
}

// locateSlot returns the slot at which the search for key starts, and the bits of its hash that a slot holds.
func (b *keyBuffer) locateSlot(key Record) (index, tag uint32) {
	hash, mask := hashtable.HashWords(key.high, key.middle), uint32(len(b.slots)-1)
	return uint32(hash) & mask, uint32(hash>>32) &^ mask
}

func (b *keyBuffer) prefetchSlot(key Record) {
	index, _ := b.locateSlot(key)
	prefetch.Value(&b.slots[index])
}

func (b *keyBuffer) findRecord(key Record) (Record, bool) {
	mask := uint32(len(b.slots) - 1)
	for index, tag := b.locateSlot(key); ; index = (index + 1) & mask {
		slot := b.slots[index].Load()
		if slot == 0 {
			return Record{}, false
		}
		if number := int(slot & mask); slot&^mask == tag && number <= len(b.records) && compareKeys(b.records[number-1], key) == 0 {
			return b.records[number-1], true
		}
	}
}

// addRecords requires the spare capacity for records.
func (b *keyBuffer) addRecords(records []Record) {
	const prefetchCount = 16
	mask := uint32(len(b.slots) - 1)
	for chunk := range slices.Chunk(records, prefetchCount) {
		for _, record := range chunk {
			b.prefetchSlot(record)
		}
		firstNumber := len(b.records) + 1
		b.records = append(b.records, chunk...)
		for i, record := range chunk {
			index, tag := b.locateSlot(record)
			for b.slots[index].Load() != 0 {
				index = (index + 1) & mask
			}
			b.slots[index].Store(tag | uint32(firstNumber+i))
		}
	}
}

func (b *keyBuffer) newSource(descending bool) recordSource {
	sorted := b.sortRecords()
	if descending {
		slices.Reverse(sorted)
	}
	return newSliceSource(sorted)
}

// sortRecords returns the buffer's distinct records in order. Hashed keys are spread evenly, so one counting pass
// leaves only a few records in each bucket to compare.
func (b *keyBuffer) sortRecords() []Record {
	bucketBits := bits.Len(uint(len(b.records) / 2))
	sorted, offsets := make([]Record, len(b.records)), make([]int32, 1<<bucketBits+1)
	for _, record := range b.records {
		offsets[record.getPosition()>>(64-bucketBits)]++
	}
	for i := 1; i < len(offsets); i++ {
		offsets[i] += offsets[i-1]
	}
	for _, record := range b.records {
		offset := &offsets[record.getPosition()>>(64-bucketBits)]
		*offset--
		sorted[*offset] = record
	}
	for i, end := range offsets[1:] {
		if bucket := sorted[offsets[i]:end]; len(bucket) > 1 {
			slices.SortFunc(bucket, compareKeys)
		}
	}
	return slices.CompactFunc(sorted, func(a, b Record) bool { return compareKeys(a, b) == 0 })
}

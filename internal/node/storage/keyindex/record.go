package keyindex

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math/bits"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// RecordSize is the size of a stored Record.
const RecordSize = disk.HashedKeySize + 1 + disk.MaxHashedValueSize

// A Record holds a hashed key, and the result of packValue. Its words are big-endian, so they compare as the key does.
// Its stored form has the key, the length of the value, and the value padded with zeros.
type Record struct{ high, middle, low uint64 }

// NewRecord returns an error unless disk.IsValidRecord holds.
func NewRecord(key, value []byte) (Record, error) {
	if !disk.IsValidRecord(key, value) {
		return Record{}, fmt.Errorf("hashed key has %d bytes and a value of %d, expected %d and at most %d",
			len(key), len(value), disk.HashedKeySize, disk.MaxHashedValueSize)
	}
	record, stored := DecodeKey(key), uint64(len(value))<<48
	for i, digit := range value {
		stored |= uint64(digit) << (40 - 8*i)
	}
	record.low |= packValue(stored)
	return record, nil
}

// DecodeKey returns a record for comparisons of keys. key must have disk.HashedKeySize bytes.
func DecodeKey(key []byte) Record {
	return Record{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:]), uint64(key[16]) << 56}
}

// Append appends the stored form of r to data.
func (r Record) Append(data []byte) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(data, r.high), r.middle), r.low&^valueMask|unpackValue(r.low&valueMask))
}

// decodeRecords appends the records that data holds to records.
func decodeRecords(records []Record, data []byte) []Record {
	for ; len(data) >= RecordSize; data = data[RecordSize:] {
		low := binary.BigEndian.Uint64(data[16:])
		records = append(records, Record{binary.BigEndian.Uint64(data), binary.BigEndian.Uint64(data[8:]), low&^valueMask | packValue(low)})
	}
	return records
}

// splitFields returns the key and the value as slices of buffer.
func (r Record) splitFields(buffer *[RecordSize]byte) (key, value []byte) {
	r.Append(buffer[:0])
	return buffer[:disk.HashedKeySize], buffer[disk.HashedKeySize+1:][:buffer[disk.HashedKeySize]]
}

// FindValue searches unsorted records for key.
func FindValue(records []Record, key []byte) (value []byte, found bool) {
	if len(key) != disk.HashedKeySize {
		return nil, false
	}
	decoded := DecodeKey(key)
	for _, record := range records {
		if compareKeys(record, decoded) == 0 {
			_, value = record.splitFields(new([RecordSize]byte))
			return value, true
		}
	}
	return nil, false
}

// GetHash returns the first 64 bits of the key after its prefix.
func (r Record) GetHash() uint64 { return r.high<<8 | r.middle>>56 }

// getPosition maps the hashed keys, in order, evenly onto all 64-bit integers.
func (r Record) getPosition() uint64 {
	position, _ := bits.Div64(r.high>>56-disk.FirstHashedPrefix, r.GetHash(), disk.LastHashedPrefix-disk.FirstHashedPrefix+1)
	return position
}

func compareKeys(a, b Record) int {
	if a.high != b.high {
		return cmp.Compare(a.high, b.high)
	}
	return cmp.Or(cmp.Compare(a.middle, b.middle), cmp.Compare(a.low>>56, b.low>>56))
}

// A recordSource returns the next records of a sorted sequence of distinct keys, or none at its end. They are valid until
// its next call.
type recordSource func() ([]Record, error)

func newSliceSource(sorted []Record) recordSource {
	return func() (records []Record, _ error) {
		records, sorted = sorted, nil
		return records, nil
	}
}

// mergeSources visits each distinct key of sources, which all ascend or all descend, in that order
// until visit returns false. Each call gets one or more.
func mergeSources(sources []recordSource, descending bool, visit func([]Record) bool) error {
	type cursor struct {
		source  recordSource
		records []Record
	}
	// cursors is sorted by the cursors' first records.
	var cursors []*cursor
	// placeFirst restores that order after the first cursor has advanced, or drops it at its end.
	placeFirst := func() (err error) {
		first := cursors[0]
		if len(first.records) == 0 {
			if first.records, err = first.source(); len(first.records) == 0 {
				cursors = cursors[1:]
				return err
			}
		}
		for i := 1; i < len(cursors) && compareKeys(cursors[i].records[0], first.records[0]) < 0 != descending; i++ {
			cursors[i-1], cursors[i] = cursors[i], first
		}
		return nil
	}
	for _, source := range sources {
		cursors = slices.Insert(cursors, 0, &cursor{source: source})
		if err := placeFirst(); err != nil {
			return err
		}
	}
	for previous := (Record{}); len(cursors) > 0; {
		records, start, end := cursors[0].records, 0, 1
		if len(cursors) == 1 {
			end = len(records)
		} else if !descending {
			for limit := cursors[1].records[0].high; end < len(records) && records[end].high < limit; {
				end++
			}
		}
		if compareKeys(records[0], previous) == 0 {
			start = 1
		}
		if start < end && !visit(records[start:end]) {
			return nil
		}
		previous, cursors[0].records = records[end-1], records[end:]
		if err := placeFirst(); err != nil {
			return err
		}
	}
	return nil
}

package keyindex

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
)

func makeBound(prefix, firstByte byte) []byte {
	return append([]byte{prefix, firstByte}, make([]byte, disk.HashedKeySize-2)...)
}

// readParts returns the parts of each range between two consecutive bounds.
func (f *indexFixture) readParts(maxSize int, bounds ...[]byte) (parts [][]byte) {
	view := f.AcquireView()
	defer view.Release()
	reader := view.NewPartReader()
	for i, upper := range bounds[1:] {
		for lower := bounds[i]; lower != nil; {
			part, next, err := reader.ReadPart(lower, upper, maxSize)
			if mustSucceed(f.t, err); len(part) > maxSize {
				f.t.Fatalf("a part has %d bytes, expected at most %d", len(part), maxSize)
			}
			if lower = next; len(part) > 0 {
				parts = append(parts, part)
			}
		}
	}
	return parts
}

func TestPartsDependOnlyOnTheKeysAndRestoreThem(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 3))
		grown, installed, copied := newIndexFixture(t, 1<<20), newIndexFixture(t, 1<<20), newIndexFixture(t, 1<<20)
		bounds := [][]byte{makeBound('r', 0), makeBound('r', byte(1+random.IntN(255))), makeBound('s', 0), makeBound('t', 0)}
		installed.records = []Record{DecodeKey(bounds[1]), DecodeKey(bounds[2])}
		for range random.IntN(4 << seed) {
			record := generateRecord(random, random.Uint64()>>(22+random.IntN(42)))
			record.high = record.high&^[]uint64{0, 0, valueMask >> 4}[seed%3] + random.Uint64N(2)<<56
			installed.records = append(installed.records, record)
		}
		for records := range slices.Chunk(installed.records, 1+random.IntN(300)) {
			if grown.AddRecords(records); random.IntN(2) == 0 {
				grown.completeMerges()
			}
		}
		installed.installRecords()
		maxSize := disk.MinIndexPartSize + random.IntN(5*pageSize)
		parts, builder := grown.readParts(maxSize, bounds...), copied.NewBuilder()
		for _, part := range parts {
			mustSucceed(t, builder.AddPart(part))
		}
		_, err := builder.Finish()
		mustSucceed(t, err)
		for _, other := range []*indexFixture{installed, copied} {
			if !slices.EqualFunc(other.readParts(maxSize, bounds...), parts, bytes.Equal) || other.recordCount.Load() != int64(len(installed.records)) {
				t.Fatalf("seed %d: two indexes of %d keys have different parts, or %d keys", seed, len(installed.records), other.recordCount.Load())
			}
		}
		copied.completeMerges()
		for i := 0; i < len(installed.records); i += 1 + len(installed.records)/300 {
			copied.checkLookup(installed.records[i], true)
		}
	}
}

func FuzzAddPart(f *testing.F) {
	fixture := newIndexFixture(f, 0)
	fixture.installRandomRecords(300)
	f.Add(fixture.readParts(2*pageSize, makeBound('r', 0), makeBound('t', 0))[0])
	f.Fuzz(func(t *testing.T, part []byte) {
		copied := newIndexFixture(t, 1<<20)
		if builder := copied.NewBuilder(); builder.AddPart(part) == nil {
			_, err := builder.Finish()
			mustSucceed(t, err)
			mustSucceed(t, mergeRecords(nil, copied.view.Load().runs, nil, false, func(Record) bool { return true }))
			key, _ := fixture.records[0].splitFields(new([RecordSize]byte))
			_, _, err = copied.Get(key)
			mustSucceed(t, err)
		}
	})
}

// Replicas must sign the same parts, and read the pages of earlier releases.
func TestPartsArePinned(t *testing.T) {
	f := newIndexFixture(t, 0)
	for i := range 3000 {
		key := makeBound('r'+byte(i%2), 0)
		binary.BigEndian.PutUint64(key[1:], f.random.Uint64()>>(i%2*f.random.IntN(40)))
		binary.BigEndian.PutUint64(key[9:], f.random.Uint64())
		value := binary.AppendUvarint(nil, f.random.Uint64N(1<<20))
		if i%1000 == 0 {
			value = key[9:][:i/500]
		}
		record, err := NewRecord(key, value)
		mustSucceed(t, err)
		f.records = append(f.records, record)
	}
	f.installRecords()
	const expected = "82d658ef46b7e365"
	if digest := fmt.Sprintf("%.8x", sha256.Sum256(slices.Concat(f.readParts(3*pageSize, makeBound('r', 0), makeBound('t', 0))...))); digest != expected {
		t.Errorf("the parts have the digest %s, expected %s: a change needs a new peer protocol", digest, expected)
	}
}

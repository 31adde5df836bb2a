package statedb

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
)

func TestPagesReadLikeSingleKeys(t *testing.T) {
	state, random := mustCreate(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1))
	formatKey := func(sequence int, number uint64) []byte {
		return binary.BigEndian.AppendUint64([]byte{disk.SequencePrefix, 0, 0, 0, byte(sequence)}, number)
	}
	var keys [][]byte
	var lastNumbers [3]uint64
	expected := map[string]string{}
	for range 60 {
		batch := state.NewBatch()
		for sequence, count := random.IntN(len(lastNumbers)), random.IntN(40); count > 0; count-- {
			lastNumbers[sequence] += 1 + uint64(random.IntN(50)/49) // a rare gap
			key := formatKey(sequence, lastNumbers[sequence])
			value := bytes.Repeat(key, random.IntN(20)+random.IntN(200)/199*6000) // a rare value beyond a page's size
			batch.SetShared(key, value)
			keys, expected[string(key)] = append(keys, key), string(value)
		}
		mustSucceed(t, batch.Commit())
	}
	if !maps.Equal(disktest.ReadState(t, state), expected) {
		t.Error("Scan returned other keys or values than were set")
	}
	storedCount := 0
	mustSucceed(t, state.scanStored(state.database, nil, nil, false, func(_, _ []byte) bool {
		storedCount++
		return true
	}))
	if storedCount > len(keys)*2/3 {
		t.Errorf("the database has %d keys for %d values, expected at most two thirds", storedCount, len(keys))
	}
	generateKey := func() []byte { return formatKey(random.IntN(len(lastNumbers)), random.Uint64N(500)) }
	generateBound := func() []byte {
		return append(generateKey(), 0, 0)[:[]int{5, 13, 13, 14, 14, 15}[random.IntN(6)]]
	}
	for range 1000 {
		key := generateKey()
		expectedValue, expectedFound := expected[string(key)]
		if value, found, err := state.Get(key); err != nil || found != expectedFound || string(value) != expectedValue {
			t.Fatalf("Get(%x) = %d bytes, %t, %v, expected %d bytes, %t", key, len(value), found, err, len(expectedValue), expectedFound)
		}
		checkScan(t, state, keys, generateBound(), generateBound(), random)
	}
	mustSucceed(t, state.Close())
}

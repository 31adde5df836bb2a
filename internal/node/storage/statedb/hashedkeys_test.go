package statedb

import (
	"bytes"
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
)

func commitHashedKeys(t *testing.T, state disk.State, start, end uint64, formatKey func(uint64) []byte) {
	t.Helper()
	batch := state.NewBatch()
	for index := start; index < end; index++ {
		batch.Set(formatKey(index), formatHashedValue(index))
	}
	mustSucceed(t, batch.Commit())
}

func waitForMerger(t *testing.T, state *State) {
	t.Helper()
	mustSucceed(t, state.awaitCommit())
	waitUntil(t, "the merger", state.index.IsMerged)
}

func checkHashedKey(t *testing.T, reader disk.Reader, key []byte, index uint64, expected bool) {
	t.Helper()
	if value, found, err := reader.Get(key); found != expected || err != nil || found && !bytes.Equal(value, formatHashedValue(index)) {
		t.Errorf("Get of key %d = %x, %t, %v, expected found = %t", index, value, found, err, expected)
	}
}

// TestMergesNeverHideCommittedKey reads while commits, merges and the removal of their inputs overlap.
func TestMergesNeverHideCommittedKey(t *testing.T) {
	const keyCount, batchSize = 20_000, 100
	fileSystem := vfs.NewMem()
	state := mustCreate(t, fileSystem, func(sizes *Sizes) { sizes.KeyBuffer = 4 * batchSize * keyindex.RecordSize })
	var committedCount atomic.Uint64
	var reader sync.WaitGroup
	reader.Go(func() {
		for count := uint64(0); count < keyCount && !t.Failed(); count = committedCount.Load() {
			if index := rand.Uint64N(count + 1); index < count {
				state.Prefetch(formatHashedKey(index))
				checkHashedKey(t, state, formatHashedKey(index), index, true)
				checkHashedKey(t, state, formatHashedKey(count-1), count-1, true)
				checkHashedKey(t, state, formatHashedKey(keyCount+index), keyCount+index, false)
			}
		}
	})
	var snapshot disk.Snapshot
	const snapshotCount = 11 * batchSize
	for count := uint64(0); count < keyCount; count = committedCount.Add(batchSize) {
		if count == snapshotCount {
			waitForMerger(t, state)
			snapshot = state.NewSnapshot()
		}
		if commitHashedKeys(t, state, count, count+batchSize, formatHashedKey); count%(20*batchSize) == 0 {
			mustSucceed(t, state.Flush())
		}
	}
	reader.Wait()

	waitForMerger(t, state)
	falsePositiveCount := 0
	for index := range uint64(keyCount) {
		checkHashedKey(t, snapshot, formatHashedKey(index), index, index < snapshotCount)
		if state.index.MayContain(formatHashedKey(keyCount + index)) {
			falsePositiveCount++
		}
	}
	if count := len(disktest.ReadState(t, snapshot)); count != snapshotCount || falsePositiveCount > keyCount/100 {
		t.Errorf("snapshot has %d keys, expected %d; %d absent keys pass the filters, expected at most 1%%", count, snapshotCount, falsePositiveCount)
	}
	mustSucceed(t, errors.Join(snapshot.Close(), state.Flush()))
	if paths := listMatches(t, fileSystem, testDirectory, runSuffix); len(paths) != len(state.index.ListPaths()) || len(paths) > 10 {
		t.Errorf("%d runs have the files %v", len(state.index.ListPaths()), paths)
	}
	mustSucceed(t, state.Close())
}

// TestUnevenKeysWithoutFilters looks up consecutive keys, whose values do not predict their pages.
func TestUnevenKeysWithoutFilters(t *testing.T) {
	const keyCount = 40 * recordsPerPage
	fileSystem := vfs.NewMem()
	state := mustCreate(t, fileSystem, func(sizes *Sizes) { sizes.Filters = 0 })
	formatKey := func(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte("r12345678"), number) }
	commitHashedKeys(t, state, 0, keyCount, func(index uint64) []byte { return formatKey(2*index + 1) })
	commitHashedKeys(t, state, 0, 1, formatHashedKey)
	waitForMerger(t, state)
	if !state.index.MayContain(formatHashedKey(1)) {
		t.Fatal("a filter excludes an absent key, expected a run without one")
	}
	for number := range uint64(2*keyCount + 1) {
		// These are the keys around the boundaries of the pages.
		if (number+5)%(2*recordsPerPage) < 10 {
			checkHashedKey(t, state, formatKey(number), number/2, number%2 == 1)
		}
	}
	mustSucceed(t, state.Close())
}

func TestScanOrdersHashedKeysAmongOthers(t *testing.T) {
	state, random := mustCreate(t, vfs.NewMem()), rand.New(rand.NewPCG(1, 1))
	keys, batch := [][]byte{[]byte("a"), []byte("q\xff"), []byte("t"), []byte("z")}, state.NewBatch()
	for _, key := range keys {
		batch.Set(key, nil)
	}
	mustSucceed(t, batch.Commit())
	bounds := append(slices.Clone(keys), nil, []byte("r"), []byte("s"), formatHashedKey(1), formatHashedKey(2))
	// The batches overlap, so some keys are set twice.
	for _, batchRange := range [][2]uint64{{0, 3000}, {2990, 3300}, {3300, 3320}, {3318, 3325}} {
		commitHashedKeys(t, state, batchRange[0], batchRange[1], formatHashedKey)
		waitForMerger(t, state)
	}
	for index := range uint64(3325) {
		keys = append(keys, formatHashedKey(index))
	}
	for range 200 {
		checkScan(t, state, keys, bounds[random.IntN(len(bounds))], bounds[random.IntN(len(bounds))], random)
	}
	mustSucceed(t, state.Close())
}

// checkScan scans in a random direction up to a random limit. keys are all keys of reader, which it sorts.
func checkScan(t *testing.T, reader disk.Reader, keys [][]byte, lower, upper []byte, random *rand.Rand) {
	t.Helper()
	slices.SortFunc(keys, bytes.Compare)
	expected := slices.DeleteFunc(slices.Clone(keys), func(key []byte) bool {
		return bytes.Compare(key, lower) < 0 || upper != nil && bytes.Compare(key, upper) >= 0
	})
	descending, limit := random.IntN(2) == 0, 1+random.IntN(2*len(expected)+1)
	if descending {
		slices.Reverse(expected)
	}
	var actual [][]byte
	mustSucceed(t, reader.Scan(lower, upper, descending, func(key, _ []byte) bool {
		actual = append(actual, bytes.Clone(key))
		return len(actual) < limit
	}))
	if expected = expected[:min(limit, len(expected))]; !slices.EqualFunc(actual, expected, bytes.Equal) {
		t.Fatalf("Scan(%x, %x, %t) visited %d keys that differ from the expected %d", lower, upper, descending, len(actual), len(expected))
	}
}

func TestBatchRejectsInvalidUseOfHashedKey(t *testing.T) {
	state := mustCreate(t, vfs.NewMem())
	for name, write := range map[string]func(disk.Batch){
		"short key":  func(b disk.Batch) { b.Set([]byte("r"), nil) },
		"long value": func(b disk.Batch) { b.SetShared(formatHashedKey(1), make([]byte, disk.MaxHashedValueSize+1)) },
		"deletion":   func(b disk.Batch) { b.Delete(formatHashedKey(1)) },
	} {
		batch := state.NewBatch()
		batch.Set([]byte("a"), nil)
		if write(batch); batch.Commit() == nil || len(disktest.ReadState(t, state)) > 0 {
			t.Errorf("%s: the batch was committed", name)
		}
	}
	mustSucceed(t, state.Close())
}

// TestDamagedRunIsCorruption checks that no damage makes a stored key look absent.
func TestDamagedRunIsCorruption(t *testing.T) {
	const keyCount = 3*recordsPerPage - 100
	for name, damage := range map[string]func([]byte) []byte{
		"page":       flipMiddleBit,
		"fence":      flipBitAt(3 * runPageSize),
		"filter":     func(data []byte) []byte { clear(data[3*runPageSize+8:]); return data },
		"moved page": func(data []byte) []byte { copy(data, data[runPageSize:2*runPageSize]); return data },
		"truncation": func(data []byte) []byte { return data[:len(data)-1] },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			state := mustCreate(t, fileSystem)
			commitHashedKeys(t, state, 0, keyCount, formatHashedKey)
			commitHashedKeys(t, state, keyCount, keyCount+1, formatHashedKey)
			waitForMerger(t, state)
			path := state.index.ListPaths()[0]
			mustSucceed(t, state.Close())
			editFile(t, fileSystem, path, damage)

			state = mustOpen(t, fileSystem)
			for index := range uint64(keyCount) {
				if _, found, err := state.Get(formatHashedKey(index)); !found && !errors.Is(err, disk.ErrCorrupt) {
					t.Fatalf("key %d is absent, with error %v", index, err)
				}
			}
			waitUntil(t, "disk.ErrCorrupt", func() bool { return errors.Is(state.GetDamage(), disk.ErrCorrupt) })
			mustSucceed(t, state.Close())
		})
	}
}

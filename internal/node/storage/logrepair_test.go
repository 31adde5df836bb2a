package storage

import (
	"errors"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// openDamagedLog opens a store of 61 entries, of which the one at damagedIndex has a flipped bit.
func openDamagedLog(t *testing.T, fileSystem vfs.FS, damagedIndex, appliedIndex uint64) *Store {
	writeEntries(t, fileSystem, 1, 60)
	writeEntries(t, fileSystem, 61, 61)
	options := testOptions
	options.ReadAppliedIndex = func(disk.Reader) (uint64, error) { return appliedIndex, nil }
	store, err := openStore(options, environment{fileSystem, "boot", testSizes})
	mustSucceed(t, err)
	positions, err := store.logs.findPositions(store.shards[0].log.generation, damagedIndex, damagedIndex+1)
	mustSucceed(t, err)
	starts := store.logs.getSegmentStarts()
	start := starts[findSegment(starts, positions[0])]
	editFile(t, fileSystem, store.logs.formatPath(start, segmentSuffix), func(data []byte) []byte {
		data[positions[0]-start+recordHeaderSize] ^= 1
		return data
	})
	return store
}

func TestDamagedAppliedEntriesAreDiscarded(t *testing.T) {
	for _, damagedIndex := range []uint64{1, 30, 59} {
		fileSystem := vfs.NewMem()
		store := openDamagedLog(t, fileSystem, damagedIndex, 60)
		mustSucceed(t, errors.Join(store.DiscardDamagedEntries(0), store.DiscardDamagedEntries(0), store.Close()))
		store, err := openStore(testOptions, environment{fileSystem, "boot", testSizes})
		mustSucceed(t, err)
		log := openReplica(t, store, 0).log
		state, loadErr := log.Load()
		if _, err := log.Entries(state.BaseIndex+1, 62, 1<<30); errors.Join(loadErr, err) != nil || state.BaseIndex != damagedIndex+1 {
			t.Errorf("BaseIndex = %d, error = %v, expected a readable log after %d", state.BaseIndex, errors.Join(loadErr, err), damagedIndex+1)
		}
		mustSucceed(t, store.Close())
	}
}

func TestDamageInTheLastAppliedEntryLeavesTheStateUsable(t *testing.T) {
	store := openDamagedLog(t, vfs.NewMem(), 60, 60)
	err := store.DiscardDamagedEntries(0)
	mustSucceed(t, store.Close())
	knownbug.ExpectFailure(t, err)
}

// openDamagedNewestSegment opens a store of five entries for a recovery, with a flipped bit in the first.
func openDamagedNewestSegment(t *testing.T, fileSystem vfs.FS) (*Store, error) {
	logs := logStore{directory: filepath.Join(testOptions.DataDir, storeDirectoryName, logDirectoryName)}
	editFile(t, fileSystem, logs.formatPath(0, segmentSuffix), func(data []byte) []byte {
		data[decodeRecordSize(data)+recordHeaderSize] ^= 1 // The first record creates the shard.
		return data
	})
	options := testOptions
	options.Mode, options.ReadAppliedIndex = OpenExisting, func(disk.Reader) (uint64, error) { return 5, nil }
	return openStore(options, environment{fileSystem, "boot", testSizes})
}

func TestDamageInTheNewestSegmentOfAClosedStoreIsDiscarded(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeEntries(t, fileSystem, 1, 5)
	store, err := openDamagedNewestSegment(t, fileSystem)
	mustSucceed(t, err)
	mustSucceed(t, store.DiscardDamagedEntries(0))
	if state, err := store.shards[0].log.Load(); err != nil || state.BaseIndex != 2 || state.LastIndex != 5 {
		t.Errorf("log = %+v, error = %v, expected entries 3 to 5", state, err)
	}
	mustSucceed(t, store.Close())
}

func TestDamageInTheNewestSegmentAfterACrashLeavesTheStateUsable(t *testing.T) {
	fileSystem := vfs.NewMem()
	mustSucceed(t, mustOpen(t, fileSystem, "boot").Close())
	// A crash leaves the catalog from the segment's start.
	catalogPath := filepath.Join(testOptions.DataDir, storeDirectoryName, logDirectoryName, catalogFileName)
	earlierCatalog, err := readFile(fileSystem, catalogPath)
	mustSucceed(t, err)
	writeEntries(t, fileSystem, 1, 5)
	editFile(t, fileSystem, catalogPath, func([]byte) []byte { return earlierCatalog })
	_, err = openDamagedNewestSegment(t, fileSystem)
	knownbug.ExpectFailure(t, err)
}

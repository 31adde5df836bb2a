package storage

import (
	"errors"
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

package storage

import (
	"encoding/binary"
	"errors"
	"fmt"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

const upgradedLastIndex = 20

// createVersion1Store returns a store with two shards, whose states and hashed keys are in one database. Each has its own table.
func createVersion1Store(t *testing.T) *vfs.MemFS {
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem, "boot")
	database, err := pebble.Open(filepath.Join(store.directory, sharedStateDirectoryName), &pebble.Options{FS: fileSystem, DisableWAL: true, DisableAutomaticCompactions: true})
	mustSucceed(t, err)
	for shard := range cluster.Shard(2) {
		replica := openReplica(t, store, shard)
		setKey := func(key, value []byte) error {
			return database.Set(append(binary.BigEndian.AppendUint32(nil, uint32(store.shards[shard].log.Generation)), key...), value, pebble.NoSync)
		}
		for index := uint64(1); index <= upgradedLastIndex; index++ {
			mustSucceed(t, errors.Join(replica.appendEntry(index), setKey(formatKey(index), newEntry(index).Data),
				setKey(formatHashedKey(index), formatHashedValue(index)), setKey([]byte(appliedKey), fmt.Append(nil, index))))
		}
		mustSucceed(t, database.Flush())
	}
	mustSucceed(t, errors.Join(database.Close(), store.Close(), fileSystem.RemoveAll(filepath.Join(store.directory, statesDirectoryName))))
	store.logs.Catalog.Version = 1
	mustSucceed(t, errors.Join(store.logs.SaveCatalog(), storefs.SyncDirectory(fileSystem, store.directory)))
	return fileSystem
}

func checkUpgraded(t *testing.T, store *Store, shard cluster.Shard) {
	t.Helper()
	replica := openReplica(t, store, shard)
	if appliedIndex, _ := readAppliedIndex(replica.state); replica.checkConsistent(t).LastIndex != upgradedLastIndex || appliedIndex != upgradedLastIndex {
		t.Fatalf("shard %d has applied index %d, expected %d", shard, appliedIndex, upgradedLastIndex)
	}
}

func TestPowerLossDuringUpgrade(t *testing.T) {
	slowtest.SkipIfShort(t)
	fileSystem, listCrashes := collectCrashes(createVersion1Store(t))
	mustSucceed(t, mustOpen(t, fileSystem, "boot").Close())
	for _, crashed := range listCrashes() {
		store := mustOpen(t, crashed, "next boot")
		checkUpgraded(t, store, 0)
		checkUpgraded(t, store, 1)
		if names := listMatches(t, crashed, store.directory, sharedStateDirectoryName); len(names) != 1 {
			t.Errorf("the store has the directories %v, expected only %s", names, statesDirectoryName)
		}
		mustSucceed(t, store.Close())
	}
}

func TestUpgradeOfADamagedStoreCostsOneState(t *testing.T) {
	fileSystem := createVersion1Store(t)
	editFile(t, fileSystem, listMatches(t, fileSystem, "/node/data/store/state", ".sst")[0], flipBitAt(100))
	store := mustOpen(t, fileSystem, "boot")
	expectDamage(t, store, PartState)
	checkUpgraded(t, store, 1)
	if copies := listMatches(t, fileSystem, testOptions.DataDir, "set-aside-state"); len(copies) != 1 {
		t.Errorf("the copies are %v, expected one", copies)
	}
	mustSucceed(t, store.Close())
}

// Pebble takes a damaged manifest record for the end, and then presents an earlier state without an error.
func TestUpgradeKeepsTheFilesOfAStateThatEndsBeforeItsLog(t *testing.T) {
	fileSystem := createVersion1Store(t)
	logs := wal.NewStore(fileSystem, testLogDirectory, testSizes.log, storefs.NewFailureLatch(func(error) {}))
	mustSucceed(t, logs.Load())
	logs.Catalog.Logs[1].BaseIndex, logs.Catalog.Logs[1].BaseTerm = 5, newEntry(5).Term
	mustSucceed(t, logs.SaveCatalog())
	store := mustOpen(t, fileSystem, "boot")
	expectDamage(t, store, PartState)
	if copies := listMatches(t, fileSystem, testOptions.DataDir, "set-aside-state"); len(copies) != 1 {
		t.Errorf("the copies are %v, expected one", copies)
	}
	mustSucceed(t, store.Close())
}

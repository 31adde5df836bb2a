package storage

import (
	"path/filepath"
	"reflect"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

func TestVotesOutliveAnInstallationAndTheirRecords(t *testing.T) {
	const baseIndex = 10
	fileSystem := vfs.NewCrashableMem()
	store := mustOpen(t, fileSystem, "boot")
	expected := []disk.VoteRecord{{Key: 1, Data: []byte("installed")}}
	crashAndCheck := func(step string) testReplica {
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		mustSucceed(t, store.Close())
		store = mustOpen(t, fileSystem, "boot")
		replica := openReplica(t, store, 0)
		if stored, err := replica.log.Load(); err != nil || !reflect.DeepEqual(stored.Votes, expected) {
			t.Fatalf("after %s and a crash, the votes are %v with error %v, expected %v", step, stored.Votes, err, expected)
		}
		return replica
	}
	installation, err := startInstallation(store, 0, baseIndex)
	mustSucceed(t, err)
	mustSucceed(t, installation.Commit(disk.LogState{BaseIndex: baseIndex, BaseTerm: newEntry(baseIndex).Term, Votes: expected}))
	replica := crashAndCheck("an installation")

	expected = []disk.VoteRecord{{Key: 2, Data: []byte("appended")}}
	results := make(chan error, 1)
	replica.log.Append(disk.LogWrite{Votes: []disk.VoteRecord{{Key: 1}, expected[0]}}, func(err error) { results <- err })
	mustSucceed(t, <-results)
	crashAndCheck("an append")

	mustSucceed(t, store.logs.SaveCatalog())
	crashAndCheck("a save of the catalog")
	mustSucceed(t, store.Close())
}

// An earlier release would take a record with votes for corruption.
func TestOpenStoresTheFormatVersionOfVotes(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	openReplica(t, store, 0).mustExtend(t, 1, 5)
	directory := filepath.Join(store.directory, logDirectoryName)
	mustSucceed(t, store.Close())
	store.logs.Catalog.Version = wal.SeparateStatesVersion
	mustSucceed(t, store.logs.SaveCatalog())

	store = mustOpen(t, fileSystem, "boot")
	if version, err := wal.ReadFormatVersion(fileSystem, directory); err != nil || version != wal.FormatVersion || openReplica(t, store, 0).checkConsistent(t).LastIndex != 5 {
		t.Errorf("the catalog has version %d with error %v, expected %d and the same log", version, err, wal.FormatVersion)
	}
	mustSucceed(t, store.Close())
}

package storage

import (
	"errors"
	"maps"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
)

func TestInstalledEntriesAppearOnlyWithTheState(t *testing.T) {
	const baseIndex, lastIndex = 100, 12_000
	base := disk.LogState{BaseIndex: baseIndex, BaseTerm: newEntry(baseIndex).Term, Metadata: []byte("installed")}
	prepareLog := func(i *Installation) error {
		hasMore, err := i.PrepareLog(base.BaseIndex, base.BaseTerm)
		if !hasMore {
			t.Error("one call has prepared all entries")
		}
		return err
	}
	for name, test := range map[string]struct {
		finish            func(*Installation) error
		expectedLastIndex uint64
	}{
		"committed": {func(i *Installation) error { return i.Commit(base) }, lastIndex},
		"aborted":   {func(i *Installation) error { i.Abort(); return nil }, 5},
		"prepared":  {prepareLog, 5},
		"prepared and in the catalog": {
			func(i *Installation) error { return errors.Join(prepareLog(i), i.store.logs.SaveCatalog()) }, 5,
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			store := mustOpen(t, fileSystem, "boot")
			openReplica(t, store, 0).mustExtend(t, 1, 5)
			store.DeferSyncs()
			installation, err := startInstallation(store, 0, lastIndex)
			mustSucceed(t, err)
			for index := uint64(baseIndex + 1); index <= lastIndex; index++ {
				mustSucceed(t, installation.AppendEntry(newEntry(index)))
			}
			mustSucceed(t, test.finish(installation))

			// The second start replays what the first one has dropped.
			for expected := test.expectedLastIndex; expected < test.expectedLastIndex+2; expected++ {
				fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
				installation.Abort()
				mustSucceed(t, store.Close())
				store = mustOpen(t, fileSystem, "boot")
				replica := openReplica(t, store, 0)
				if state := replica.checkConsistent(t); state.LastIndex != expected || expected >= lastIndex && state.BaseIndex != baseIndex {
					t.Fatalf("log after a crash is %+v, expected it to end at %d", state, expected)
				}
				mustSucceed(t, replica.appendEntry(expected+1))
			}
			mustSucceed(t, errors.Join(installState(store, 0, 10), store.Close()))
		})
	}
}

func TestOpenRemovesAnInterruptedInstallationBeforeItWrites(t *testing.T) {
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	installation, err := store.InstallShard(0)
	mustSucceed(t, err)
	mustSucceed(t, errors.Join(installation.AppendEntry(disk.Entry{Index: 1, Data: make([]byte, 1<<20)}), store.Close()))
	spoolPath := listMatches(t, fileSystem, "/node/data/store/incoming", ".entries")[0]
	fullDisk := errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if _, err := fileSystem.Stat(spoolPath); err == nil && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	mustSucceed(t, mustOpen(t, fullDisk, "boot").Close())
}

// copyIndex passes the hashed keys of source to add, in parts of one page.
func copyIndex(t *testing.T, source disk.State, add func(part []byte) error) {
	snapshot, upper := source.NewSnapshot(), make([]byte, disk.HashedKeySize)
	lower := slices.Clone(upper)
	for lower[0], upper[0] = disk.FirstHashedPrefix, disk.LastHashedPrefix+1; lower != nil; {
		part, next, err := snapshot.ReadIndexPart(lower, upper, 1)
		mustSucceed(t, errors.Join(err, add(part)))
		lower = next
	}
	mustSucceed(t, snapshot.Close())
}

func TestIndexPartsSurviveACrashAfterTheirCommit(t *testing.T) {
	const lastIndex = 600
	sourceStore := mustOpen(t, vfs.NewMem(), "boot")
	mustSucceed(t, installState(sourceStore, 0, lastIndex))
	source := openReplica(t, sourceStore, 0).state
	expected := disktest.ReadState(t, source)
	copyOtherKeys := func(set func(key, value []byte)) {
		mustSucceed(t, source.Scan(nil, nil, false, func(key, value []byte) bool {
			if !disk.IsHashedKey(key) {
				set(key, value)
			}
			return true
		}))
	}
	for name, copyState := range map[string]func(*Store) error{
		"installation": func(store *Store) error {
			installation, err := store.InstallShard(0)
			mustSucceed(t, err)
			copyOtherKeys(func(key, value []byte) { mustSucceed(t, installation.Set(key, value)) })
			copyIndex(t, source, installation.AddIndexPart)
			return installation.Commit(disk.LogState{BaseIndex: lastIndex, BaseTerm: 1})
		},
		"staged state": func(store *Store) error {
			mustSucceed(t, installState(store, 0, lastIndex))
			staged, err := store.StageState(0)
			mustSucceed(t, err)
			batch := staged.NewBatch()
			copyOtherKeys(batch.Set)
			copyIndex(t, source, staged.AddIndexPart)
			return errors.Join(batch.Commit(), staged.FinishIndex(), staged.Commit(lastIndex))
		},
	} {
		fileSystem := vfs.NewCrashableMem()
		store := mustOpen(t, fileSystem, "boot")
		mustSucceed(t, copyState(store))
		restarted := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "boot")
		if actual := disktest.ReadState(t, openReplica(t, restarted, 0).state); !maps.Equal(actual, expected) {
			t.Errorf("%s: the state has %d keys, which differ from the expected %d", name, len(actual), len(expected))
		}
		mustSucceed(t, errors.Join(store.Close(), restarted.Close()))
	}
	mustSucceed(t, sourceStore.Close())
}

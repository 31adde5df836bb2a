package storage

import (
	"errors"
	"path/filepath"
	"runtime"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

func openWithFreeSpace(fileSystem vfs.FS, freeBytes *atomic.Uint64) (*Store, error) {
	options := testOptions
	options.ReadFreeSpace = func() (uint64, uint64, error) { return freeBytes.Load(), 1 << 30, nil }
	return openStore(options, environment{fileSystem, "boot", testSizes})
}

func TestStagedStateNeverFillsTheDisk(t *testing.T) {
	fileSystem := vfs.NewMem()
	var freeBytes atomic.Uint64
	freeBytes.Store(1000)
	writeEntries(t, fileSystem, 1, 60)
	store, err := openWithFreeSpace(fileSystem, &freeBytes)
	mustSucceed(t, err)
	if _, err := store.StageState(0); !errors.Is(err, disk.ErrNoSpace) {
		t.Fatalf("with less free space than the state takes, StageState returned %v, expected disk.ErrNoSpace", err)
	}

	freeBytes.Store(100_000)
	staged, err := stageState(store, 59)
	mustSucceed(t, err)
	freeBytes.Store(1000)
	if err := (testReplica{state: staged}).applyEntry(60); !errors.Is(err, disk.ErrNoSpace) {
		t.Errorf("a commit to the staged state returned %v, expected disk.ErrNoSpace", err)
	}
	staged.Abort()
	openReplica(t, store, 0).mustExtend(t, 61, 61)

	// This is far below the reserve, and suffices only if the aborted state no longer counts.
	freeBytes.Store(60_000)
	mustSucceed(t, replaceState(store, 60))
	openReplica(t, store, 0).checkConsistent(t)
	mustSucceed(t, store.Close())
}

func TestInstallationNeverFillsTheDisk(t *testing.T) {
	for name, addRecord := range map[string]func(*Installation, uint64, []byte) error{
		"keys": func(i *Installation, index uint64, data []byte) error { return i.Set(formatKey(index), data) },
		"entries": func(i *Installation, index uint64, data []byte) error {
			return i.AppendEntry(disk.Entry{Index: index, Term: 1, Data: data})
		},
	} {
		t.Run(name, func(t *testing.T) {
			var freeBytes atomic.Uint64
			store, err := openWithFreeSpace(vfs.NewMem(), &freeBytes)
			mustSucceed(t, err)
			for _, freeSize := range []uint64{2 << 20, 20 << 20} {
				freeBytes.Store(freeSize)
				installation, err := store.InstallShard(0)
				for index := uint64(1); index <= 30 && err == nil; index++ {
					err = addRecord(installation, index, make([]byte, 100<<10))
				}
				if commitErr := installation.Commit(disk.LogState{}); errors.Is(err, disk.ErrNoSpace) != (freeSize == 2<<20) || !errors.Is(commitErr, err) {
					t.Errorf("with %d bytes free, 3 MiB of records returned %v, and Commit %v", freeSize, err, commitErr)
				}
				if size := store.stagedSize.Load(); size != 0 {
					t.Errorf("%d bytes still count as staged", size)
				}
			}
			mustSucceed(t, store.Close())
		})
	}
}

func TestUpgradeWithoutSpaceLeavesNoPartialCopy(t *testing.T) {
	// A database that is opened beside the failing one could create an empty directory after the removal.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, freeSize := range map[string]uint64{"before the first write": 1000, "during a write": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			fileSystem, statesDirectory := createVersion1Store(t), filepath.Dir(testStateDirectory)
			var freeBytes atomic.Uint64
			freeBytes.Store(freeSize)
			_, err := openWithFreeSpace(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if name == "during a write" && operation.Kind == errorfs.OpFileWrite && strings.HasPrefix(operation.Path, statesDirectory) {
					return syscall.ENOSPC
				}
				return nil
			})), &freeBytes)
			if expected := map[string]error{"before the first write": disk.ErrNoSpace, "during a write": syscall.ENOSPC}[name]; !errors.Is(err, expected) {
				t.Fatalf("the upgrade returned %v, expected %v", err, expected)
			}
			if names, err := storefs.ListDirectory(fileSystem, statesDirectory); len(names) > 0 || err != nil {
				t.Errorf("%s holds %v, with error %v, expected nothing", statesDirectory, names, err)
			}
			store := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "boot")
			checkUpgraded(t, store, 0)
			checkUpgraded(t, store, 1)
			mustSucceed(t, store.Close())
		})
	}
}

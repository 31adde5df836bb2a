package storage

import (
	"errors"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

func openWithFreeSpace(fileSystem vfs.FS, freeBytes *uint64) (*Store, error) {
	options := testOptions
	options.ReadFreeSpace = func() (uint64, uint64, error) { return *freeBytes, 1 << 30, nil }
	return openStore(options, environment{fileSystem, "boot", testSizes})
}

func TestStagedStateNeverFillsTheDisk(t *testing.T) {
	fileSystem, freeBytes := vfs.NewMem(), uint64(1000)
	writeEntries(t, fileSystem, 1, 60)
	store, err := openWithFreeSpace(fileSystem, &freeBytes)
	mustSucceed(t, err)
	if _, err := store.StageState(0); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("with less free space than the state takes, StageState returned %v, expected ENOSPC", err)
	}

	freeBytes = 100_000
	staged, err := stageState(store, 59)
	mustSucceed(t, err)
	freeBytes = 1000
	if err := (testReplica{state: staged}).applyEntry(60); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("a commit to the staged state returned %v, expected ENOSPC", err)
	}
	staged.Abort()
	openReplica(t, store, 0).mustExtend(t, 61, 61)

	// This is far below the reserve, and suffices only if the aborted state no longer counts.
	freeBytes = 60_000
	mustSucceed(t, replaceState(store, 60))
	openReplica(t, store, 0).checkConsistent(t)
	mustSucceed(t, store.Close())
}

func TestUpgradeWithoutSpaceLeavesNoPartialCopy(t *testing.T) {
	// A database that is opened beside the failing one could create an empty directory after the removal.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	for name, freeBytes := range map[string]uint64{"before the first write": 1000, "during a write": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			fileSystem, statesDirectory := createVersion1Store(t), filepath.Dir(testStateDirectory)
			_, err := openWithFreeSpace(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if name == "during a write" && operation.Kind == errorfs.OpFileWrite && strings.HasPrefix(operation.Path, statesDirectory) {
					return syscall.ENOSPC
				}
				return nil
			})), &freeBytes)
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("the upgrade returned %v, expected ENOSPC", err)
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

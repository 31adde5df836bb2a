package storage

import (
	"bytes"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

const (
	testLogDirectory   = "/node/data/store/log"
	testStateDirectory = "/node/data/store/states/shard-00000-1"
)

// writeEntries opens the store, extends shard 0 and closes the store.
func writeEntries(t *testing.T, fileSystem vfs.FS, firstIndex, lastIndex uint64) {
	store := mustOpen(t, fileSystem, "boot")
	openReplica(t, store, 0).mustExtend(t, firstIndex, lastIndex)
	mustSucceed(t, store.Close())
}

func TestTrustAcrossRestarts(t *testing.T) {
	fileSystem := vfs.NewMem()
	removeAnchor := func(*Store) error { return fileSystem.Remove(testOptions.AnchorFile) }
	for i, step := range []struct {
		bootID   string
		expected disk.Trust
		then     func(*Store) error
	}{
		{"first", disk.TrustNone, nil},
		{"first", disk.TrustProven, nil},
		{"second", disk.TrustUnproven, nil},
		{"second", disk.TrustUnproven, (*Store).ConfirmTrust},
		{"second", disk.TrustProven, removeAnchor},
		{"second", disk.TrustRestored, nil},
		{"third", disk.TrustRestored, (*Store).ConfirmTrust},
		{"third", disk.TrustProven, nil},
		{"fourth", disk.TrustUnproven, nil},
	} {
		store, err := openStore(testOptions, environment{fileSystem, step.bootID, testSizes})
		mustSucceed(t, err)
		if store.Trust() != step.expected {
			t.Fatalf("start %d has trust %d, expected %d", i, store.Trust(), step.expected)
		}
		openReplica(t, store, 0).mustExtend(t, uint64(i+1), uint64(i+1))
		if step.then != nil {
			mustSucceed(t, step.then(store))
		}
		mustSucceed(t, store.Close())
	}
}

// Each start ends in a power loss.
func TestDataWithoutAnchorStaysRestoredUntilConfirmed(t *testing.T) {
	fileSystem := vfs.NewCrashableMem()
	var index uint64
	runStore := func(expected disk.Trust, confirmsTrust bool) {
		t.Helper()
		index++
		store, err := openStore(testOptions, environment{fileSystem, fmt.Sprint("boot ", index), testSizes})
		mustSucceed(t, err)
		if store.Trust() != expected {
			t.Fatalf("start %d has trust %d, expected %d", index, store.Trust(), expected)
		}
		mustSucceed(t, openReplica(t, store, 0).appendEntry(index))
		if confirmsTrust {
			mustSucceed(t, store.ConfirmTrust())
		}
		fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
		mustSucceed(t, store.Close())
	}
	runStore(disk.TrustNone, false)
	runStore(disk.TrustUnproven, false)
	editFile(t, fileSystem, testOptions.AnchorFile, flipMiddleBit)
	runStore(disk.TrustUnproven, false)
	mustSucceed(t, fileSystem.Remove(testOptions.AnchorFile))
	runStore(disk.TrustRestored, false)
	runStore(disk.TrustRestored, true)
	runStore(disk.TrustUnproven, false)
}

func checkQuarantine(t *testing.T, fileSystem vfs.FS) {
	t.Helper()
	store, err := openStore(testOptions, environment{fileSystem, "boot", testSizes})
	mustSucceed(t, err)
	kept := listMatches(t, fileSystem, testOptions.DataDir, "set-aside-store")
	if store.Trust() != disk.TrustNone || len(store.ListShards()) != 0 || len(kept) != 1 {
		t.Fatalf("store has trust %d, shards %v and copies %v, expected an empty store and one copy", store.Trust(), store.ListShards(), kept)
	}
	openReplica(t, store, 0).mustExtend(t, 1, 3)
	mustSucceed(t, store.Close())
}

// backUp copies directory and returns a function that restores the copy.
func backUp(t *testing.T, fileSystem vfs.FS, directory string) (restore func()) {
	_, err := vfs.Clone(fileSystem, fileSystem, directory, "/backup")
	mustSucceed(t, err)
	return func() {
		mustSucceed(t, fileSystem.RemoveAll(directory))
		_, err := vfs.Clone(fileSystem, fileSystem, "/backup", directory)
		mustSucceed(t, err)
	}
}

func findLast(t *testing.T, fileSystem vfs.FS, directory, substring string) string {
	return slices.Max(listMatches(t, fileSystem, directory, substring))
}

func TestBadDataIsQuarantinedAtOpen(t *testing.T) {
	for name, damage := range map[string]func(*testing.T, vfs.FS){
		"restored backup": func(t *testing.T, fileSystem vfs.FS) {
			restore := backUp(t, fileSystem, testOptions.DataDir)
			writeEntries(t, fileSystem, 6, 6)
			restore()
		},
		"backup restored after a wipe": func(t *testing.T, fileSystem vfs.FS) {
			restore := backUp(t, fileSystem, testOptions.DataDir)
			mustSucceed(t, fileSystem.RemoveAll(testOptions.DataDir))
			writeEntries(t, fileSystem, 1, 1)
			restore()
		},
		"truncated segment, without an anchor or a mirror": func(t *testing.T, fileSystem vfs.FS) {
			removeMirrors(t, fileSystem)
			mustSucceed(t, fileSystem.Remove(testOptions.AnchorFile))
			editFile(t, fileSystem, findLast(t, fileSystem, testLogDirectory, segmentSuffix), func(data []byte) []byte {
				return data[:len(bytes.TrimRight(data, "\x00"))-1]
			})
		},
		"log that ends before the state, without an anchor": func(t *testing.T, fileSystem vfs.FS) {
			restore := backUp(t, fileSystem, testLogDirectory)
			writeEntries(t, fileSystem, 6, 6)
			restore()
			mustSucceed(t, fileSystem.Remove(testOptions.AnchorFile))
		},
		"missing segment": func(t *testing.T, fileSystem vfs.FS) {
			removeMirrors(t, fileSystem)
			mustSucceed(t, fileSystem.Remove(findLast(t, fileSystem, testLogDirectory, segmentSuffix)))
		},
		"two damaged catalogs": func(t *testing.T, fileSystem vfs.FS) {
			editFile(t, fileSystem, testCatalogPath, flipMiddleBit)
			editFile(t, fileSystem, testCatalogPath+".copy", flipMiddleBit)
		},
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewMem()
			writeEntries(t, fileSystem, 1, 5)
			damage(t, fileSystem)
			checkQuarantine(t, fileSystem)
		})
	}
}

func TestStoreWithoutCatalogIsEmptyOnlyWithoutSegments(t *testing.T) {
	options := testOptions
	options.Mode = OpenExisting
	for removedPath, expected := range map[string]error{testLogDirectory: ErrNoStore, testCatalogPath: disk.ErrCorrupt} {
		fileSystem := vfs.NewMem()
		writeEntries(t, fileSystem, 1, 5)
		mustSucceed(t, errors.Join(fileSystem.RemoveAll(removedPath+".copy"), fileSystem.RemoveAll(removedPath), fileSystem.Remove(options.AnchorFile)))
		if _, err := openStore(options, environment{fileSystem, "boot", testSizes}); !errors.Is(err, expected) || strings.Contains(err.Error(), "anchor") {
			t.Errorf("without %s: error = %v, expected %v without advice about the anchor", removedPath, err, expected)
		}
	}
}

func TestOpenAdvisesRemovingTheAnchorOnlyForAMismatch(t *testing.T) {
	options := testOptions
	options.Mode = OpenExisting
	for _, isRestored := range []bool{false, true} {
		fileSystem := vfs.NewMem()
		writeEntries(t, fileSystem, 1, 5)
		restore := backUp(t, fileSystem, options.DataDir)
		if writeEntries(t, fileSystem, 6, 6); isRestored {
			restore()
		} else {
			mustSucceed(t, errors.Join(fileSystem.Remove(testCatalogPath), fileSystem.Remove(testCatalogPath+".copy")))
		}
		_, err := openStore(options, environment{fileSystem, "boot", testSizes})
		if !errors.Is(err, disk.ErrCorrupt) || strings.Contains(err.Error(), "remove anchor file") != isRestored {
			t.Errorf("isRestored = %t: error = %v", isRestored, err)
		}
	}
}

func TestOpenRefusesBadOptions(t *testing.T) {
	directory := t.TempDir()
	options := Options{DataDir: filepath.Join(directory, "data"), AnchorFile: filepath.Join(directory, "anchor")}
	store, err := Open(options)
	mustSucceed(t, err)
	openReplica(t, store, 0).mustExtend(t, 1, 3)
	for expected, refused := range map[string]Options{
		"another process":  options,
		"must be outside":  {DataDir: directory, AnchorFile: options.AnchorFile},
		"must both be set": {DataDir: options.DataDir},
		"bytes, expected":  {DataDir: filepath.Join(directory, "other"), AnchorFile: filepath.Join(options.DataDir, "store/log/catalog")},
	} {
		if _, err := Open(refused); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error is %v, expected one that contains %q", err, expected)
		}
	}
	mustSucceed(t, store.Close())

	store, err = Open(options)
	mustSucceed(t, err)
	replica := openReplica(t, store, 0)
	if state := replica.checkConsistent(t); state.LastIndex != 3 {
		t.Errorf("last index is %d, expected 3", state.LastIndex)
	}
	mustSucceed(t, store.Close())
	checkClosed(t, replica)
}

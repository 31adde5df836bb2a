package storage

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func removeMirrors(t *testing.T, fileSystem vfs.FS) {
	for _, path := range listMatches(t, fileSystem, testLogDirectory, mirrorSuffix) {
		mustSucceed(t, fileSystem.Remove(path))
	}
}

// losePower closes the store, and takes back what no sync has covered: the outlines, and the saves of the catalog and the anchor.
func (f *repairFixture) losePower() {
	anchor := wal.Anchor{StoreID: f.store.logs.CloneCatalog().StoreID}
	mustSucceed(f, f.store.Close())
	f.removeOutlines()
	editFile(f.T, f.fileSystem, testCatalogPath, func([]byte) []byte { return f.initialCatalog })
	editFile(f.T, f.fileSystem, testOptions.AnchorFile, func([]byte) []byte { return anchor.Encode(nil) })
}

func TestDamagedTailAfterAPowerLossCostsNothing(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newRepairFixture(t), rand.New(rand.NewPCG(seed, 0))
			positions := f.writeLogs(20)
			mustSucceed(t, f.store.logs.Commit(wal.Record{
				Kind: wal.RecordAppend, Generation: f.store.shards[0].log.Generation,
				Write: disk.LogWrite{HardState: disk.HardState{Term: 7, Vote: 3, Commit: 25}},
			}))
			start := positions[[]uint64{1, 25}[random.IntN(2)]]
			expected, position := f.loadLogs(), start+random.Uint64N(f.store.logs.CloneCatalog().EndPosition-start)
			f.losePower()
			editFile(t, f.fileSystem, listMatches(t, f.fileSystem, testLogDirectory, []string{segmentSuffix, mirrorSuffix}[seed%4/3])[0], []func([]byte) []byte{
				flipBitAt(position),
				func(data []byte) []byte { return data[:position] },
				func(data []byte) []byte { clear(data[position:]); return data },
			}[seed%3])
			for range 2 {
				f.store = mustOpen(t, f.fileSystem, "next boot")
				if actual := f.loadLogs(); !reflect.DeepEqual(actual, expected) {
					t.Fatalf("the logs are %+v, expected %+v", actual, expected)
				}
				f.readLog(0)
				f.readLog(1)
				mustSucceed(t, f.store.Close())
			}
		})
	}
}

// The record is torn in the segment, and complete or torn in the mirror.
func TestInterruptedWriteOfBothCopiesIsNoDamage(t *testing.T) {
	for _, suffixes := range [][]string{{segmentSuffix}, {segmentSuffix, mirrorSuffix}} {
		f := newRepairFixture(t)
		f.appendEntry(0, newEntry(1), 0)
		position := f.appendEntry(0, newEntry(2), 0)
		f.losePower()
		for _, suffix := range suffixes {
			editFile(t, f.fileSystem, listMatches(t, f.fileSystem, testLogDirectory, suffix)[0], flipBitAt(position+recordHeaderSize))
		}
		f.store = mustOpen(t, f.fileSystem, "next boot")
		if state, expected := f.readLog(0), uint64(3-len(suffixes)); state.LastIndex != expected {
			t.Errorf("with %v torn, the log is %+v, expected last index %d", suffixes, state, expected)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestUnreadableTailAfterAPowerLossKeepsTheStore(t *testing.T) {
	f := newRepairFixture(t)
	f.appendEntry(0, newEntry(1), 1)
	expected := f.loadLogs()
	f.losePower()
	var isReplaced atomic.Bool
	f.store = mustOpen(t, errorfs.Wrap(f.fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if filepath.Ext(operation.Path) != segmentSuffix || operation.Offset >= 4096 {
			return nil
		}
		// A drive replaces a bad sector when it is written.
		if operation.Kind == errorfs.OpFileWriteAt {
			isReplaced.Store(true)
		} else if operation.Kind == errorfs.OpFileReadAt && !isReplaced.Load() {
			return syscall.EIO
		}
		return nil
	})), "next boot")
	if actual := f.loadLogs(); !reflect.DeepEqual(actual, expected) {
		t.Errorf("the logs are %+v, expected %+v", actual, expected)
	}
	f.readLog(0)
	mustSucceed(t, f.store.Close())
}

package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"reflect"
	"slices"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func (f *repairFixture) loadLogs() (states []disk.LogState) {
	for _, shard := range f.store.ListShards() {
		state, err := f.store.shards[shard].log.Load()
		mustSucceed(f, err)
		states = append(states, state)
	}
	return states
}

// Shard 0 has the last records, among them a vote and metadata. The saved catalog covers none of them in odd seeds.
func TestDamagedTailCostsOnlyItsShard(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(60) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f, random := newRepairFixture(t), rand.New(rand.NewPCG(seed, 0))
			start := f.writeLogs(20)[25]
			mustSucceed(t, f.store.logs.Commit(wal.Record{
				Kind: wal.RecordAppend, Generation: f.store.shards[0].log.Generation,
				Write: disk.LogWrite{HardState: disk.HardState{Term: 7, Vote: 3, Commit: 25}, Metadata: make([]byte, 200)},
			}))
			expected, position := f.loadLogs(), start+random.Uint64N(f.store.logs.CloneCatalog().EndPosition-start)
			f.stopAndDamage(seed%2 == 1, []func([]byte) []byte{
				flipBitAt(position),
				func(data []byte) []byte { return data[:position] },
				func(data []byte) []byte { clear(data[position:]); return data },
			}[seed%3])
			for range 2 {
				mustSucceed(t, f.openStore(OpenOrReplace))
				if actual := f.loadLogs(); !reflect.DeepEqual(actual, expected) || f.store.Trust() != disk.TrustProven {
					t.Fatalf("the logs are %+v with trust %v, expected %+v", actual, f.store.Trust(), expected)
				}
				f.readLog(1)
				mustSucceed(t, f.store.Close())
			}
		})
	}
}

func TestDamagedRecordBeforeACrashIsRepairedAsItsShardsDamage(t *testing.T) {
	f := newRepairFixture(t)
	f.stopAndDamage(true, flipBitAt(f.writeLogs(20)[12]))
	mustSucceed(t, f.openStore(OpenOrReplace))
	for shard, baseIndex := range []uint64{13, 0} {
		mustOpenShard(t, f.store, cluster.Shard(shard))
		mustSucceed(t, f.store.RepairShard(cluster.Shard(shard)))
		if state := f.readLog(cluster.Shard(shard)); state.BaseIndex != baseIndex || state.LastIndex != 25 {
			t.Errorf("the log of shard %d is %+v, expected base index %d and last index 25", shard, state, baseIndex)
		}
	}
	mustSucceed(t, f.store.Close())
}

// A power loss can take the last outlines and the last updates of the anchor, so nothing shows where the log ended.
func TestDamagedEndOfUnknownLengthQuarantinesTheStore(t *testing.T) {
	for _, hasRebooted := range []bool{false, true} {
		f, bootID := newRepairFixture(t), "next boot"
		position := f.writeLogs(20)[25]
		f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
		if !hasRebooted {
			bootID = "boot"
			f.removeOutlines()
		}
		store := mustOpen(t, f.fileSystem, bootID)
		if copies := listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-store"); len(copies) != 1 || store.Trust() != disk.TrustNone {
			t.Errorf("hasRebooted = %t: the copies are %v and the trust is %v, expected one copy and an empty store", hasRebooted, copies, store.Trust())
		}
		mustSucceed(t, store.Close())
	}
}

func TestOnlyUnsavedSegmentsKeepTheirOutlines(t *testing.T) {
	fileSystem := vfs.NewMem()
	writeEntries(t, fileSystem, 1, 60)
	if paths := listMatches(t, fileSystem, testLogDirectory, outlineSuffix); len(paths) != 1 {
		t.Errorf("the outline files are %v, expected only the newest segment's", paths)
	}
}

func TestRestartKeepsTheDamageOfALog(t *testing.T) {
	f := newRepairFixture(t)
	f.stopAndDamage(false, flipBitAt(f.writeLogs(25)[12]))
	mustSucceed(t, f.openStore(OpenOrReplace))
	if _, err := f.store.shards[0].log.Entries(1, 26, 1<<20); !errors.Is(err, disk.ErrCorrupt) {
		t.Fatalf("error = %v, expected disk.ErrCorrupt", err)
	}
	for _, isDamaged := range []bool{true, false} {
		mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
		if damage := f.store.shards[0].log.GetDamage(); (damage != nil) != isDamaged {
			t.Errorf("damage = %v, expected isDamaged = %t", damage, isDamaged)
		}
		mustSucceed(t, f.store.RepairShard(0))
	}
	mustSucceed(t, f.store.Close())
}

// Entry 11 has no readable term, and the record after the gap has no hard state. Both terms are then zero.
func TestUnknownTermsKeepNoEntryThatALostRecordReplaced(t *testing.T) {
	f := newRepairFixture(t)
	for index := uint64(1); index <= 9; index++ {
		f.appendEntry(0, newEntry(index), index)
	}
	f.appendEntry(0, disk.Entry{Index: 10, Term: 1, Data: []byte("replaced")}, 9)
	outlinedPosition := f.appendEntry(0, disk.Entry{Index: 11, Term: 1, Data: []byte("replaced")}, 9)
	restoreOutlines := backUp(t, f.fileSystem, findLast(t, f.fileSystem, testLogDirectory, outlineSuffix))
	lostPosition := f.appendEntry(0, newEntry(10), 9)
	mustSucceed(t, f.store.RepairShard(0))
	f.appendEntry(0, newEntry(11), 11)
	f.stopAndDamage(true, func(data []byte) []byte { return flipBitAt(lostPosition)(flipBitAt(outlinedPosition)(data)) })
	restoreOutlines()
	mustSucceed(t, f.openStore(OpenAndRepair))
	f.readLog(0)
	mustSucceed(t, f.store.Close())
}

// wrapUnreadableStart fails each read of a segment's first block.
func wrapUnreadableStart(fileSystem vfs.FS) vfs.FS {
	return errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == segmentSuffix && operation.Offset < 4096 {
			return syscall.EIO
		}
		return nil
	}))
}

func TestUnreadableSectorOfTheTailCostsOnlyItsShard(t *testing.T) {
	f := newRepairFixture(t)
	f.appendEntry(0, disk.Entry{Index: 1, Term: 1, Data: slices.Repeat([]byte{1}, 8192)}, 1)
	f.appendEntry(1, newEntry(1), 1)
	expected := f.loadLogs()
	f.stopAndDamage(true, slices.Clone)
	f.fileSystem = wrapUnreadableStart(f.fileSystem)
	mustSucceed(t, f.openStore(OpenOrReplace))
	if actual := f.loadLogs(); !reflect.DeepEqual(actual, expected) || f.store.shards[0].log.GetDamage() == nil {
		t.Errorf("the logs are %+v, expected %+v with damage in the first", actual, expected)
	}
	f.readLog(1)
	mustSucceed(t, f.store.Close())
}

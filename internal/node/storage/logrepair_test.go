package storage

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
)

// A repairFixture is a store whose records are all in one segment.
type repairFixture struct {
	*testing.T
	fileSystem vfs.FS
	store      *Store
	// initialCatalog is the catalog file that a crash leaves.
	initialCatalog []byte
}

var testCatalogPath = filepath.Join(testLogDirectory, catalogFileName)

func newRepairFixture(t *testing.T) *repairFixture {
	f := &repairFixture{T: t, fileSystem: vfs.NewMem()}
	mustSucceed(t, f.openStore(OpenOrReplace))
	var err error
	f.initialCatalog, err = readFile(f.fileSystem, testCatalogPath)
	mustSucceed(t, err)
	mustOpenShard(t, f.store, 0)
	mustOpenShard(t, f.store, 1)
	return f
}

func (f *repairFixture) openStore(mode OpenMode) (err error) {
	options, sizes := testOptions, testSizes
	options.Mode, sizes.segment = mode, 1<<20
	f.store, err = openStore(options, environment{f.fileSystem, "boot", sizes})
	return err
}

// appendEntry returns the position of the entry's record.
func (f *repairFixture) appendEntry(shard cluster.Shard, entry disk.Entry, commitIndex uint64) uint64 {
	position := f.store.logs.cloneCatalog().EndPosition
	mustSucceed(f, f.store.committer.commit(record{
		kind: recordAppend, generation: f.store.shards[shard].log.generation,
		write: disk.LogWrite{Entries: []disk.Entry{entry}, HardState: disk.HardState{Term: entry.Term, Commit: commitIndex}},
	}))
	return position
}

// writeLogs gives both shards 25 committed entries, and returns the positions of shard 0's by index.
func (f *repairFixture) writeLogs(appliedIndex uint64) map[uint64]uint64 {
	positions := map[uint64]uint64{}
	for index := uint64(1); index <= 25; index++ {
		f.appendEntry(1, newEntry(index), index)
		if positions[index] = f.appendEntry(0, newEntry(index), index); index <= appliedIndex {
			mustSucceed(f, errors.Join(openReplica(f, f.store, 0).applyEntry(index), openReplica(f, f.store, 1).applyEntry(index)))
		}
	}
	return positions
}

// damageAndRepair stops the store, edits its segment and repairs it twice.
func (f *repairFixture) damageAndRepair(hasCrashed bool, damage func([]byte) []byte) {
	mustSucceed(f, f.store.Close())
	editFile(f.T, f.fileSystem, f.store.logs.formatPath(0, segmentSuffix), damage)
	if hasCrashed {
		editFile(f.T, f.fileSystem, testCatalogPath, func([]byte) []byte { return f.initialCatalog })
	}
	mustSucceed(f, f.openStore(OpenAndRepair))
	mustSucceed(f, errors.Join(f.store.Close(), f.openStore(OpenAndRepair)))
}

func flipBitAt(position uint64) func([]byte) []byte {
	return func(data []byte) []byte {
		data[position] ^= 1
		return data
	}
}

// readLog requires that the shard's log continues its state with the original entries.
func (f *repairFixture) readLog(shard cluster.Shard) disk.LogState {
	f.Helper()
	replica := openReplica(f, f.store, shard)
	state, loadErr := replica.log.Load()
	appliedIndex, err := readAppliedIndex(replica.state)
	mustSucceed(f, errors.Join(loadErr, err))
	if appliedIndex < state.BaseIndex || max(appliedIndex, state.HardState.Commit) > state.LastIndex || state.BaseTerm > newEntry(state.BaseIndex).Term {
		f.Fatalf("shard %d has applied index %d and log %+v", shard, appliedIndex, state)
	}
	for index := state.BaseIndex + 1; index <= state.LastIndex; index++ {
		if entries, err := replica.log.Entries(index, index+1, 0); err != nil || !disktest.AreEntriesEqual(entries, []disk.Entry{newEntry(index)}) {
			f.Fatalf("entry %d of shard %d = %v, error = %v", index, shard, entries, err)
		}
	}
	return state
}

func TestRepairKeepsTheIntactPartOfALog(t *testing.T) {
	for _, test := range []struct {
		damagedIndex, appliedIndex     uint64
		baseIndex, baseTerm, lastIndex uint64
		isIncomplete                   bool
	}{
		{1, 20, 2, 1, 25, false},
		{19, 20, 20, 3, 25, false},
		{15, 15, 15, 2, 25, false},
		{25, 25, 25, 3, 25, false},
		{20, 20, 20, 2, 25, true},
		{21, 20, 0, 0, 20, true},
		{25, 5, 0, 0, 24, true},
	} {
		for _, hasCrashed := range []bool{false, true} {
			t.Run(fmt.Sprint(test, hasCrashed), func(t *testing.T) {
				f := newRepairFixture(t)
				f.damageAndRepair(hasCrashed, flipBitAt(f.writeLogs(test.appliedIndex)[test.damagedIndex]+recordHeaderSize))
				isIncomplete := test.isIncomplete || hasCrashed
				if state := f.readLog(0); state.BaseIndex != test.baseIndex || state.BaseTerm != test.baseTerm ||
					state.LastIndex != test.lastIndex || state.IsIncomplete != isIncomplete {
					t.Errorf("the damaged log is %+v", state)
				}
				if state := f.readLog(1); state.BaseIndex != 0 || state.LastIndex != 25 || state.IsIncomplete != hasCrashed {
					t.Errorf("the other log is %+v, expected entries 1 to 25", state)
				}
				if copies := listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside"); len(copies) != 1 {
					t.Errorf("the copies are %v, expected one", copies)
				}
				mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
				if isSetAside := f.store.Trust() == disk.TrustNone; isSetAside != isIncomplete {
					t.Errorf("a starting node has trust %v", f.store.Trust())
				}
				mustSucceed(t, f.store.Close())
			})
		}
	}
}

func TestRepairWithoutAnAnchorKeepsTheRecordsAfterTheDamage(t *testing.T) {
	f := newRepairFixture(t)
	position := f.writeLogs(1)[5]
	mustSucceed(t, f.fileSystem.Remove(testOptions.AnchorFile))
	f.damageAndRepair(true, flipBitAt(position))
	if state := f.readLog(1); state.LastIndex != 25 {
		t.Errorf("the other log is %+v, expected entries 1 to 25", state)
	}
	mustSucceed(t, f.store.Close())
}

func TestRepairIgnoresAnInterruptedWrite(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	f.damageAndRepair(true, flipBitAt(f.store.logs.cloneCatalog().EndPosition))
	if state := f.readLog(0); state.LastIndex != 25 || state.IsIncomplete {
		t.Errorf("the log is %+v, expected a complete one", state)
	}
	mustSucceed(t, f.store.Close())
}

func TestRepairKeepsNoEntryThatALostRecordReplaced(t *testing.T) {
	for _, hasLaterRecord := range []bool{false, true} {
		f := newRepairFixture(t)
		for index := uint64(1); index <= 9; index++ {
			f.appendEntry(0, newEntry(index), index)
			mustSucceed(t, openReplica(t, f.store, 0).applyEntry(index))
		}
		f.appendEntry(0, disk.Entry{Index: 10, Term: 1, Data: []byte("replaced")}, 9)
		position := f.appendEntry(0, newEntry(10), 9)
		if hasLaterRecord {
			f.appendEntry(0, newEntry(11), 11)
		} else {
			mustSucceed(t, openReplica(t, f.store, 0).applyEntry(10))
		}
		f.damageAndRepair(true, flipBitAt(position))
		f.readLog(0)
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairedLogsContinueAfterRandomDamage(t *testing.T) {
	for seed := range uint64(60) {
		f, random := newRepairFixture(t), rand.New(rand.NewPCG(seed, 0))
		firstPosition := f.writeLogs(random.Uint64N(26))[1]
		start := firstPosition + random.Uint64N(f.store.logs.cloneCatalog().EndPosition-firstPosition)
		// Zeros or a missing end cannot be told from a restored backup, so the operator removes the anchor.
		if seed%3 != 0 {
			mustSucceed(t, f.fileSystem.Remove(testOptions.AnchorFile))
		}
		f.damageAndRepair(seed%2 == 0, func(data []byte) []byte {
			damaged := data[start:min(start+1+random.Uint64N(4096), uint64(len(data)))]
			for i := range damaged {
				damaged[i] = []byte{byte(1 + random.IntN(255)), 0, 0}[seed%3]
			}
			return data[:[]int{len(data), len(data), int(start)}[seed%3]]
		})
		for shard := range cluster.Shard(2) {
			state := f.readLog(shard)
			if state.LastIndex < 25 && !state.IsIncomplete && f.store.Trust() != disk.TrustRestored {
				t.Errorf("seed %d: the log %+v of shard %d can still vote", seed, state, shard)
			}
			f.appendEntry(shard, newEntry(state.LastIndex+1), state.LastIndex+1)
		}
		mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
		if f.readLog(0).LastIndex == 0 || f.readLog(1).LastIndex == 0 {
			t.Errorf("seed %d: a starting node has set the recovered data aside", seed)
		}
		mustSucceed(t, f.store.Close())
	}
}

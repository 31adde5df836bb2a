package storage

import (
	"bytes"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// A repairFixture is a store whose records are all in one segment.
type repairFixture struct {
	*testing.T
	fileSystem vfs.FS
	store      *Store
	logger     *slog.Logger
	// initialCatalog is the catalog file that a crash leaves.
	initialCatalog []byte
}

func newRepairFixture(t *testing.T) *repairFixture {
	f := &repairFixture{T: t, fileSystem: vfs.NewCrashableMem()}
	mustSucceed(t, f.openStore(OpenOrReplace))
	var err error
	f.initialCatalog, err = storefs.ReadFile(f.fileSystem, testCatalogPath)
	mustSucceed(t, err)
	mustOpenShard(t, f.store, 0)
	mustOpenShard(t, f.store, 1)
	return f
}

func (f *repairFixture) openStore(mode OpenMode) (err error) {
	options, sizes := testOptions, testSizes
	options.Mode, options.IsStateOfLog, options.Logger, sizes.log.Segment = mode, isStateOfLog, f.logger, 1<<20
	options.ArchiveDirectories, options.SalvageDirectory, options.ReplayArchives = []string{repairArchiveDirectory}, repairArchiveDirectory, replayArchives
	f.store, err = openStore(options, environment{f.fileSystem, "boot", sizes})
	return err
}

const repairArchiveDirectory = "/node/data/archive"

func replayArchives(_ cluster.Shard, state disk.State, entries iter.Seq2[disk.Entry, error], stored disk.LogState) error {
	for entry, err := range entries {
		if err == nil {
			err = testReplica{state: state}.applyEntry(entry.Index)
		}
		if err != nil || entry.Index == stored.BaseIndex && entry.Term == stored.BaseTerm {
			return err
		}
	}
	return disk.ErrOutOfRange
}

func isStateOfLog(state disk.Reader, log disk.Log) (bool, error) {
	index, stateErr := readAppliedIndex(state)
	entries, err := log.Entries(index, index+1, 0)
	return disktest.AreEntriesEqual(entries, []disk.Entry{newEntry(index)}), errors.Join(stateErr, err)
}

// appendEntry returns the position of the entry's record.
func (f *repairFixture) appendEntry(shard cluster.Shard, entry disk.Entry, commitIndex uint64) uint64 {
	position := f.store.logs.CloneCatalog().EndPosition
	mustSucceed(f, f.store.logs.Commit(wal.Record{
		Kind: wal.RecordAppend, Generation: f.store.shards[shard].log.Generation,
		Write: disk.LogWrite{Entries: []disk.Entry{entry}, HardState: disk.HardState{Term: entry.Term, Commit: commitIndex}},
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

// stopAndDamage stops the store and edits its segment, which has no mirror, like those of earlier releases.
func (f *repairFixture) stopAndDamage(hasCrashed bool, damage func([]byte) []byte) {
	mustSucceed(f, f.store.Close())
	removeMirrors(f.T, f.fileSystem)
	editFile(f.T, f.fileSystem, listMatches(f.T, f.fileSystem, testLogDirectory, segmentSuffix)[0], damage)
	if hasCrashed {
		editFile(f.T, f.fileSystem, testCatalogPath, func([]byte) []byte { return f.initialCatalog })
	}
}

// removeOutlines does what a power loss may do.
func (f *repairFixture) removeOutlines() {
	for _, path := range listMatches(f.T, f.fileSystem, testLogDirectory, outlineSuffix) {
		mustSucceed(f, f.fileSystem.Remove(path))
	}
}

// damageAndRepair calls stopAndDamage, and repairs the store twice without its outlines.
func (f *repairFixture) damageAndRepair(hasCrashed bool, damage func([]byte) []byte) {
	f.stopAndDamage(hasCrashed, damage)
	f.removeOutlines()
	mustSucceed(f, f.openStore(OpenAndRepair))
	mustSucceed(f, errors.Join(f.store.Close(), f.openStore(OpenAndRepair)))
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
				mustSucceed(t, f.store.Close())
				if err := f.openStore(OpenOrReplace); errors.Is(err, ErrIncompleteLogs) != isIncomplete {
					t.Fatalf("a start returned %v, expected ErrIncompleteLogs exactly if a log is incomplete", err)
				} else if !isIncomplete {
					mustSucceed(t, errors.Join(err, f.store.Close()))
				}
			})
		}
	}
}

// Another node has damage in a later entry of the same log, so its inspection archives the missing one.
func TestRepairKeepsTheCommittedEntriesAfterADamagedOne(t *testing.T) {
	other := newRepairFixture(t)
	other.damageAndRepair(false, flipBitAt(other.writeLogs(20)[24]))
	mustSucceed(t, other.store.Close())
	for _, test := range []struct {
		hasLostRecords, hasContinued bool
		lastIndex                    uint64
	}{{false, false, 25}, {true, false, 25}, {false, true, 22}} {
		f := newRepairFixture(t)
		f.damageAndRepair(test.hasLostRecords, flipBitAt(f.writeLogs(20)[22]))
		if state := f.readLog(0); state.LastIndex != 21 || !state.IsIncomplete {
			t.Errorf("%+v: without entry 22 the log is %+v, expected an incomplete one with last index 21", test, state)
		}
		if test.hasContinued {
			f.appendEntry(0, newEntry(22), 22)
		}
		_, err := vfs.Clone(other.fileSystem, f.fileSystem, repairArchiveDirectory, repairArchiveDirectory)
		mustSucceed(t, errors.Join(err, f.store.Close(), f.openStore(OpenAndRepair)))
		mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenExisting)))
		if state := openReplica(t, f.store, 0).checkConsistent(t); state.LastIndex != test.lastIndex || state.HardState.Commit != test.lastIndex || state.IsIncomplete != test.hasLostRecords {
			t.Errorf("%+v: with the other node's archive the log is %+v", test, state)
		}
		mustSucceed(t, f.store.Close())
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
	f.damageAndRepair(true, flipBitAt(f.store.logs.CloneCatalog().EndPosition))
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
		start := firstPosition + random.Uint64N(f.store.logs.CloneCatalog().EndPosition-firstPosition)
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
			t.Errorf("seed %d: a starting node has quarantined the recovered data", seed)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestZeroedEndRevivesNoReplacedEntry(t *testing.T) {
	for _, mode := range []OpenMode{OpenAndRepair, OpenOrReplace} {
		for _, isZeroed := range []bool{false, true} {
			f := newRepairFixture(t)
			f.writeLogs(25)
			f.appendEntry(0, disk.Entry{Index: 26, Term: 3, Data: []byte("replaced")}, 25)
			position := f.appendEntry(0, newEntry(26), 25)
			mustSucceed(t, errors.Join(openReplica(t, f.store, 0).applyEntry(26), f.store.Close(), f.fileSystem.Remove(testOptions.AnchorFile)))
			removeMirrors(t, f.fileSystem)
			editFile(t, f.fileSystem, testCatalogPath, func([]byte) []byte { return f.initialCatalog })
			editFile(t, f.fileSystem, listMatches(f.T, f.fileSystem, testLogDirectory, segmentSuffix)[0], func(data []byte) []byte {
				if isZeroed {
					clear(data[position:])
				}
				return data
			})
			f.removeOutlines()
			mustSucceed(t, f.openStore(mode))
			if state := f.readLog(0); (state.LastIndex-state.BaseIndex == 26) == isZeroed || mode == OpenAndRepair && state.LastIndex != 26 {
				t.Errorf("mode = %d, isZeroed = %t: the log is %+v", mode, isZeroed, state)
			}
			mustSucceed(t, f.store.Close())
		}
	}
}

// The log spans several segments.
func TestDamagedAppliedEntriesAreDiscarded(t *testing.T) {
	for _, damagedIndex := range []uint64{1, 30, 59} {
		f := &repairFixture{T: t, fileSystem: vfs.NewMem()}
		writeEntries(t, f.fileSystem, 1, 60)
		store := mustOpen(t, f.fileSystem, "boot")
		mustSucceed(t, errors.Join(openReplica(t, store, 0).appendEntry(61), store.Close()))
		segments := listMatches(t, f.fileSystem, testLogDirectory, segmentSuffix)
		damageEntry(t, f.fileSystem, damagedIndex)
		for range 2 {
			mustSucceed(t, f.openStore(OpenAndRepair))
			if state := f.readLog(0); state.BaseIndex != damagedIndex+1 || state.LastIndex != 61 || state.IsIncomplete || len(segments) < 4 {
				t.Errorf("the log in %d segments is %+v, expected entries %d to 61", len(segments), state, damagedIndex+2)
			}
			mustSucceed(t, f.store.Close())
		}
	}
}

// The crash follows the first acknowledgement at once, and each save of the catalog is slow.
func TestShardSurvivesDamageInTheRecordOfItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		fileSystem := vfs.NewMem()
		f := &repairFixture{T: t, fileSystem: errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			for i := 0; i < 10_000 && operation.Kind == errorfs.OpRename && strings.HasPrefix(operation.Path, testCatalogPath); i++ {
				runtime.Gosched()
			}
			return nil
		}))}
		mustSucceed(t, f.openStore(OpenOrReplace))
		synctest.Wait()
		mustSucceed(t, openReplica(t, f.store, 2).appendEntry(1))
		var err error
		f.initialCatalog, err = storefs.ReadFile(fileSystem, testCatalogPath)
		mustSucceed(t, err)
		f.damageAndRepair(true, flipBitAt(recordHeaderSize))
		if state := f.readLog(2); state.LastIndex != 1 {
			t.Errorf("the log is %+v, expected last index 1", state)
		}
		mustSucceed(t, f.store.Close())
	})
}

// A node that ran its complete logs would outdate the copy that holds the incomplete one.
func TestNodeDoesNotStartWithAnIncompleteLog(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	if err := errors.Join(f.store.Close(), f.openStore(OpenOrReplace)); !errors.Is(err, ErrIncompleteLogs) {
		t.Fatalf("error = %v, expected ErrIncompleteLogs", err)
	}
	mustSucceed(t, f.openStore(OpenExisting))
	if state := f.readLog(0); state.LastIndex != 21 || !state.IsIncomplete {
		t.Errorf("after the refused start the log is %+v, expected an incomplete one with last index 21", state)
	}
	mustSucceed(t, errors.Join(f.store.QuarantineShard(0), f.store.Close(), f.openStore(OpenOrReplace)))
	if state := f.readLog(1); state.LastIndex != 25 {
		t.Errorf("the complete log is %+v, expected last index 25", state)
	}
	mustSucceed(t, f.store.Close())

	kept := listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-shard-0")[0]
	mustSucceed(t, errors.Join(f.fileSystem.RemoveAll(f.store.directory), f.fileSystem.Rename(kept, f.store.directory), f.fileSystem.Remove(testOptions.AnchorFile)))
	mustSucceed(t, f.openStore(OpenAndRepair))
	if shards := f.store.ListShards(); len(shards) != 1 || f.readLog(0).LastIndex != 21 {
		t.Errorf("the copy has shards %v, expected only shard 0, with last index 21", shards)
	}
	mustSucceed(t, f.store.Close())
}

func TestLaterAppendsLeaveTheDamagedCopyUnchanged(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	path := listMatches(t, f.fileSystem, filepath.Join(listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-damaged")[0], logDirectoryName), indexSuffix)[0]
	expected, err := storefs.ReadFile(f.fileSystem, path)
	f.appendEntry(0, newEntry(22), 22)
	mustSucceed(t, errors.Join(err, f.store.Close()))
	if actual, err := storefs.ReadFile(f.fileSystem, path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s has changed, error = %v", path, err)
	}
}

// Without an anchor, the repair first compares the state with the entries after the stored commit index.
func TestRepairDiscardsADamagedAppliedEntryAfterTheCommitIndex(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	position := f.appendEntry(0, newEntry(26), 25)
	mustSucceed(t, errors.Join(openReplica(t, f.store, 0).applyEntry(26), f.fileSystem.Remove(testOptions.AnchorFile)))
	f.damageAndRepair(false, flipBitAt(position+recordHeaderSize))
	if state := f.readLog(0); state.BaseIndex != 26 || state.LastIndex != 26 {
		t.Errorf("the log is %+v, expected base and last index 26", state)
	}
	mustSucceed(t, f.store.Close())
}

func TestRepairWarnsOfAStateWithoutALog(t *testing.T) {
	f, output := newRepairFixture(t), new(strings.Builder)
	f.writeLogs(25)
	f.logger = slog.New(slog.NewTextHandler(output, nil))
	f.damageAndRepair(true, flipBitAt(recordHeaderSize))
	mustSucceed(t, f.store.Close())
	if !strings.Contains(output.String(), "states without a log") {
		t.Errorf("the output is %q, expected a warning about the discarded state", output)
	}
}

// An earlier release's store has no cluster ID, and a log without its start shows none unless it has a business.
func TestRepairIsRepeatableWithoutAnAnchorOrAKnownOrigin(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[1]+recordHeaderSize))
	mustSucceed(t, errors.Join(f.store.Close(), f.fileSystem.Remove(testOptions.AnchorFile)))
	options := testOptions
	options.Mode, options.ClusterID = OpenAndRepair, cluster.ID{1}
	options.FindOrigin = func(cluster.Shard, disk.Log, disk.Reader) (disk.Origin, error) { return disk.OriginUnknown, nil }
	store, err := openStore(options, environment{f.fileSystem, "boot", testSizes})
	mustSucceed(t, err)
	mustSucceed(t, store.Close())
}

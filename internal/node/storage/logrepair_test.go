package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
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
	options.Mode, options.IsStateOfLog, options.Logger, sizes.segment = mode, isStateOfLog, f.logger, 1<<20
	f.store, err = openStore(options, environment{f.fileSystem, "boot", sizes})
	return err
}

func isStateOfLog(state disk.Reader, log disk.Log) (bool, error) {
	index, stateErr := readAppliedIndex(state)
	entries, err := log.Entries(index, index+1, 0)
	return disktest.AreEntriesEqual(entries, []disk.Entry{newEntry(index)}), errors.Join(stateErr, err)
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
				if shards := f.store.ListShards(); slices.Contains(shards, 0) == isIncomplete || slices.Contains(shards, 1) == hasCrashed {
					t.Errorf("a starting node has shards %v, expected exactly those with complete logs", shards)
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

func TestZeroedEndRevivesNoReplacedEntry(t *testing.T) {
	for _, mode := range []OpenMode{OpenAndRepair, OpenOrReplace} {
		for _, isZeroed := range []bool{false, true} {
			f := newRepairFixture(t)
			f.writeLogs(25)
			f.appendEntry(0, disk.Entry{Index: 26, Term: 3, Data: []byte("replaced")}, 25)
			position := f.appendEntry(0, newEntry(26), 25)
			mustSucceed(t, errors.Join(openReplica(t, f.store, 0).applyEntry(26), f.store.Close(), f.fileSystem.Remove(testOptions.AnchorFile)))
			editFile(t, f.fileSystem, testCatalogPath, func([]byte) []byte { return f.initialCatalog })
			editFile(t, f.fileSystem, f.store.logs.formatPath(0, segmentSuffix), func(data []byte) []byte {
				if isZeroed {
					clear(data[position:])
				}
				return data
			})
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
		positions, err := store.logs.findPositions(store.shards[0].log.generation, damagedIndex, damagedIndex+1)
		mustSucceed(t, errors.Join(err, openReplica(t, store, 0).appendEntry(61), store.Close()))
		starts := store.logs.getSegmentStarts()
		start := starts[findSegment(starts, positions[0])]
		editFile(t, f.fileSystem, store.logs.formatPath(start, segmentSuffix), flipBitAt(positions[0]-start+recordHeaderSize))
		for range 2 {
			mustSucceed(t, f.openStore(OpenAndRepair))
			if state := f.readLog(0); state.BaseIndex != damagedIndex+1 || state.LastIndex != 61 || state.IsIncomplete || len(starts) < 4 {
				t.Errorf("the log in %d segments is %+v, expected entries %d to 61", len(starts), state, damagedIndex+2)
			}
			mustSucceed(t, f.store.Close())
		}
	}
}

func TestShardSurvivesDamageInTheRecordOfItsCreation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newRepairFixture(t)
		synctest.Wait()
		position := f.store.logs.cloneCatalog().EndPosition
		openReplica(t, f.store, 2).mustExtend(t, 1, 5)
		synctest.Wait()
		var err error
		f.initialCatalog, err = readFile(f.fileSystem, testCatalogPath)
		mustSucceed(t, err)
		f.damageAndRepair(true, flipBitAt(position+recordHeaderSize))
		if state := f.readLog(2); state.LastIndex != 5 {
			t.Errorf("the log is %+v, expected last index 5", state)
		}
		mustSucceed(t, f.store.Close())
	})
}

// An earlier release saved the catalog only at the start of a segment.
func TestShardThatTheCatalogLacksSurvivesDamageInTheRecordOfItsCreation(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	f.damageAndRepair(true, flipBitAt(recordHeaderSize))
	var violation error
	if shards := f.store.ListShards(); !slices.Contains(shards, 0) {
		violation = fmt.Errorf("the store has shards %v, expected shard 0 too", shards)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
}

func TestCopyOfAStartingNodeHasTheIncompleteLog(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
	f.appendEntry(1, newEntry(26), 26)
	copies := listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-store")
	mustSucceed(t, errors.Join(f.store.Close(), f.fileSystem.RemoveAll(f.store.directory), f.fileSystem.Rename(copies[0], f.store.directory)))
	mustSucceed(t, errors.Join(f.fileSystem.Remove(testOptions.AnchorFile), f.openStore(OpenAndRepair)))
	if state := f.readLog(0); state.LastIndex != 21 || !state.IsIncomplete || f.readLog(1).LastIndex != 25 {
		t.Errorf("the copy's logs are %+v and %+v, expected last indexes 21 and 25", state, f.readLog(1))
	}
	mustSucceed(t, f.store.Close())
}

func TestCopyOfAStartingNodeRollsBackNoCompleteLog(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
	f.appendEntry(1, newEntry(26), 26)
	copies := listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-store")
	mustSucceed(t, errors.Join(f.store.Close(), f.fileSystem.Rename(f.store.directory, filepath.Join(testOptions.DataDir, "set-aside-manual"))))
	mustSucceed(t, errors.Join(f.fileSystem.Rename(copies[0], f.store.directory), f.fileSystem.Remove(testOptions.AnchorFile), f.openStore(OpenAndRepair)))
	var violation error
	if lastIndex := f.readLog(1).LastIndex; lastIndex != 26 {
		violation = fmt.Errorf("the complete log ends at index %d, expected 26", lastIndex)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
}

func TestLaterAppendsLeaveTheDamagedCopyUnchanged(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	name := filepath.Base(f.store.logs.formatPath(uint64(f.store.shards[0].log.generation), indexSuffix))
	path := filepath.Join(listMatches(t, f.fileSystem, testOptions.DataDir, "set-aside-damaged")[0], logDirectoryName, name)
	expected, err := readFile(f.fileSystem, path)
	f.appendEntry(0, newEntry(22), 22)
	mustSucceed(t, errors.Join(err, f.store.Close()))
	if actual, err := readFile(f.fileSystem, path); err != nil || !bytes.Equal(actual, expected) {
		t.Errorf("%s has changed, error = %v", path, err)
	}
}

func TestRepairNamesTheCorruptionMarkerToRemove(t *testing.T) {
	f := newRepairFixture(t)
	path := filepath.Join(f.store.directory, corruptionMarkerName)
	mustSucceed(t, errors.Join(f.store.Close(), replaceFile(f.fileSystem, path, func(io.Writer) error { return nil })))
	if err := f.openStore(OpenAndRepair); !strings.Contains(fmt.Sprint(err), "remove "+path) {
		t.Errorf("error = %v, expected the advice to remove %s", err, path)
	}
}

func TestRepairKeepsTheCommittedEntriesAfterADamagedOne(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRepair(false, flipBitAt(f.writeLogs(20)[22]))
	var violation error
	if lastIndex := f.readLog(0).LastIndex; lastIndex != 25 {
		violation = fmt.Errorf("the log ends at index %d, expected 25", lastIndex)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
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

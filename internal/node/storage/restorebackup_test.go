package storage

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

const backupDirectory = "/backup"

// createBackup copies the clone, as `operator backup` does.
func (f *repairFixture) createBackup() {
	mustSucceed(f, errors.Join(f.fileSystem.RemoveAll("/clone"), f.fileSystem.RemoveAll(backupDirectory), f.store.Clone("/clone")))
	_, err := vfs.Clone(f.fileSystem, f.fileSystem, "/clone", backupDirectory)
	mustSucceed(f, err)
}

// removeStore removes only the store directory and the anchor.
func (f *repairFixture) removeStore() {
	mustSucceed(f, errors.Join(f.store.Close(), f.fileSystem.RemoveAll(f.store.directory), f.fileSystem.Remove(testOptions.AnchorFile)))
}

// restoreBackup replaces the store, and opens it.
func (f *repairFixture) restoreBackup(mode OpenMode) {
	f.removeStore()
	mustSucceed(f, f.fileSystem.Rename(filepath.Join(backupDirectory, storeDirectoryName), f.store.directory))
	mustSucceed(f, f.openStore(mode))
}

// rebootAndVouch gives the store another ID.
func (f *repairFixture) rebootAndVouch() {
	mustSucceed(f, f.store.Close())
	f.store = mustOpen(f.T, f.fileSystem, "next boot")
	mustSucceed(f, errors.Join(f.store.ConfirmTrust(), f.store.Close()))
	mustSucceed(f, f.openStore(OpenOrReplace))
}

func TestRepairPrefersAQuarantinedReplicaToAnOlderBackupOfIt(t *testing.T) {
	f := newRepairFixture(t)
	f.appendEntry(0, newEntry(1), 1)
	f.createBackup()
	f.appendEntry(0, newEntry(2), 2)
	mustSucceed(t, f.store.QuarantineDamagedShard(0))
	f.restoreBackup(OpenAndRepair)
	f.requireLog(0, 2, true)
	mustSucceed(t, f.store.Close())
}

// A voter without a state finishes its rebuild, so the lost store had listed the copy as replaced.
func TestRepairPrefersTheEntriesBeforeADiscardedOneToAnOlderBackup(t *testing.T) {
	f := newRepairFixture(t)
	_, err := vfs.Clone(f.fileSystem, f.fileSystem, testOptions.DataDir, backupDirectory) // A snapshot starts no segment.
	mustSucceed(t, err)
	f.damageAndRestart(f.writeLogs(5)[10])
	f.finishRebuild()
	f.restoreBackup(OpenAndRepair)
	f.reopenForRecovery()
	f.requireLog(0, 9, true)
	truncatedCount := 0
	if mustSucceed(t, f.store.VisitTruncatedEntries(0, func(disk.Entry) { truncatedCount++ })); truncatedCount != 15 {
		t.Errorf("%d entries are truncated, expected 15", truncatedCount)
	}
	mustSucceed(t, f.store.Close())
}

// Each shard must end with the longest of the backup's log and the copies that the node has not dropped, and had not replaced
// at the time of the backup. A rebuilt log may be shorter than its copy, as after a recovery.
func TestRepairOfABackupTakesTheLongestLogThatItHasNotReplaced(t *testing.T) {
	for seed := range uint64(60) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newRepairFixture(t)
		var current, backedUp, longestCopy [2]uint64
		backupStep := random.IntN(8)
		for step := range 10 {
			if step == backupStep {
				f.createBackup()
				backedUp = current
			}
			switch shard := cluster.Shard(random.IntN(2)); random.IntN(10) {
			case 0, 1:
				mustSucceed(t, f.store.QuarantineDamagedShard(shard))
				current[shard], longestCopy[shard] = 0, max(longestCopy[shard], current[shard])
			case 2:
				mustSucceed(t, f.store.DeleteShard(shard))
				current[shard], longestCopy[shard] = 0, 0
			case 3:
				if f.finishRebuild(); step < backupStep {
					longestCopy = [2]uint64{}
				}
			case 4:
				f.rebootAndVouch()
			default:
				mustOpenShard(t, f.store, shard)
				for range 1 + random.IntN(5) {
					current[shard]++
					f.appendEntry(shard, newEntry(current[shard]), current[shard])
				}
			}
		}
		if f.restoreBackup(OpenOrReplace); random.IntN(2) == 0 { // The backup gets other records at the copies' positions.
			mustOpenShard(t, f.store, 1)
			for range 20 {
				backedUp[1]++
				f.appendEntry(1, newEntry(backedUp[1]), backedUp[1])
			}
		}
		f.reopenForRecovery()
		var actual [2]uint64
		for _, shard := range f.store.ListShards() {
			actual[shard] = f.readLog(shard).LastIndex
		}
		if expected := [2]uint64{max(backedUp[0], longestCopy[0]), max(backedUp[1], longestCopy[1])}; actual != expected {
			t.Errorf("seed %d: the last indexes are %v, expected %v", seed, actual, expected)
		}
		mustSucceed(t, f.store.Close())
	}
}

// appendInTerms gives shard 0 a committed entry for each of terms after its last one.
func (f *repairFixture) appendInTerms(terms ...uint64) {
	mustOpenShard(f.T, f.store, 0)
	for _, term := range terms {
		entry := newEntry(f.store.findCatalogLog(0).LastIndex + 1)
		if entry.Term = term; term == 1 {
			entry.Data = []byte("an entry that damageEntry does not find")
		}
		f.appendEntry(0, entry, entry.Index)
	}
}

func (f *repairFixture) requireLastIndex(expected uint64) {
	f.Helper()
	if log := f.store.findCatalogLog(0); log == nil || log.LastIndex != expected {
		f.Errorf("the log of shard 0 is %+v, expected last index %d", log, expected)
	}
}

const recoveredTerm = 1<<20 + 1

func TestRepairPrefersAQuarantinedReplicaToABackupOfAnAbandonedLog(t *testing.T) {
	for damagedIndex, expected := range map[uint64]uint64{0: 5, 4: 3} {
		f := newRepairFixture(t)
		f.appendInTerms(1, 1, 1, 1, 1, 1, 1, 1)
		f.createBackup()
		mustSucceed(t, f.store.DeleteShard(0))
		f.appendInTerms(1, recoveredTerm, recoveredTerm, recoveredTerm, recoveredTerm)
		if damagedIndex != 0 {
			mustSucceed(t, f.store.Close())
			damageEntry(t, f.fileSystem, damagedIndex)
			mustSucceed(t, f.openStore(OpenOrReplace))
		}
		mustSucceed(t, f.store.QuarantineDamagedShard(0))
		f.restoreBackup(OpenAndRepair)
		f.requireLastIndex(expected)
		f.reopenForRecovery()
		f.requireLastIndex(expected)
		mustSucceed(t, f.store.Close())
	}
}

// The abandoned replica has heard of the recovery's term.
func TestRepairPrefersARecoveredLogToAQuarantinedAbandonedOne(t *testing.T) {
	for _, isBackup := range []bool{false, true} {
		f := newRepairFixture(t)
		f.appendInTerms(1, 1, 1, 1, 1, 1, 1, 1)
		mustSucceed(t, f.store.logs.Commit(wal.Record{
			Kind: wal.RecordAppend, Generation: f.store.shards[0].log.Generation, Write: disk.LogWrite{HardState: disk.HardState{Term: recoveredTerm, Commit: 8}},
		}))
		mustSucceed(t, f.store.QuarantineDamagedShard(0))
		if f.appendInTerms(1, recoveredTerm, recoveredTerm); isBackup {
			f.createBackup()
			f.restoreBackup(OpenAndRepair)
		}
		f.reopenForRecovery()
		f.requireLastIndex(3)
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairWithoutAStoreRestoresAQuarantinedReplica(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(5)
	mustSucceed(t, errors.Join(f.store.QuarantineDamagedShard(0), f.store.QuarantineShard(1)))
	f.removeStore()
	for range 2 {
		mustSucceed(t, f.openStore(OpenAndRepair))
		f.requireLog(0, 25, true)
		if shards, trust := f.store.ListShards(), f.store.Trust(); len(shards) != 1 || trust != disk.TrustRestored {
			t.Errorf("the store has shards %v and trust %v, expected only shard 0 and TrustRestored", shards, trust)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairWithoutAStoreCreatesNoneForDroppedReplicas(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(5)
	mustSucceed(t, f.store.QuarantineShard(0))
	f.removeStore()
	if err := f.openStore(OpenAndRepair); !errors.Is(err, ErrNoStore) {
		t.Errorf("openStore = %v, expected ErrNoStore", err)
	}
}

// The operator keeps only the quarantined copies. The dropped replica has the backup's term, so only its list rules it out.
func TestRepairRestoresNoDroppedReplicaInAnotherDataDirectory(t *testing.T) {
	f := newRepairFixture(t)
	f.appendInTerms(1, 1)
	f.createBackup()
	f.appendInTerms(1, 1)
	mustSucceed(t, f.store.QuarantineShard(0))
	mustSucceed(t, f.fileSystem.RemoveAll(filepath.Join(testOptions.DataDir, replacedListName)))
	f.restoreBackup(OpenAndRepair)
	f.requireLastIndex(2)
	mustSucceed(t, f.store.Close())
}

// The store that had replaced the copy is quarantined too, and has lost either its catalogs or its log segments.
func TestRepairIgnoresTheListOfAnUnusableStore(t *testing.T) {
	for _, pattern := range []string{"catalog", segmentSuffix} {
		f := newRepairFixture(t)
		f.appendInTerms(1)
		f.createBackup()
		f.appendInTerms(1, 1)
		mustSucceed(t, f.store.QuarantineDamagedShard(0))
		f.appendInTerms(1, 1, 1, 1)
		f.finishRebuild()
		mustSucceed(t, f.store.Close())
		for _, path := range listMatches(t, f.fileSystem, testLogDirectory, pattern) {
			mustSucceed(t, f.fileSystem.Remove(path))
		}
		removeMirrors(t, f.fileSystem)
		mustSucceed(t, f.openStore(OpenOrReplace))
		f.restoreBackup(OpenAndRepair)
		f.requireLastIndex(3)
		mustSucceed(t, f.store.Close())
	}
}

// The quarantined store opens, but its log starts after index 1 and has no state.
func TestRepairIgnoresTheListOfAStoreWithoutAState(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRestart(f.writeLogs(20)[19])
	f.finishRebuild()
	stateDirectory := locateState(f.store.directory, 0, f.store.shards[0].log.Generation).Directory
	mustSucceed(t, f.store.Close())
	mustSucceed(t, f.fileSystem.Remove(findLast(t, f.fileSystem, stateDirectory, "marker.format-version")))
	mustSucceed(t, errors.Join(f.store.quarantineStore(disk.ErrCorrupt), f.openStore(OpenOrReplace)))
	f.obtainEntries(1)
	f.reopenForRecovery()
	f.requireLastIndex(25)
	mustSucceed(t, f.store.Close())
}

package storage

import (
	"errors"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// quarantineWholeStore writes 25 entries of shards 0 and 1, and restarts the node after the last one of shard 0 is lost.
func (f *repairFixture) quarantineWholeStore() {
	position := f.writeLogs(20)[25]
	f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
	f.store = mustOpen(f.T, f.fileSystem, "next boot")
}

// obtainEntries appends the committed entries up to lastIndex to shard 0, which is absent.
func (f *repairFixture) obtainEntries(lastIndex uint64) {
	mustOpenShard(f.T, f.store, 0)
	for index := uint64(1); index <= lastIndex; index++ {
		f.appendEntry(0, newEntry(index), index)
	}
}

func (f *repairFixture) finishRebuild() {
	mustSucceed(f, f.store.FinishRebuild(nil, func() bool { return true }))
}

// convertToEarlierRelease leaves the files that release c04f5ebe has.
func (f *repairFixture) convertToEarlierRelease() {
	for _, directory := range append(listMatches(f.T, f.fileSystem, testOptions.DataDir, quarantinePrefix), f.store.directory) {
		mustSucceed(f, f.fileSystem.RemoveAll(filepath.Join(directory, replacedListName)))
	}
	if isRebuilding, _ := f.store.IsRebuilding(); isRebuilding {
		mustSucceed(f, storefs.WriteFile(f.fileSystem, filepath.Join(f.store.directory, rebuildMarkerName), nil))
	}
}

func (f *repairFixture) requireLog(shard cluster.Shard, lastIndex uint64, isIncomplete bool) {
	f.Helper()
	if !slices.Contains(f.store.ListShards(), shard) {
		f.Fatalf("shard %d is absent, expected last index %d", shard, lastIndex)
	}
	if log := f.readLog(shard); log.LastIndex != lastIndex || log.IsIncomplete != isIncomplete {
		f.Errorf("the log of shard %d is %+v, expected last index %d and IsIncomplete = %t", shard, log, lastIndex, isIncomplete)
	}
}

func TestRepairRestoresTheShardsThatOnlyAQuarantinedStoreHas(t *testing.T) {
	f := newRepairFixture(t)
	f.quarantineWholeStore()
	f.obtainEntries(27)
	f.reopenForRecovery()
	f.requireLog(0, 27, false)
	f.requireLog(1, 25, true)
	appliedIndex, err := readAppliedIndex(f.store.shards[1].state)
	if mustSucceed(t, err); appliedIndex != 20 || f.store.Trust() == disk.TrustRestored {
		t.Errorf("the applied index is %d and the trust is %v, expected 20 and a store with its anchor", appliedIndex, f.store.Trust())
	}
	mustSucceed(t, f.store.Close())
	if err := f.openStore(OpenOrReplace); !errors.Is(err, ErrIncompleteLogs) {
		t.Errorf("a start returns %v, expected %v", err, ErrIncompleteLogs)
	}
}

func TestRepairReadsTheTruncatedEntriesOfAQuarantinedStore(t *testing.T) {
	f := newRepairFixture(t)
	positions := f.writeLogs(5)
	f.stopAndDamage(true, func(data []byte) []byte {
		data[positions[10]+12] ^= 1
		return data
	})
	f.removeOutlines()
	f.store = mustOpen(t, f.fileSystem, "boot")
	f.obtainEntries(1)
	f.reopenForRecovery()
	f.requireLog(0, 9, true)
	if !slices.Contains(f.store.ListShards(), 1) {
		t.Error("shard 1 is absent, although the quarantined store has it")
	}
	var indexes []uint64
	mustSucceed(t, f.store.VisitTruncatedEntries(0, func(entry disk.Entry) { indexes = append(indexes, entry.Index) }))
	if len(indexes) != 15 {
		t.Errorf("the truncated entries are %v, expected 11 to 25", indexes)
	}
	mustSucceed(t, f.store.Close())
}

// The quarantined store was rebuilt, and a drain has then removed its successor's replicas.
func TestRepairOfADrainedNodeRestoresNoReplacedStore(t *testing.T) {
	for _, isEarlierRelease := range []bool{false, true} {
		f := newRepairFixture(t)
		f.quarantineWholeStore()
		f.obtainEntries(1)
		f.finishRebuild()
		if mustSucceed(t, f.store.DeleteShard(0)); isEarlierRelease {
			f.convertToEarlierRelease()
		}
		f.reopenForRecovery()
		if shards := f.store.ListShards(); len(shards) > 0 {
			t.Errorf("isEarlierRelease = %t: the drained store has shards %v, expected none", isEarlierRelease, shards)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairRestoresAReplicaThatAnEarlierReleaseQuarantined(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(20)
	mustSucceed(t, f.store.QuarantineDamagedShard(0))
	f.convertToEarlierRelease()
	f.reopenForRecovery()
	f.requireLog(0, 25, true)
	mustSucceed(t, f.store.Close())
}

// `operator vouch` gives the store another ID.
func TestRepairRestoresAReplicaThatWasQuarantinedBeforeAVouch(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(20)
	mustSucceed(t, errors.Join(f.store.QuarantineDamagedShard(0), f.store.Close()))
	f.store = mustOpen(t, f.fileSystem, "next boot")
	mustSucceed(t, f.store.ConfirmTrust())
	f.reopenForRecovery()
	f.requireLog(0, 25, true)
	f.requireLog(1, 25, false)
	mustSucceed(t, f.store.Close())
}

// The node has moved its log's base past a damaged entry, and has obtained no state for that base.
func TestRepairRestoresTheEntriesBeforeADiscardedOneAfterAVouch(t *testing.T) {
	for _, isRebuilding := range []bool{false, true} {
		f := newRepairFixture(t)
		f.damageAndRestart(f.writeLogs(5)[10])
		if f.finishRebuild(); isRebuilding {
			mustSucceed(t, f.store.markRebuilding())
		}
		mustSucceed(t, f.store.Close())
		f.store = mustOpen(t, f.fileSystem, "next boot")
		mustSucceed(t, f.store.ConfirmTrust())
		f.reopenForRecovery()
		f.requireLog(0, 9, true)
		f.requireLog(1, 25, false)
		truncatedCount := 0
		if mustSucceed(t, f.store.VisitTruncatedEntries(0, func(disk.Entry) { truncatedCount++ })); truncatedCount != 15 {
			t.Errorf("isRebuilding = %t: %d entries are truncated, expected 15", isRebuilding, truncatedCount)
		}
		mustSucceed(t, f.store.Close())
	}
}

// The node has obtained shard 0, and does not wait for shard 1, of which a recovery found no log.
func TestRepairRestoresTheReplicaOfALostShard(t *testing.T) {
	for name, quarantine := range map[string]func(*repairFixture){
		"store": (*repairFixture).quarantineWholeStore,
		"shards": func(f *repairFixture) {
			f.writeLogs(20)
			mustSucceed(f, errors.Join(f.store.QuarantineDamagedShard(0), f.store.QuarantineDamagedShard(1)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newRepairFixture(t)
			quarantine(f)
			f.obtainEntries(1)
			mustSucceed(t, f.store.FinishRebuild([]cluster.Shard{1}, func() bool { return true }))
			f.reopenForRecovery()
			f.requireLog(0, 1, false)
			f.requireLog(1, 25, true)
			mustSucceed(t, f.store.Close())
		})
	}
}

// The operator's other node has obtained the lost shard since.
func TestRepairRestoresNoReplicaOfAShardThatIsNoLongerLost(t *testing.T) {
	f := newRepairFixture(t)
	f.quarantineWholeStore()
	f.obtainEntries(1)
	mustSucceed(t, f.store.FinishRebuild([]cluster.Shard{1}, func() bool { return true }))
	f.finishRebuild()
	f.reopenForRecovery()
	if shards := f.store.ListShards(); !slices.Equal(shards, []cluster.Shard{0}) {
		t.Errorf("the store has shards %v, expected [0]", shards)
	}
	mustSucceed(t, f.store.Close())
}

// Each shard must end with the longest log that the node has had since it last finished a rebuild of it or dropped that shard.
func TestRepairTakesTheLongestUnreplacedLog(t *testing.T) {
	for seed := range uint64(60) {
		random, f := rand.New(rand.NewPCG(seed, 0)), newRepairFixture(t)
		var current, longest [2]uint64
		for range 8 {
			shard := cluster.Shard(random.IntN(2))
			switch random.IntN(7) {
			case 0:
				mustSucceed(t, f.store.QuarantineDamagedShard(shard))
				current[shard] = 0
			case 1:
				if slices.Contains(f.store.ListShards(), shard) { // Otherwise there is no replica to drop.
					current[shard], longest[shard] = 0, 0
				}
				mustSucceed(t, f.store.QuarantineShard(shard))
			case 2:
				mustSucceed(t, f.store.quarantineStore(f.store.Close()))
				mustSucceed(t, f.openStore(OpenOrReplace))
				current = [2]uint64{}
			case 3:
				if random.IntN(2) == 0 || slices.Contains(f.store.ListShards(), shard) {
					f.finishRebuild()
					longest = current
					break
				}
				mustSucceed(t, f.store.FinishRebuild([]cluster.Shard{shard}, func() bool { return true }))
				longest[1-shard] = current[1-shard]
			default:
				mustOpenShard(t, f.store, shard)
				for range 1 + random.IntN(5) {
					current[shard]++
					f.appendEntry(shard, newEntry(current[shard]), current[shard])
				}
				longest[shard] = max(longest[shard], current[shard])
			}
		}
		f.reopenForRecovery()
		var actual [2]uint64
		for _, shard := range f.store.ListShards() {
			actual[shard] = f.readLog(shard).LastIndex
		}
		if actual != longest {
			t.Errorf("seed %d: the last indexes are %v, expected %v", seed, actual, longest)
		}
		mustSucceed(t, f.store.Close())
	}
}

// The repair moves the store, which has the list, aside for the later copy, which has no replica to be listed.
func TestRepairKeepsTheListOfAnEmptyStore(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(20)
	for range 2 {
		mustSucceed(t, f.store.quarantineStore(f.store.Close()))
		mustSucceed(t, f.openStore(OpenOrReplace))
	}
	f.finishRebuild()
	f.reopenForRecovery()
	if shards := f.store.ListShards(); len(shards) > 0 {
		t.Errorf("the store has shards %v, expected none", shards)
	}
	mustSucceed(t, f.store.Close())
}

package storage

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// In tests, the length of the metadata is the index of its membership change.
func decodeMembershipIndex(metadata []byte) uint64 { return uint64(len(metadata)) }

// writeLogsWithChange adds the committed entries 26 to 30 to writeLogs, of which entry 27 is a membership change.
func (f *repairFixture) writeLogsWithChange(membershipIndex uint64) map[uint64]uint64 {
	positions := f.writeLogs(20)
	for index := uint64(26); index <= 30; index++ {
		entry := newEntry(index)
		if index == 27 {
			entry.Type = 2
		}
		positions[index] = f.appendEntry(0, entry, index)
	}
	mustSucceed(f, f.store.logs.Commit(wal.Record{
		Kind: wal.RecordAppend, Generation: f.store.shards[0].log.Generation, Write: disk.LogWrite{Metadata: make([]byte, membershipIndex)},
	}))
	return positions
}

func TestNoVoterSkipsAMembershipChange(t *testing.T) {
	for _, test := range []struct {
		damagedIndex, membershipIndex uint64
		keepsReplica                  bool
	}{{27, 1, false}, {26, 1, false}, {28, 1, false}, {30, 1, false}, {19, 1, true}, {27, 27, true}, {30, 27, true}} {
		for _, hasCrashed := range []bool{false, true} {
			f := newRepairFixture(t)
			f.stopAndDamage(hasCrashed, flipBitAt(f.writeLogsWithChange(test.membershipIndex)[test.damagedIndex]))
			mustSucceed(t, f.openStore(OpenOrReplace))
			expectDamage(t, f.store, PartLog)
			mustSucceed(t, f.store.RepairShard(0))
			if shards := f.store.ListShards(); slices.Contains(shards, 0) != test.keepsReplica {
				t.Errorf("%+v, hasCrashed = %t: the shards are %v", test, hasCrashed, shards)
			}
			mustSucceed(t, f.store.Close())
		}
	}
}

func TestOfflineRepairThatSkipsAMembershipChangeLeavesNoVoter(t *testing.T) {
	other := newRepairFixture(t)
	other.damageAndRepair(false, flipBitAt(other.writeLogsWithChange(27)[30]))
	mustSucceed(t, other.store.Close())
	for membershipIndex, isIncomplete := range map[uint64]bool{1: true, 27: false} {
		f := newRepairFixture(t)
		_, err := vfs.Clone(other.fileSystem, f.fileSystem, repairArchiveDirectory, repairArchiveDirectory)
		mustSucceed(t, err)
		f.damageAndRepair(false, flipBitAt(f.writeLogsWithChange(membershipIndex)[27]))
		if state := f.readLog(0); state.LastIndex != 30 || state.IsIncomplete != isIncomplete {
			t.Errorf("membershipIndex = %d: the log is %+v, expected last index 30 and IsIncomplete = %t", membershipIndex, state, isIncomplete)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestUpgradedLogMayHoldAMembershipChangeAnywhere(t *testing.T) {
	store := mustOpen(t, createVersion1Store(t), "boot")
	for appliedIndex, expected := range map[uint64]bool{9: true, 10: false} {
		if actual := store.maySkipMembershipChange(store.shards[0].log, appliedIndex, 10); actual != expected {
			t.Errorf("appliedIndex = %d: maySkipMembershipChange = %t, expected %t", appliedIndex, actual, expected)
		}
	}
	mustSucceed(t, store.Close())
}

func TestCrashInAnOfflineRepairLeavesNoVoterPastAMembershipChange(t *testing.T) {
	slowtest.SkipIfShort(t)
	other, f := newRepairFixture(t), newRepairFixture(t)
	other.damageAndRepair(false, flipBitAt(other.writeLogsWithChange(27)[30]))
	mustSucceed(t, other.store.Close())
	_, err := vfs.Clone(other.fileSystem, f.fileSystem, repairArchiveDirectory, repairArchiveDirectory)
	mustSucceed(t, err)
	f.stopAndDamage(false, flipBitAt(f.writeLogsWithChange(1)[27]))
	f.removeOutlines()
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	running := f.fileSystem.(*vfs.MemFS)
	f.fileSystem = wrapWrites(running, func(int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, running.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}))
		return nil
	})
	mustSucceed(t, f.openStore(OpenAndRepair))
	mustSucceed(t, f.store.Close())
	for number, crashed := range crashes {
		f.fileSystem = crashed
		mustSucceed(t, f.openStore(OpenAndRepair))
		if state := f.readLog(0); state.LastIndex != 30 || !state.IsIncomplete {
			t.Errorf("after a crash at write %d, the log is %+v, expected last index 30 and IsIncomplete", number, state)
		}
		mustSucceed(t, f.store.Close())
	}
}

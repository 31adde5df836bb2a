package storage

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// reopenForRecovery repairs the store twice.
func (f *repairFixture) reopenForRecovery() {
	for range 2 {
		mustSucceed(f, f.store.Close())
		mustSucceed(f, f.openStore(OpenAndRepair))
	}
}

func TestRepairRestoresTheEntriesBeforeADiscardedOne(t *testing.T) {
	for damagedIndex := uint64(6); damagedIndex <= 25; damagedIndex++ {
		f := newRepairFixture(t)
		f.damageAndRestart(f.writeLogs(5)[damagedIndex])
		// After the last entry's damage, no log needs the first segment.
		f.appendEntry(0, newEntry(26), 25)
		mustSucceed(t, f.store.DeleteShard(1))
		f.reopenForRecovery()
		truncatedCount := uint64(0)
		mustSucceed(t, f.store.VisitTruncatedEntries(0, func(disk.Entry) { truncatedCount++ }))
		if log := f.readLog(0); log.BaseIndex != 0 || log.LastIndex != damagedIndex-1 || !log.IsIncomplete || truncatedCount != 26-damagedIndex {
			t.Errorf("damage at index %d: the log is %+v with %d truncated entries, expected every intact entry", damagedIndex, log, truncatedCount)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairKeepsTheBaseOfAReplicaWithAnIntactState(t *testing.T) {
	f := newRepairFixture(t)
	f.damageAndRestart(f.writeLogs(5)[10])
	mustSucceed(t, replaceState(f.store, 20))
	f.reopenForRecovery()
	if log := f.readLog(0); log.BaseIndex != 11 || log.LastIndex != 25 || log.IsIncomplete {
		t.Errorf("the log is %+v, expected a complete one with entries 12 to 25", log)
	}
	mustSucceed(t, f.store.Close())
}

func TestRepairRestoresAQuarantinedReplica(t *testing.T) {
	for _, test := range []struct {
		// successorLastIndex ends the log that the node has obtained since.
		successorLastIndex, expectedLastIndex uint64
		isIncomplete                          bool
	}{{0, 25, true}, {10, 25, true}, {27, 27, false}} {
		f := newRepairFixture(t)
		f.writeLogs(20)
		mustSucceed(t, errors.Join(f.store.QuarantineDamagedShard(0), f.store.DeleteShard(1)))
		for index := uint64(1); index <= test.successorLastIndex; index++ {
			mustOpenShard(t, f.store, 0)
			f.appendEntry(0, newEntry(index), index)
		}
		f.reopenForRecovery()
		if log := f.readLog(0); log.LastIndex != test.expectedLastIndex || log.IsIncomplete != test.isIncomplete {
			t.Errorf("%+v: the log is %+v", test, log)
		}
		mustSucceed(t, f.store.Close())
	}
}

func TestRepairRestoresADamagedReplicaOnlyOnce(t *testing.T) {
	f := newRepairFixture(t)
	f.writeLogs(25)
	f.damageAndRestart(f.appendEntry(0, newEntry(26), 25))
	f.reopenForRecovery()
	if log := f.readLog(0); log.LastIndex != 25 || !log.IsIncomplete {
		t.Errorf("the log is %+v, expected an incomplete one up to index 25", log)
	}
	mustSucceed(t, f.store.QuarantineShard(0))
	f.reopenForRecovery()
	if shards := f.store.ListShards(); !slices.Equal(shards, []cluster.Shard{1}) {
		t.Errorf("the shards are %v, expected [1]", shards)
	}
	mustSucceed(t, f.store.Close())
}

func TestRepairRestoresAQuarantinedStoreUnlessItIsReplaced(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		f := newRepairFixture(t)
		position := f.writeLogs(20)[25]
		f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
		f.store = mustOpen(t, f.fileSystem, "next boot")
		mustOpenShard(t, f.store, 0)
		expectedLastIndex := uint64(24)
		if isReplaced {
			f.appendEntry(0, newEntry(1), 1)
			f.finishRebuild()
			expectedLastIndex = 1
		}
		f.reopenForRecovery()
		if log := f.readLog(0); log.LastIndex != expectedLastIndex || (f.store.Trust() == disk.TrustRestored) == isReplaced {
			t.Errorf("isReplaced = %t: the log is %+v and the trust is %v, expected last index %d", isReplaced, log, f.store.Trust(), expectedLastIndex)
		}
		mustSucceed(t, f.store.Close())
	}
}

// Each quarantine starts a log segment, and the store deletes those that no log needs.
func TestRepairRestoresReplicasThatWereQuarantinedInAnyOrder(t *testing.T) {
	for _, shards := range [][]cluster.Shard{{0, 1}, {1, 0}} {
		f := newRepairFixture(t)
		for _, shard := range shards {
			for index := uint64(1); index <= 5; index++ {
				f.appendEntry(shard, newEntry(index), index)
			}
			mustSucceed(t, f.store.QuarantineDamagedShard(shard))
		}
		f.reopenForRecovery()
		f.requireLog(0, 5, true)
		f.requireLog(1, 5, true)
		mustSucceed(t, f.store.Close())
	}
}

package storage

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Only the quarantined store has shard 1, and its successor has obtained an entry of shard 0.
func TestRepairRestoresTheShardsThatOnlyAQuarantinedStoreHas(t *testing.T) {
	f := newRepairFixture(t)
	position := f.writeLogs(20)[25]
	f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
	f.store = mustOpen(t, f.fileSystem, "next boot")
	mustOpenShard(t, f.store, 0)
	f.appendEntry(0, newEntry(1), 1)
	f.reopenForRecovery()
	var violation error
	if shards := f.store.ListShards(); !slices.Contains(shards, 1) {
		violation = fmt.Errorf("the repaired store has shards %v, expected shard 1 too", shards)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
}

// The quarantined store was rebuilt, and a drain has then removed its successor's replicas.
func TestRepairOfADrainedNodeRestoresNoReplacedStore(t *testing.T) {
	f := newRepairFixture(t)
	position := f.writeLogs(20)[25]
	f.stopAndDamage(true, func(data []byte) []byte { return data[:position] })
	f.store = mustOpen(t, f.fileSystem, "next boot")
	mustOpenShard(t, f.store, 0)
	f.appendEntry(0, newEntry(1), 1)
	mustSucceed(t, f.store.FinishRebuild(func() bool { return true }))
	mustSucceed(t, f.store.DeleteShard(0))
	f.reopenForRecovery()
	var violation error
	if shards := f.store.ListShards(); len(shards) > 0 {
		violation = fmt.Errorf("the drained store has shards %v, expected none", shards)
	}
	mustSucceed(t, f.store.Close())
	knownbug.ExpectFailure(t, violation)
}

package storage

import (
	"fmt"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

func TestCloneOfABusyStoreOpensAsARestoredBackup(t *testing.T) {
	const lastIndex, archiveInterval, maxCloneCount = 400, 50, 40
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	mustSucceed(t, store.CreateShards(2))
	var w workload
	var writers sync.WaitGroup
	for shard := range cluster.Shard(2) {
		writers.Go(func() {
			log, err := store.GetLog(shard)
			for index := uint64(archiveInterval); index <= lastIndex && err == nil; index += archiveInterval {
				if err = w.extend(store, shard, index); err == nil {
					_, err = store.ArchiveLog(log, index-5, testArchiveDirectory, readAppliedIndex)
				}
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
	var acknowledged [][2]uint64
	for len(acknowledged) == 0 || len(acknowledged) < maxCloneCount && w.getAcknowledged() != [2]uint64{lastIndex, lastIndex} {
		acknowledged = append(acknowledged, w.getAcknowledged())
		mustSucceed(t, store.Clone(fmt.Sprint("/clone-", len(acknowledged)-1)))
	}
	writers.Wait()
	mustSucceed(t, store.Close())

	for i, expected := range acknowledged {
		restored := vfs.NewMem()
		_, err := vfs.Clone(fileSystem, restored, fmt.Sprint("/clone-", i), testOptions.DataDir)
		mustSucceed(t, err)
		store := mustOpen(t, restored, "boot")
		for shard, index := range expected {
			if state := openReplica(t, store, cluster.Shard(shard)).checkConsistent(t); state.LastIndex < index || store.Trust() != disk.TrustRestored {
				t.Errorf("clone %d has trust %v, and shard %d has last index %d, expected at least %d", i, store.Trust(), shard, state.LastIndex, index)
			}
		}
		mustSucceed(t, store.Close())
	}
}

package storage

import (
	"context"
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// Each run reads less than the states, the logs or the archives take. The damage is in the last file of each pass.
func TestInterruptedPassesReachAllFiles(t *testing.T) {
	const maxRunCount, archiveDirectory = 50, "/archive"
	fileSystem := vfs.NewMem()
	store := mustOpen(t, fileSystem, "boot")
	for shard := range cluster.Shard(8) {
		replica := openReplica(t, store, shard)
		replica.mustExtend(t, 1, 100)
		_, err := store.ArchiveLog(replica.log, 40, archiveDirectory, readAppliedIndex)
		mustSucceed(t, err)
	}
	openReplica(t, store, 0).mustExtend(t, 101, 102)
	mustSucceed(t, store.Close())
	damageEntry(t, fileSystem, 101)
	editFile(t, fileSystem, findLast(t, fileSystem, archiveDirectory, ".archive"), flipMiddleBit)
	bytesPerRun := map[string]int{PartLog: 40_000, PartArchive: int(store.measureFiles(archiveDirectory)) / 3}

	for part, verify := range map[string]func(*Store, storefs.Pass) ([]Damage, error){PartLog: (*Store).VerifyShards, PartArchive: (*Store).VerifyArchives} {
		for range 2 { // The second pass must read everything again.
			var found []Damage
			runCount, err := 0, context.Canceled
			for ; errors.Is(err, context.Canceled) && runCount < maxRunCount; runCount++ {
				store, byteCount := mustOpen(t, fileSystem, "boot"), 0
				store.options.ArchiveDirectories = []string{archiveDirectory}
				err = store.LoadProgress(part).ResumePass(func(count int) error {
					if byteCount += count; byteCount > bytesPerRun[part] {
						return context.Canceled
					}
					return nil
				}, func(pass storefs.Pass) (err error) {
					found, err = verify(store, pass)
					return err
				})
				mustSucceed(t, store.Close())
			}
			if err != nil || runCount < 3 || len(found) != 1 || found[0].Part != part {
				t.Fatalf("%d runs found %v with error %v, expected at least 3 runs and one damaged %s", runCount, found, err, part)
			}
		}
	}
}

package storage

import (
	"errors"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

func TestUnreadableArchivesHideNoDamagedOne(t *testing.T) {
	const archiveDirectory, archiveCount = "/archive", 4
	for damagedIndex := range archiveCount {
		memory := vfs.NewMem()
		var isUnreadable sync.Map
		store := mustOpen(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if value, _ := isUnreadable.Load(operation.Path); value == true && operation.Kind == errorfs.OpOpen {
				return syscall.EACCES
			}
			return nil
		})), "boot")
		store.options.ArchiveDirectories = []string{archiveDirectory}
		for shard := range cluster.Shard(archiveCount) {
			replica := openReplica(t, store, shard)
			replica.mustExtend(t, 1, 100)
			_, err := store.ArchiveLog(replica.log, 40, archiveDirectory, readAppliedIndex)
			mustSucceed(t, err)
		}
		paths := storagetest.ListMatches(t, memory, archiveDirectory, ".archive")
		editFile(t, memory, paths[damagedIndex], flipMiddleBit)
		for index, path := range paths {
			isUnreadable.Store(path, index != damagedIndex)
		}
		found, err := store.VerifyArchives(storefs.Pass{Pace: func(int) error { return nil }})
		if len(found) != 1 || !errors.Is(err, storefs.ErrUnchecked) || !errors.Is(err, syscall.EACCES) {
			t.Errorf("VerifyArchives found %v with error %v, expected archive %d and unchecked ones", found, err, damagedIndex)
		}
		mustSucceed(t, store.Close())
	}
}

package storage

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestCreateShardsSavesTheCatalogOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const shardCount = 50
		var saveCount atomic.Int64
		fileSystem := vfs.NewCrashableMem()
		store := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpRename && strings.HasPrefix(operation.Path, testCatalogPath+".copy") {
				saveCount.Add(1)
			}
			return nil
		})), "boot")
		openReplica(t, store, 7).mustExtend(t, 1, 3)
		synctest.Wait()
		saveCount.Store(0)
		if mustSucceed(t, store.CreateShards(shardCount)); saveCount.Load() != 1 {
			t.Errorf("the catalog was saved %d times, expected once", saveCount.Load())
		}
		restarted := mustOpen(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), "next boot")
		expectDamage(t, restarted)
		if shards := restarted.ListShards(); len(shards) != shardCount || openReplica(t, restarted, 7).checkConsistent(t).LastIndex != 3 {
			t.Errorf("the shards are %v, expected %d, with 3 entries in shard 7", shards, shardCount)
		}
		mustSucceed(t, errors.Join(store.Close(), restarted.Close()))
	})
}

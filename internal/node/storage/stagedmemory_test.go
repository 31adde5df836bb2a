package storage

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestStagedStateWaitsForTheMergesOfItsIndex(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const batchCount, keysPerBatch = 200, 8
		canMerge := make(chan struct{})
		store := mustOpen(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".run") {
				<-canMerge
			}
			return nil
		})), "boot")
		mustOpenShard(t, store, 0)
		staged, err := store.StageState(0)
		mustSucceed(t, err)
		var committedCount atomic.Uint64
		results := make(chan error, 1)
		go func() {
			for ; committedCount.Load() < batchCount && err == nil; committedCount.Add(1) {
				batch := staged.NewBatch()
				for i := range uint64(keysPerBatch) {
					serial := 1 + committedCount.Load()*keysPerBatch + i
					batch.Set(formatHashedKey(serial), formatHashedValue(serial))
				}
				err = batch.Commit()
			}
			results <- err
		}()
		time.Sleep(time.Second)
		if count := committedCount.Load(); count > batchCount/4 {
			t.Errorf("%d full buffers are in memory while no merge ends", count)
		}
		close(canMerge)
		mustSucceed(t, <-results)
		staged.Abort()
		mustSucceed(t, store.Close())
	})
}

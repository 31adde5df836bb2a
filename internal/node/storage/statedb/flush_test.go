package statedb

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestBurstIsFlushedWhenItEndsAndASmallWriteLater(t *testing.T) {
	for size, expected := range map[int]time.Duration{16 << 10: 2 * flushCheckInterval, 1: flushInterval} {
		synctest.Test(t, func(t *testing.T) {
			state := mustCreate(t, vfs.NewMem())
			batch := state.NewBatch()
			batch.Set([]byte("key"), make([]byte, size))
			mustSucceed(t, batch.Commit())
			time.Sleep(expected)
			if synctest.Wait(); state.database.Metrics().Flush.Count != 1 {
				t.Errorf("%d bytes were not flushed once within %v", size, expected)
			}
			mustSucceed(t, state.Close())
		})
	}
}

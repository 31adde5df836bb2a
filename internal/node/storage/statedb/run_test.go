package statedb

import (
	"bytes"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestScanOfHashedKeysSeeksToItsLowerBound(t *testing.T) {
	const keyCount, maxReadCount = 512 * recordsPerPage, 12
	var readCount atomic.Int64
	state := mustCreate(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && filepath.Ext(operation.Path) == runSuffix {
			readCount.Add(1)
		}
		return nil
	})))
	keys := make([][]byte, keyCount)
	for i := range keys {
		keys[i] = formatHashedKey(uint64(i))
	}
	slices.SortFunc(keys, bytes.Compare)
	loader := state.NewLoader()
	for _, key := range keys {
		mustSucceed(t, loader.Set(key, nil))
	}
	mustSucceed(t, loader.Finish())

	random := rand.New(rand.NewPCG(1, 1))
	for trial := range 300 {
		// The bounds are keys at the edges of pages, their successors and their prefixes.
		key := keys[(random.IntN(trial+1)*recordsPerPage+keyCount-random.IntN(2))%keyCount]
		for _, lower := range [][]byte{key, append(slices.Clip(key), 0), key[:1+random.IntN(4)]} {
			var actual [][]byte
			readCount.Store(0)
			mustSucceed(t, state.Scan(lower, nil, false, func(key, _ []byte) bool {
				actual = append(actual, bytes.Clone(key))
				return len(actual) < 2
			}))
			start, _ := slices.BinarySearchFunc(keys, lower, bytes.Compare)
			if expected := keys[start:min(start+2, keyCount)]; !slices.EqualFunc(actual, expected, bytes.Equal) || readCount.Load() > maxReadCount {
				t.Fatalf("a scan from %x returned %x after %d reads, expected %x after at most %d", lower, actual, readCount.Load(), expected, maxReadCount)
			}
		}
	}
	mustSucceed(t, state.Close())
}

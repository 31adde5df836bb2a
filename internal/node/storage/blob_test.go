package storage

import (
	"crypto/rand"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// writeLargeValues sets the first count keys to values that go to a new blob file.
func writeLargeValues(t *testing.T, store *Store, count uint64) error {
	_, state := mustOpenShard(t, store, 0)
	batch, value := state.NewBatch(), make([]byte, 256)
	for index := range count {
		_, _ = rand.Read(value)
		batch.Set(formatKey(index), value)
	}
	return errors.Join(batch.Commit(), state.(*shardState).awaitCommit(), store.states.flush())
}

// No read meets the damage here: Pebble finds it when it rewrites an old blob file that holds mostly garbage.
func TestDamagedBlobFileCausesRebuild(t *testing.T) {
	flipBit := func(distanceFromEnd int) func([]byte) []byte {
		return func(data []byte) []byte {
			data[len(data)-distanceFromEnd] ^= 1
			return data
		}
	}
	for name, edit := range map[string]func([]byte) []byte{
		"intact": func(data []byte) []byte { return data }, "truncated": func(data []byte) []byte { return data[:10] },
		"footer": flipBit(20), "index": flipBit(48), "value": flipBit(1000), "missing": nil,
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem := vfs.NewCrashableMem()
			synctest.Test(t, func(t *testing.T) { // Its clock starts in 2000, so the file is old enough for a rewrite.
				store := mustOpen(t, fileSystem, "boot")
				mustSucceed(t, errors.Join(writeLargeValues(t, store, 50), store.Close()))
			})
			path := listMatches(t, fileSystem, testStateDirectory, ".blob")[0]
			if edit != nil {
				editFile(t, fileSystem, path, edit)
			}

			store := mustOpen(t, fileSystem, "boot")
			if edit == nil { // Open would have found the file missing.
				mustSucceed(t, fileSystem.Remove(path))
			}
			errRewritten := errors.New("the file was rewritten")
			database := store.states.database
			err := errors.Join(writeLargeValues(t, store, 40), store.failure.run(func() error {
				return database.Compact(t.Context(), []byte{0}, []byte{0xff}, false)
			}))
			for deadline := time.Now().Add(time.Minute); err == nil && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
				err = store.failure.run(func() error {
					if database.Metrics().Compact.BlobFileRewriteCount > 0 {
						return errRewritten
					}
					return nil
				})
			}
			if name == "intact" {
				if mustSucceed(t, store.Close()); !errors.Is(err, errRewritten) {
					t.Fatalf("the writes ended with %v, expected a rewrite", err)
				}
				return
			}
			if err := store.Close(); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("the store ended with %v, expected ErrCorrupt", err)
			}
			fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{})
			store = mustOpen(t, fileSystem, "boot")
			if len(store.ListShards()) != 0 || len(listMatches(t, fileSystem, testOptions.DataDir, "set-aside")) != 1 {
				t.Error("the restart did not set the damaged data aside")
			}
			mustSucceed(t, store.Close())
		})
	}
}

func TestStoreWithoutClusterIDIsSetAsideIfABlobFileIsDamaged(t *testing.T) {
	for name, edit := range map[string]func([]byte) []byte{
		"missing": nil, "truncated": func(data []byte) []byte { return data[:10] },
		"value": func(data []byte) []byte { clear(data[100:200]); return data },
	} {
		t.Run(name, func(t *testing.T) {
			fileSystem, options := vfs.NewMem(), testOptions
			store := mustOpen(t, fileSystem, "boot")
			mustSucceed(t, errors.Join(writeLargeValues(t, store, 50), store.Close()))
			if path := listMatches(t, fileSystem, testStateDirectory, ".blob")[0]; edit == nil {
				mustSucceed(t, fileSystem.Remove(path))
			} else {
				editFile(t, fileSystem, path, edit)
			}
			options.ClusterID = cluster.ID{1}
			options.FindOrigin = func(_ cluster.Shard, _ disk.Log, state disk.Reader) (disk.Origin, error) {
				_, _, err := state.Get(formatKey(0))
				return disk.OriginThisCluster, err
			}
			store, err := openStore(options, environment{fileSystem, "boot", testSizes})
			if mustSucceed(t, err); len(store.ListShards()) != 0 || len(listMatches(t, fileSystem, testOptions.DataDir, "set-aside")) != 1 {
				t.Error("Open did not set the damaged data aside")
			}
			mustSucceed(t, store.Close())
		})
	}
}

package storage

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/cluster"
	"github.com/cuvane/cuvane/internal/disk"
	"github.com/cuvane/cuvane/internal/disk/disktest"
)

var (
	testOptions = Options{DataDir: "/node/data", AnchorFile: "/node/anchor"}
	testSizes   = sizes{memtable: 64 << 10, blockCache: 1 << 20}
)

func mustSucceed(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func mustOpen(t *testing.T, fileSystem vfs.FS, bootID string) *Store {
	t.Helper()
	store, err := openStore(testOptions, environment{fileSystem, bootID, testSizes})
	mustSucceed(t, err)
	return store
}

func mustOpenShard(t testing.TB, store *Store, shard cluster.Shard) (disk.Log, disk.State) {
	t.Helper()
	log, state, err := store.OpenShard(shard)
	mustSucceed(t, err)
	return log, state
}

// cloneAfterCrash returns what a power loss leaves: the synced data and a random part of the rest.
func cloneAfterCrash(fileSystem *vfs.MemFS, random *rand.Rand) *vfs.MemFS {
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
}

func newSubject(t *testing.T, fileSystem *vfs.MemFS) disktest.Subject {
	store := mustOpen(t, fileSystem, "boot")
	t.Cleanup(func() { mustSucceed(t, store.Close()) })
	// The neighbors hold keys that shard 1 must not see.
	var subject disktest.Subject
	for shard := range cluster.Shard(3) {
		log, state := mustOpenShard(t, store, shard)
		if shard == 1 {
			subject.Log, subject.State = log, state
			continue
		}
		batch := state.NewBatch()
		batch.Set(nil, []byte("neighbor"))
		batch.Set([]byte{0xff}, []byte("neighbor"))
		mustSucceed(t, batch.Commit())
	}
	subject.Sync = func() {}
	subject.Crash = func(random *rand.Rand) disktest.Subject { return newSubject(t, cloneAfterCrash(fileSystem, random)) }
	return subject
}

func TestConformance(t *testing.T) {
	disktest.Run(t, func(t *testing.T) disktest.Subject { return newSubject(t, vfs.NewCrashableMem()) })
}

package statedb

import (
	"errors"
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The first flush after an open replaces the manifest. A power loss keeps any subset of a directory's unsynced entries.
func TestPowerLossWhileReplacingTheManifestLeavesNoDamage(t *testing.T) {
	const clonesPerWrite = 16
	fileSystem := vfs.NewCrashableMem()
	mustSucceed(t, mustCreate(t, fileSystem).Close())

	var mutex sync.Mutex
	var clones []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	state := mustOpen(t, errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		for i := 0; i < clonesPerWrite && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite; i++ {
			clones = append(clones, fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})))
	batch := state.NewBatch()
	batch.Set(formatKey(1), nil)
	mustSucceed(t, errors.Join(batch.Commit(), state.Close()))

	for i, clone := range clones {
		state := mustOpen(t, clone)
		if err := state.GetDamage(); err != nil {
			t.Fatalf("power loss before write %d: %v", i/clonesPerWrite, err)
		}
		mustSucceed(t, state.Close())
	}
}

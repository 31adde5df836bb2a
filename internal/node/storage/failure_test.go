package storage

import (
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// finalIndex is the last entry of shard 0 after a complete workload.
const finalIndex = 70

// A workload uses every kind of write. It records how far each shard's log is acknowledged.
type workload struct{ acknowledged [2]atomic.Uint64 }

// run opens the store on fileSystem and returns the first error.
func (w *workload) run(fileSystem vfs.FS) (err error) {
	store, err := openStore(testOptions, environment{fileSystem, "boot", testSizes})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	for _, step := range []func() error{
		func() error { return w.extend(store, 0, 50) },
		func() error { return w.extend(store, 1, 10) },
		func() error {
			_, err := store.ArchiveLog(store.shards[0].log, 40, testArchiveDirectory, readAppliedIndex)
			return err
		},
		func() error { return installState(store, 1, 30) },
		func() error { return w.extend(store, 1, 40) },
		func() error { return installState(store, 2, 5) },
		func() error { return store.QuarantineShard(2) },
		func() error { return store.RepairShard(0) },
		func() error { return w.extend(store, 0, finalIndex) },
	} {
		if err := step(); err != nil {
			return err
		}
	}
	return nil
}

func (w *workload) extend(store *Store, shard cluster.Shard, lastIndex uint64) error {
	log, state, err := store.OpenShard(shard)
	if err != nil {
		return err
	}
	replica := testReplica{log, state}
	loaded, err := log.Load()
	for index := loaded.LastIndex + 1; index <= lastIndex && err == nil; index++ {
		if err = replica.appendEntry(index); err == nil {
			w.acknowledged[shard].Store(index)
			err = replica.applyEntry(index)
		}
	}
	return err
}

// checkRecovery checks that fileSystem holds a sound store with every acknowledged entry.
func checkRecovery(t *testing.T, fileSystem vfs.FS, acknowledged [2]uint64) {
	store := mustOpen(t, fileSystem, "next boot")
	if store.Trust() == disk.TrustNone && acknowledged[0] > 0 {
		t.Fatal("the data was quarantined")
	}
	for shard, expected := range acknowledged {
		replica := openReplica(t, store, cluster.Shard(shard))
		state := replica.checkConsistent(t)
		if state.LastIndex < expected {
			t.Fatalf("shard %d has last index %d, expected at least %d", shard, state.LastIndex, expected)
		}
		if shard == 0 && state.BaseIndex > 0 {
			if lastIndex, err := readArchivedRange(fileSystem, 1); err != nil || lastIndex < state.BaseIndex {
				t.Fatalf("archives end at %d with error %v, expected %d", lastIndex, err, state.BaseIndex)
			}
		}
		mustSucceed(t, replica.appendEntry(state.LastIndex+1))
	}
	// A new shard may reuse the generation of an interrupted installation.
	for shard := range cluster.Shard(3) {
		openReplica(t, store, 2+shard).checkConsistent(t)
	}
	mustSucceed(t, store.Close())
}

func (w *workload) getAcknowledged() [2]uint64 {
	return [2]uint64{w.acknowledged[0].Load(), w.acknowledged[1].Load()}
}

// wrapWrites calls inject before each write operation, with its number.
func wrapWrites(fileSystem vfs.FS, inject func(number int64) error) vfs.FS {
	var writeCount atomic.Int64
	return errorfs.Wrap(cloneSafeFileSystem{fileSystem}, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
			return nil
		}
		return inject(writeCount.Add(1))
	}))
}

func TestPowerLossAtAnyWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	type crash struct {
		acknowledged [2]uint64
		fileSystem   *vfs.MemFS
	}
	var (
		w       workload
		mutex   sync.Mutex
		crashes []crash
	)
	fileSystem, random := vfs.NewCrashableMem(), rand.New(rand.NewPCG(1, 1))
	mustSucceed(t, w.run(wrapWrites(fileSystem, func(int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		if random.IntN(*writeStride) == 0 {
			crashes = append(crashes, crash{w.getAcknowledged(), cloneAfterCrash(fileSystem, random)})
		}
		return nil
	})))
	for i, crash := range crashes {
		t.Run(fmt.Sprint(i), func(t *testing.T) { checkRecovery(t, crash.fileSystem, crash.acknowledged) })
	}
}

var writeStride = flag.Int("stride", 7, "average number of file operations between two injected faults")

// TestDiskErrorAtAnyWrite fails one write, or all from one on, as a full disk does.
func TestDiskErrorAtAnyWrite(t *testing.T) {
	slowtest.SkipIfShort(t)
	random := rand.New(rand.NewPCG(2, 2))
	for first, isLast := int64(1), false; !isLast; first += 1 + random.Int64N(int64(2**writeStride-1)) {
		isPersistent := random.IntN(2) == 0
		t.Run(fmt.Sprint(first), func(t *testing.T) {
			var w workload
			var isInjected, mustFail atomic.Bool
			fileSystem := vfs.NewCrashableMem()
			err := w.run(wrapWrites(fileSystem, func(number int64) error {
				if number == first || isPersistent && number > first {
					isInjected.Store(true)
					mustFail.CompareAndSwap(false, isPersistent && w.acknowledged[0].Load() < finalIndex)
					return syscall.ENOSPC
				}
				return nil
			}))
			isLast = !isInjected.Load()
			if errors.Is(err, disk.ErrCorrupt) || isLast && err != nil || err == nil && mustFail.Load() {
				t.Fatalf("error is %v after an injected error: %t", err, !isLast)
			}
			checkRecovery(t, cloneAfterCrash(fileSystem, random), w.getAcknowledged())
		})
	}
}

// TestFullDiskFailsStalledCommit fills the memtables while no flush can succeed.
func TestFullDiskFailsStalledCommit(t *testing.T) {
	var isFull atomic.Bool
	store := mustOpen(t, wrapWrites(vfs.NewMem(), func(int64) error {
		if isFull.Load() {
			return syscall.ENOSPC
		}
		return nil
	}), "boot")
	replica := openReplica(t, store, 0)
	mustSucceed(t, store.logs.SaveCatalog())
	isFull.Store(true)
	var err error
	for index := uint64(1); err == nil; index++ {
		err = replica.applyEntry(index)
	}
	for i, err := range []error{err, replica.appendEntry(1), store.Close()} {
		if !errors.Is(err, syscall.ENOSPC) {
			t.Errorf("operation %d returned %v, expected ENOSPC", i, err)
		}
	}
}

// TestReadErrorAtOpenIsNotCorruption fails each read of Open in turn.
func TestReadErrorAtOpenIsNotCorruption(t *testing.T) {
	slowtest.SkipIfShort(t)
	original := vfs.NewCrashableMem()
	var w workload
	mustSucceed(t, w.run(original))
	for failed, isLast := int64(1), false; !isLast; failed++ {
		var readCount atomic.Int64
		fileSystem := original.CrashClone(vfs.CrashCloneCfg{})
		store, err := openStore(testOptions, environment{errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind.ReadOrWrite() == errorfs.OpIsRead && readCount.Add(1) == failed {
				return syscall.EIO
			}
			return nil
		})), "boot", testSizes})
		if err == nil {
			_ = store.Close()
		}
		isLast = readCount.Load() < failed
		t.Run(fmt.Sprint(failed), func(t *testing.T) {
			checkRecovery(t, fileSystem.CrashClone(vfs.CrashCloneCfg{}), w.getAcknowledged())
		})
	}
}

// collectCrashes returns a wrapper of fileSystem, and a function that lists what a power loss at each of its writes leaves.
func collectCrashes(fileSystem *vfs.MemFS) (vfs.FS, func() []*vfs.MemFS) {
	var mutex sync.Mutex
	var crashes []*vfs.MemFS
	random := rand.New(rand.NewPCG(1, 1))
	return wrapWrites(fileSystem, func(int64) error {
		mutex.Lock()
		defer mutex.Unlock()
		crashes = append(crashes, cloneAfterCrash(fileSystem, random))
		return nil
	}), func() []*vfs.MemFS { return append(crashes, fileSystem) }
}

func TestPowerLossDuringAReplacementKeepsTheLog(t *testing.T) {
	original := vfs.NewCrashableMem()
	writeEntries(t, original, 1, 10)
	fileSystem, listCrashes := collectCrashes(original)
	store := mustOpen(t, fileSystem, "boot")
	mustSucceed(t, errors.Join(replaceState(store, 8), store.Close()))
	for _, crashed := range listCrashes() {
		store := mustOpen(t, crashed, "next boot")
		if openReplica(t, store, 0).state.GetDamage() != nil {
			mustSucceed(t, replaceState(store, 8))
		}
		if state := openReplica(t, store, 0).checkConsistent(t); state.LastIndex != 10 {
			t.Fatalf("the log is %+v, expected last index 10", state)
		}
		mustSucceed(t, store.Close())
	}
}

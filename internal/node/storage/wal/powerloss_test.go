package wal

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const testDirectory = "/log"

func newTestStore(fileSystem vfs.FS) *Store {
	return NewStore(fileSystem, testDirectory, Sizes{Segment: 256 << 10, Padding: 32 << 10}, storefs.NewFailureLatch(func(error) {}))
}

// drawAppendSize alternates between appends that are small enough for padding, and larger ones.
func drawAppendSize(random *rand.Rand, index, paddingSize int) int {
	return 1 + random.IntN([]int{paddingSize / 32, paddingSize / 2}[index/64%2])
}

// Each copy alone must hold all acknowledged entries, and the rest of the log must not count as damage.
func TestPowerLossKeepsAcknowledgedEntriesInBothCopies(t *testing.T) {
	const entryCount = 200
	type crash struct {
		fileSystem        *vfs.MemFS
		acknowledgedIndex uint64
	}
	for seed := range uint64(4) {
		var mutex sync.Mutex
		var crashes []crash
		var acknowledgedIndex atomic.Uint64
		fileSystem, crashRandom := vfs.NewCrashableMem(), rand.New(rand.NewPCG(seed, 0))
		store := newTestStore(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(errorfs.Op) error {
			mutex.Lock()
			defer mutex.Unlock()
			if index := acknowledgedIndex.Load(); index > 0 && crashRandom.IntN(50) == 0 {
				crashes = append(crashes, crash{fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * crashRandom.IntN(3), RNG: crashRandom}), index})
			}
			return nil
		})))
		storagetest.MustSucceed(t, errors.Join(store.Create(cluster.ID{}), store.Start("/anchor", Anchor{}, false)))
		storagetest.MustSucceed(t, store.Commit(Record{Kind: RecordCreate, Generation: 1}))
		store.TrackState(1, func() uint64 { return 0 }) // Otherwise a run of over a second removes the mirrors of full segments.
		entries, random := make([]disk.Entry, entryCount), rand.New(rand.NewPCG(seed, 1))
		for i := range entries {
			entries[i] = disk.Entry{Index: uint64(i + 1), Term: 1, Data: bytes.Repeat([]byte{byte(i)}, drawAppendSize(random, i, store.sizes.Padding))}
			storagetest.MustSucceed(t, store.Commit(Record{Kind: RecordAppend, Generation: 1, Write: disk.LogWrite{Entries: entries[i : i+1]}}))
			acknowledgedIndex.Store(entries[i].Index)
		}
		storagetest.MustSucceed(t, store.Close())
		for i, crash := range crashes {
			t.Run(fmt.Sprint(seed, "/", i), func(t *testing.T) {
				for _, path := range storagetest.ListMatches(t, crash.fileSystem, testDirectory, []string{segmentSuffix, mirrorSuffix, outlineSuffix}[i%3]) {
					storagetest.EditFile(t, crash.fileSystem, path, func(data []byte) []byte { return make([]byte, len(data)) })
				}
				expectEntries(t, newTestStore(crash.fileSystem), entries[:crash.acknowledgedIndex])
			})
		}
	}
}

func expectEntries(t *testing.T, store *Store, expected []disk.Entry) {
	storagetest.MustSucceed(t, store.Load())
	entries, err := store.NewLog(1).Entries(1, uint64(len(expected))+1, 1<<30)
	if err != nil || !disktest.AreEntriesEqual(entries, expected) || store.HasDamagedEnd() {
		t.Errorf("read %d entries with error %v and damaged end %t, expected the %d acknowledged ones", len(entries), err, store.HasDamagedEnd(), len(expected))
	}
}

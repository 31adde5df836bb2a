package storage

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

var (
	testOptions = Options{DataDir: "/node/data", AnchorFile: "/node/anchor", ReadAppliedIndex: readAppliedIndex, DecodeMembershipIndex: decodeMembershipIndex}
	testSizes   = sizes{wal.Sizes{Segment: 8 << 10, Padding: 4 << 10}, statedb.Sizes{Memtable: 64 << 10, Table: 16 << 10, Cache: 1 << 20, Filters: 1 << 20, KeyBuffer: 8 * keyindex.RecordSize}}
)

const (
	segmentSuffix, indexSuffix, blobSuffix = ".segment", ".index", ".blob"
	outlineSuffix, mirrorSuffix            = ".outline", ".mirror"
	recordHeaderSize                       = 8
	testCatalogPath                        = testLogDirectory + "/catalog"
)

var (
	mustSucceed       = storagetest.MustSucceed
	formatKey         = storagetest.FormatKey
	formatHashedKey   = storagetest.FormatHashedKey
	formatHashedValue = storagetest.FormatHashedValue
	listMatches       = storagetest.ListMatches
	editFile          = storagetest.EditFile
	flipMiddleBit     = storagetest.FlipMiddleBit
	flipBitAt         = storagetest.FlipBitAt
)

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
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
}

// cloneMutex separates links from clones. MemFS.Link takes a read lock twice, so it deadlocks with a CrashClone in between.
var cloneMutex sync.Mutex

type cloneSafeFileSystem struct{ vfs.FS }

func (f cloneSafeFileSystem) Link(source, target string) error {
	cloneMutex.Lock()
	defer cloneMutex.Unlock()
	return f.FS.Link(source, target)
}

// A testReplica writes entries whose contents, and the state after them, follow from their indexes.
type testReplica struct {
	log   disk.Log
	state disk.State
}

const appliedKey = "applied"

func openReplica(t testing.TB, store *Store, shard cluster.Shard) testReplica {
	t.Helper()
	log, state := mustOpenShard(t, store, shard)
	return testReplica{log, state}
}

func newEntry(index uint64) disk.Entry {
	return disk.Entry{Index: index, Term: 1 + index/10, Data: []byte(strings.Repeat(fmt.Sprintf("entry %d;", index), 40))}
}

func (r testReplica) appendEntry(index uint64) error {
	result := make(chan error, 1)
	r.log.Append(disk.LogWrite{Entries: []disk.Entry{newEntry(index)}}, func(err error) { result <- err })
	return <-result
}

func (r testReplica) applyEntry(index uint64) error {
	batch := r.state.NewBatch()
	batch.Set(formatKey(index), newEntry(index).Data)
	batch.Set(formatHashedKey(index), formatHashedValue(index))
	batch.Set([]byte(appliedKey), strconv.AppendUint(nil, index, 10))
	return batch.Commit()
}

func (r testReplica) mustExtend(t testing.TB, firstIndex, lastIndex uint64) {
	t.Helper()
	for index := firstIndex; index <= lastIndex; index++ {
		mustSucceed(t, errors.Join(r.appendEntry(index), r.applyEntry(index)))
	}
}

func readAppliedIndex(reader disk.Reader) (uint64, error) {
	value, found, err := reader.Get([]byte(appliedKey))
	if !found {
		return 0, err
	}
	return strconv.ParseUint(string(value), 10, 64)
}

// startInstallation returns an installation with the state that follows the entry at baseIndex.
func startInstallation(store *Store, shard cluster.Shard, baseIndex uint64) (*Installation, error) {
	installation, err := store.InstallShard(shard)
	if err != nil {
		return nil, err
	}
	// Commit returns any error of Set.
	_ = installation.Set([]byte(appliedKey), strconv.AppendUint(nil, baseIndex, 10))
	hashed := map[string][]byte{}
	for index := uint64(1); index <= baseIndex; index++ {
		_ = installation.Set(formatKey(index), newEntry(index).Data)
		hashed[string(formatHashedKey(index))] = formatHashedValue(index)
	}
	for _, key := range slices.Sorted(maps.Keys(hashed)) {
		_ = installation.Set([]byte(key), hashed[key])
	}
	return installation, nil
}

// installState installs that state with an empty log.
func installState(store *Store, shard cluster.Shard, baseIndex uint64) error {
	installation, err := startInstallation(store, shard, baseIndex)
	if err != nil {
		return err
	}
	return installation.Commit(disk.LogState{
		BaseIndex: baseIndex, BaseTerm: newEntry(baseIndex).Term, HardState: disk.HardState{Term: 99}, Metadata: []byte("installed"),
	})
}

// checkConsistent reads the whole replica, checks that its log continues its state, and returns the
// log's description.
func (r testReplica) checkConsistent(t *testing.T) disk.LogState {
	t.Helper()
	state, err := r.log.Load()
	mustSucceed(t, err)
	for index := state.BaseIndex + 1; index <= state.LastIndex; {
		entries, err := r.log.Entries(index, state.LastIndex+1, 20_000)
		mustSucceed(t, err)
		for i := range entries {
			if !disktest.AreEntriesEqual(entries[i:i+1], []disk.Entry{newEntry(index)}) {
				t.Fatalf("entry %d is %v", index, entries[i])
			}
			index++
		}
	}
	appliedIndex, err := readAppliedIndex(r.state)
	mustSucceed(t, err)
	if appliedIndex < state.BaseIndex || appliedIndex > state.LastIndex || state.BaseIndex > 0 && state.BaseTerm != newEntry(state.BaseIndex).Term {
		t.Fatalf("state has applied index %d, but the log is %+v", appliedIndex, state)
	}
	contents := disktest.ReadState(t, r.state)
	delete(contents, appliedKey)
	for index := uint64(1); index <= appliedIndex; index++ {
		key, expected := formatHashedKey(index), string(formatHashedValue(index))
		if value, _, err := r.state.Get(key); err != nil || string(value) != expected || contents[string(key)] != expected {
			t.Fatalf("hashed key %d has value %x in Get, with error %v, and %x in Scan", index, value, err, contents[string(key)])
		}
		delete(contents, string(key))
	}
	for index := uint64(1); index <= max(appliedIndex, uint64(len(contents))); index++ {
		if value := contents[string(formatKey(index))]; index > appliedIndex || value != string(newEntry(index).Data) {
			t.Fatalf("state has %d keys at applied index %d, with %q for entry %d", len(contents), appliedIndex, value, index)
		}
	}
	return state
}

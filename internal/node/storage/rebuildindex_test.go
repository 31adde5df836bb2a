package storage

import (
	"errors"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/disktest"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

func TestRebuiltIndexRestoresEveryEntry(t *testing.T) {
	edits := []func([]byte) []byte{
		func([]byte) []byte { return nil },
		func(data []byte) []byte { return make([]byte, len(data)) },
		flipMiddleBit,
	}
	for seed := range uint64(30) {
		fileSystem, random := vfs.NewMem(), rand.New(rand.NewPCG(seed, 0))
		store := mustOpen(t, fileSystem, "boot")
		mustOpenShard(t, store, 0)
		var expected []disk.Entry
		for term := uint64(1); term <= 40; term++ {
			keptCount := max(len(expected)-random.IntN(3), 0)
			expected = expected[:keptCount]
			for range 1 + random.IntN(4) {
				entry := newEntry(uint64(len(expected) + 1))
				entry.Term = term
				expected = append(expected, entry)
			}
			mustSucceed(t, errors.Join(openReplica(t, store, 1).appendEntry(term), store.logs.Commit(wal.Record{
				Kind: wal.RecordAppend, Generation: store.shards[0].log.Generation, Write: disk.LogWrite{Entries: expected[keptCount:]},
			})))
		}
		mustSucceed(t, store.Close())
		editFile(t, fileSystem, listMatches(t, fileSystem, testLogDirectory, indexSuffix)[0], edits[seed%3])

		store = mustOpen(t, fileSystem, "boot")
		expectDamage(t, store, PartLog)
		mustSucceed(t, errors.Join(store.RebuildLogIndex(0), store.RepairShard(0)))
		expectDamage(t, store)
		if actual, err := store.shards[0].log.Entries(1, uint64(len(expected)+1), 1<<20); err != nil || !disktest.AreEntriesEqual(actual, expected) {
			t.Errorf("seed %d: the log returned %d entries and error %v, expected the %d latest", seed, len(actual), err, len(expected))
		}
		mustSucceed(t, store.Close())
	}
}

func TestRebuiltIndexRevivesNoReplacedEntry(t *testing.T) {
	f := newRepairFixture(t)
	f.appendEntry(0, newEntry(1), 0)
	mustSucceed(t, errors.Join(f.store.Close(), f.openStore(OpenOrReplace)))
	f.appendEntry(0, disk.Entry{Index: 1, Term: 2}, 1)
	mustSucceed(t, f.store.Close())
	removeMirrors(t, f.fileSystem)
	editFile(t, f.fileSystem, findLast(t, f.fileSystem, testLogDirectory, segmentSuffix), flipBitAt(recordHeaderSize))
	mustSucceed(t, errors.Join(f.fileSystem.Remove(findLast(t, f.fileSystem, testLogDirectory, indexSuffix)), f.openStore(OpenOrReplace)))
	expectDamage(t, f.store, PartLog)
	mustSucceed(t, f.store.RebuildLogIndex(0))
	if entries, err := f.store.shards[0].log.Entries(1, 2, 0); !errors.Is(err, disk.ErrCorrupt) {
		t.Errorf("the log returned %v and error %v, expected disk.ErrCorrupt", entries, err)
	}
	mustSucceed(t, f.store.Close())
}

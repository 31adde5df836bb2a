package node

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestReplayShowsTheOriginOfAStoreWithoutBusinesses(t *testing.T) {
	writer, other := &cluster.Manifest{ShardCount: 1}, &cluster.Manifest{ShardCount: 2}
	for _, version := range []logformat.EntryVersion{logformat.EntryVersion1, logformat.EntryVersion2, logformat.EntryVersion3} {
		memory, entries := memorydisk.New(), []disk.Entry{{Index: 1, Term: 1}}
		for index := uint64(2); index <= 4; index++ {
			entries = append(entries, disk.Entry{Index: index, Term: 1, Data: logformat.EncodeEntry(int64(index), nil)})
			entries[index-1].Data[0] = byte(version)
		}
		applied, err := openOfflineLedger(writer, 0, memory.State())
		for _, entry := range entries {
			err = errors.Join(err, applied.Apply(entry.Index, entry.Data))
		}
		if err := errors.Join(err, applied.Flush()); err != nil {
			t.Fatal(err)
		}
		memory.Log().Append(disk.LogWrite{Entries: entries, HardState: disk.HardState{Term: 1, Commit: 4}}, func(error) {})
		memory.Sync()
		for _, c := range []struct {
			baseIndex  uint64
			archived   []disk.Entry
			archiveErr error
			isKnown    bool
		}{
			{0, nil, disk.ErrCorrupt, true}, {1, entries[:1], nil, true}, {3, entries, nil, true}, {4, entries, nil, true},
			{3, nil, nil, false}, {3, entries[1:], nil, false}, {3, entries[:1], disk.ErrCorrupt, false},
		} {
			archives := func(yield func(disk.Entry, error) bool) {
				for _, entry := range c.archived {
					if !yield(entry, nil) {
						return
					}
				}
				if c.archiveErr != nil {
					yield(disk.Entry{}, c.archiveErr)
				}
			}
			for manifest, expected := range map[*cluster.Manifest]disk.Origin{writer: disk.OriginThisCluster, other: disk.OriginOtherCluster} {
				if !c.isKnown {
					expected = disk.OriginUnknown
				}
				if actual, err := findOrigin(manifest, 0, archives, archivedLog{memory.Log(), c.baseIndex}, memory.State()); actual != expected || err != nil {
					t.Errorf("version %d, base index %d, %d archived entries: origin = %d, error = %v, expected %d", version, c.baseIndex, len(c.archived), actual, err, expected)
				}
			}
		}
	}
}

// A state of entry version 1 has only the hash of its head, and a stop can precede the write of the commit index.
func TestReplayOfUncommittedEntriesShowsOnlyThisCluster(t *testing.T) {
	writer, other := &cluster.Manifest{ShardCount: 1}, &cluster.Manifest{ShardCount: 2}
	memory, entries := memorydisk.New(), []disk.Entry{{Index: 1, Term: 1}, {Index: 2, Term: 2}}
	applied, err := openOfflineLedger(writer, 0, memory.State())
	if err := errors.Join(err, applied.Apply(1, nil), applied.Apply(2, nil), applied.Flush()); err != nil {
		t.Fatal(err)
	}
	memory.Log().Append(disk.LogWrite{Entries: entries, HardState: disk.HardState{Term: 2, Commit: 1}}, func(error) {})
	memory.Sync()
	for manifest, expected := range map[*cluster.Manifest]disk.Origin{writer: disk.OriginThisCluster, other: disk.OriginUnknown} {
		if actual, err := findOrigin(manifest, 0, nil, memory.Log(), memory.State()); actual != expected || err != nil {
			t.Errorf("%d shards: origin = %d, error = %v, expected %d", manifest.ShardCount, actual, err, expected)
		}
	}
}

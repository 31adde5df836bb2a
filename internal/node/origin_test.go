package node

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestTimestampsShowWhetherAStateHasAppliedALog(t *testing.T) {
	memory := memorydisk.New()
	applied, err := ledger.Open(ledger.Config{
		Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
	})
	if err := errors.Join(err, applied.Apply(1, logformat.EncodeEntry(900, nil)), applied.Apply(2, nil), applied.Flush()); err != nil {
		t.Fatal(err)
	}
	for timestamp, expected := range map[int64]bool{100: false, 900: true, 901: false} {
		memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{
			{Index: 1, Term: 1, Data: logformat.EncodeEntry(timestamp, nil)}, {Index: 2, Term: 2}, {Index: 3, Term: 2, Data: logformat.EncodeEntry(1000, nil)},
		}}, func(error) {})
		memory.Sync()
		if actual, err := isStateOfLog(memory.State(), memory.Log()); actual != expected || err != nil {
			t.Errorf("timestamp %d: isStateOfLog = %t, error = %v, expected %t", timestamp, actual, err, expected)
		}
	}
}

// The test reopens the ledger for each entry, and compares it with a log that has that entry or another.
func TestTimestampsBehindLogTimeShowWhetherAStateHasAppliedALog(t *testing.T) {
	const version = logformat.EntryVersion3
	memory := memorydisk.New()
	for i, appliedTimestamp := range []int64{900, 500, 0, 901} {
		applied, err := ledger.Open(ledger.Config{
			Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
		})
		index, entry := uint64(i+1), logformat.EncodeEntry(appliedTimestamp, nil)
		entry[0] = byte(version)
		if err := errors.Join(err, applied.Apply(index, entry), applied.Flush()); err != nil || applied.GetVersion() != version {
			t.Fatalf("version = %d, error = %v", applied.GetVersion(), err)
		}
		for _, timestamp := range []int64{499, 900, appliedTimestamp} {
			memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 1, Data: logformat.EncodeEntry(timestamp, nil)}}}, func(error) {})
			memory.Sync()
			if actual, err := isStateOfLog(memory.State(), memory.Log()); actual != (timestamp == appliedTimestamp) || err != nil {
				t.Fatalf("applied timestamp %d, stored timestamp %d: isStateOfLog = %t, error = %v", appliedTimestamp, timestamp, actual, err)
			}
		}
	}
}

// archivedLog reports its entries up to baseIndex as archived.
type archivedLog struct {
	disk.Log
	baseIndex uint64
}

func (l archivedLog) Load() (disk.LogState, error) {
	stored, err := l.Log.Load()
	stored.BaseIndex = l.baseIndex
	return stored, err
}

// The test reopens the ledger for each entry, and compares it with a log of empty entries at each base index.
func TestStateMatchesALogWhoseTimestampsAreArchived(t *testing.T) {
	memory, timestampedEntry, timestampedIndex := memorydisk.New(), logformat.EncodeEntry(900, nil), uint64(0)
	timestampedEntry[0] = byte(logformat.EntryVersion3)
	for i, entry := range [][]byte{timestampedEntry, nil, nil, timestampedEntry, nil} {
		applied, err := ledger.Open(ledger.Config{
			Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
		})
		index := uint64(i + 1)
		if err := errors.Join(err, applied.Apply(index, entry), applied.Flush()); err != nil {
			t.Fatal(err)
		}
		if entry != nil {
			timestampedIndex = index
		}
		memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 1}}}, func(error) {})
		memory.Sync()
		for baseIndex := range index {
			if actual, err := isStateOfLog(memory.State(), archivedLog{memory.Log(), baseIndex}); actual != (timestampedIndex <= baseIndex) || err != nil {
				t.Fatalf("applied index %d, timestamped index %d, base index %d: isStateOfLog = %t, error = %v", index, timestampedIndex, baseIndex, actual, err)
			}
		}
	}
}

func TestCommittedStateOfEntryVersion2MatchesItsLogBehindLogTime(t *testing.T) {
	memory := memorydisk.New()
	applied, err := ledger.Open(ledger.Config{
		Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
	})
	var entries []disk.Entry
	for i, timestamp := range []int64{900, 500} {
		entries = append(entries, disk.Entry{Index: uint64(i + 1), Term: 1, Data: logformat.EncodeEntry(timestamp, nil)})
		entries[i].Data[0] = byte(logformat.EntryVersion2)
		err = errors.Join(err, applied.Apply(entries[i].Index, entries[i].Data))
	}
	if err := errors.Join(err, applied.Flush()); err != nil {
		t.Fatal(err)
	}
	for _, commitIndex := range []uint64{1, 2} {
		memory.Log().Append(disk.LogWrite{Entries: entries[commitIndex-1:], HardState: disk.HardState{Term: 1, Commit: commitIndex}}, func(error) {})
		memory.Sync()
		if actual, err := isStateOfLog(memory.State(), memory.Log()); actual != (commitIndex == 2) || err != nil {
			t.Errorf("commit index %d: isStateOfLog = %t, error = %v", commitIndex, actual, err)
		}
	}
}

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

func TestStampsShowWhetherAStateHasAppliedALog(t *testing.T) {
	memory := memorydisk.New()
	applied, err := ledger.Open(ledger.Config{
		Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
	})
	if err := errors.Join(err, applied.Apply(1, logformat.EncodeEntry(900, nil)), applied.Apply(2, nil), applied.Flush()); err != nil {
		t.Fatal(err)
	}
	for stamp, expected := range map[int64]bool{100: false, 900: true, 901: false} {
		memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{
			{Index: 1, Term: 1, Data: logformat.EncodeEntry(stamp, nil)}, {Index: 2, Term: 2}, {Index: 3, Term: 2, Data: logformat.EncodeEntry(1000, nil)},
		}}, func(error) {})
		memory.Sync()
		if actual, err := isStateOfLog(memory.State(), memory.Log()); actual != expected || err != nil {
			t.Errorf("stamp %d: isStateOfLog = %t, error = %v, expected %t", stamp, actual, err, expected)
		}
	}
}

// The test reopens the ledger for each entry, and compares it with a log that has that entry or another.
func TestStampsBehindLogTimeShowWhetherAStateHasAppliedALog(t *testing.T) {
	const version = logformat.EntryVersion3
	memory := memorydisk.New()
	for i, appliedStamp := range []int64{900, 500, 0, 901} {
		applied, err := ledger.Open(ledger.Config{
			Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
		})
		index, entry := uint64(i+1), logformat.EncodeEntry(appliedStamp, nil)
		entry[0] = byte(version)
		if err := errors.Join(err, applied.Apply(index, entry), applied.Flush()); err != nil || applied.GetVersion() != version {
			t.Fatalf("version = %d, error = %v", applied.GetVersion(), err)
		}
		for _, stamp := range []int64{499, 900, appliedStamp} {
			memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 1, Data: logformat.EncodeEntry(stamp, nil)}}}, func(error) {})
			memory.Sync()
			if actual, err := isStateOfLog(memory.State(), memory.Log()); actual != (stamp == appliedStamp) || err != nil {
				t.Fatalf("applied stamp %d, stored stamp %d: isStateOfLog = %t, error = %v", appliedStamp, stamp, actual, err)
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
func TestStateMatchesALogWhoseStampsAreArchived(t *testing.T) {
	memory, stampedEntry, stampedIndex := memorydisk.New(), logformat.EncodeEntry(900, nil), uint64(0)
	stampedEntry[0] = byte(logformat.EntryVersion3)
	for i, entry := range [][]byte{stampedEntry, nil, nil, stampedEntry, nil} {
		applied, err := ledger.Open(ledger.Config{
			Manifest: &cluster.Manifest{ShardCount: 1}, State: memory.State(), Observer: ledger.NoObserver{}, CacheBudget: state.NewCacheBudget(0),
		})
		index := uint64(i + 1)
		if err := errors.Join(err, applied.Apply(index, entry), applied.Flush()); err != nil {
			t.Fatal(err)
		}
		if entry != nil {
			stampedIndex = index
		}
		memory.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 1}}}, func(error) {})
		memory.Sync()
		for baseIndex := range index {
			if actual, err := isStateOfLog(memory.State(), archivedLog{memory.Log(), baseIndex}); actual != (stampedIndex <= baseIndex) || err != nil {
				t.Fatalf("applied index %d, stamped index %d, base index %d: isStateOfLog = %t, error = %v", index, stampedIndex, baseIndex, actual, err)
			}
		}
	}
}

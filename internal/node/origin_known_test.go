package node

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestUncommittedStateOfEntryVersion2MatchesItsLogBehindLogTime(t *testing.T) {
	memory := memorydisk.New()
	applied, err := openOfflineLedger(&cluster.Manifest{ShardCount: 1}, 0, memory.State())
	var entries []disk.Entry
	for i, timestamp := range []int64{900, 500} {
		entries = append(entries, disk.Entry{Index: uint64(i + 1), Term: 1, Data: logformat.EncodeEntry(timestamp, nil)})
		entries[i].Data[0] = byte(logformat.EntryVersion2)
		err = errors.Join(err, applied.Apply(entries[i].Index, entries[i].Data))
	}
	err = errors.Join(err, applied.Flush())
	memory.Log().Append(disk.LogWrite{Entries: entries, HardState: disk.HardState{Term: 1, Commit: 1}}, func(error) {})
	memory.Sync()
	isMatch, matchErr := isStateOfLog(memory.State(), memory.Log())
	if err := errors.Join(err, matchErr); err != nil {
		t.Fatal(err)
	}
	var violation error
	if !isMatch {
		violation = errors.New("the intact log counts as incomplete")
	}
	knownbug.ExpectFailure(t, violation)
}

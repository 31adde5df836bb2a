package checkpoint

import (
	"bytes"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/wire"
)

const testBaseIndex, testLastIndex = 2, checkpointIndex + 1

func (l *recordList) AppendEntry(entry disk.Entry) error {
	l.records = append(l.records, fmt.Sprint(entry))
	return nil
}

func makeEntries(filler byte) (entries []disk.Entry) {
	for i := range uint64(testLastIndex + 1) {
		entries = append(entries, disk.Entry{Index: i + 1, Term: i + 1, Type: uint8(i % 2), Data: bytes.Repeat([]byte{filler}, int(i%3*70))})
	}
	return entries
}

// newTransferWithLogs gives each operator the same state, and the log of makeEntries for its filler.
func newTransferWithLogs(chunkSize int, state disk.State, fillers ...byte) (x *transfer, disks []*memorydisk.Disk) {
	x = newTransfer(chunkSize, slices.Repeat([]disk.State{state}, len(fillers))...)
	x.fetcher.after = checkpointIndex
	for i, filler := range fillers {
		stored := memorydisk.New()
		stored.Log().Append(disk.LogWrite{Entries: makeEntries(filler)}, mustSucceed)
		stored.Sync()
		x.sources[x.nodes[i]].Add(0, stored.Log(), state, wire.CheckpointOffer{Index: testLastIndex, Term: testLastIndex, BaseIndex: testBaseIndex})
		disks = append(disks, stored)
	}
	return x, disks
}

func TestEntriesPrecedeTheState(t *testing.T) {
	state := drawState(1, 6)
	var expected recordList
	for _, entry := range makeEntries(1)[testBaseIndex:testLastIndex] {
		mustSucceed(expected.AppendEntry(entry))
	}
	expected.records = append(expected.records, listRecords(state)...)
	for chunkSize := 1; chunkSize < 200; chunkSize += 3 {
		x, _ := newTransferWithLogs(chunkSize, state, 1, 1, 1)
		if x.run() != Verified || !slices.Equal(x.installed.records, expected.records) || x.fetcher.receiver.offer.BaseTerm != testBaseIndex {
			t.Fatalf("chunks of %d bytes gave %v, expected %v", chunkSize, x.installed.records, expected.records)
		}
	}
}

func TestEntriesNeedThreeOperatorsSignatures(t *testing.T) {
	if x, _ := newTransferWithLogs(64, drawState(1, 6), 1, 1, 2); x.run() != Failed {
		t.Error("the fetcher accepted entries that only two operators have")
	}
}

func TestSnapshotDelaysArchivingOnlyBriefly(t *testing.T) {
	x, disks := newTransferWithLogs(1, drawState(1, 6), 1, 1, 1)
	source := x.sources[x.nodes[0]]
	if early, late := source.LimitArchiving(0, 5), source.LimitArchiving(leaseDuration, 5); early != testBaseIndex || late != 5 {
		t.Errorf("archiving is limited to %d and then to %d, expected %d and 5", early, late, testBaseIndex)
	}
	x.drainTasks()
	for _, stored := range disks {
		stored.ArchiveLog(5)
	}
	if x.run() != Failed {
		t.Error("the fetch of archived entries did not fail")
	}
}

package checkpoint

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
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
		x.sources[x.nodes[i]].Add(0, stored.Log(), state, peerproto.CheckpointOffer{Index: testLastIndex, Term: testLastIndex, BaseIndex: testBaseIndex})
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
	if x.run() != Failed || !x.fetcher.ShouldRetryWithoutLog() {
		t.Error("the fetch of archived entries did not fail, or would ask for entries again")
	}
}

// damagedLog fails every read of entries.
type damagedLog struct{ disk.Log }

func (damagedLog) Entries(uint64, uint64, int) ([]disk.Entry, error) {
	panic("Entries fails the whole store")
}

func (damagedLog) TryEntries(uint64, uint64, int) ([]disk.Entry, error) {
	return nil, errors.New("checksum mismatch")
}

func TestSourcesFallBackToTheStateAlone(t *testing.T) {
	const maxDataSize = maxEntriesSize - entryKeySize - entryHeaderSize
	for name, test := range map[string]struct {
		dataSize              int
		isDamaged, isArchived bool
		expectedEntryCount    int
	}{
		"at the limit":    {dataSize: maxDataSize, expectedEntryCount: 1},
		"above the limit": {dataSize: maxDataSize + 1},
		"damaged":         {isDamaged: true},
		"archived":        {isArchived: true},
	} {
		t.Run(name, func(t *testing.T) {
			state, stored, entries := drawState(1, 6), memorydisk.New(), makeEntries(1)
			entries[testLastIndex-1].Data = make([]byte, test.dataSize)
			log := stored.Log()
			log.Append(disk.LogWrite{Entries: entries}, mustSucceed)
			if stored.Sync(); test.isDamaged {
				log = damagedLog{log}
			}
			if test.isArchived {
				stored.ArchiveLog(testLastIndex)
			}
			x := newTransfer(64<<10, state, state, state)
			x.fetcher.after = checkpointIndex
			for _, node := range x.nodes {
				x.sources[node].Add(0, log, state, peerproto.CheckpointOffer{Index: testLastIndex, Term: testLastIndex, BaseIndex: testLastIndex - 1})
			}
			if x.run() != Verified || !slices.Equal(x.installed.records[test.expectedEntryCount:], listRecords(state)) {
				t.Fatalf("%d records arrived, expected %d entries and the state", len(x.installed.records), test.expectedEntryCount)
			}
			expected := uint64(testLastIndex - test.expectedEntryCount)
			if offer := x.fetcher.receiver.offer; offer.BaseIndex != expected || offer.BaseTerm != expected {
				t.Errorf("the base has index %d and term %d, expected %d for both", offer.BaseIndex, offer.BaseTerm, expected)
			}
		})
	}
}

func TestFailedReadOfTheStateWithdrawsTheOffer(t *testing.T) {
	state, damaged := drawState(1, 6), memorydisk.New()
	batch := damaged.State().NewBatch()
	batch.Set([]byte("key"), nil)
	mustSucceed(batch.Commit())
	damaged.DamageState(nil)
	x := newTransfer(64<<10, state, state, state, state)
	x.fetcher.after = checkpointIndex
	for i, offered := range []disk.State{damaged.State(), state, state, state} {
		x.sources[x.nodes[i]].Add(0, nil, offered, peerproto.CheckpointOffer{Index: testLastIndex, BaseIndex: testLastIndex})
	}
	if x.run() != Verified {
		t.Fatalf("the fetch failed with %v", x.fetcher.GetFailure())
	}
	source := x.sources[x.nodes[0]]
	if err := source.Tick(0); err != nil || slices.ContainsFunc(source.snapshots, func(s *snapshot) bool { return s.offer.Index == testLastIndex }) {
		t.Errorf("the damaged source returned %v and has %d snapshots, expected no error and no offer", err, len(source.snapshots))
	}
}

package vote

import (
	"bytes"
	"encoding/hex"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestRestartedReplicaKeepsItsVote(t *testing.T) {
	for flushedIndex := range roundID.Index + 1 {
		c := newVotedCluster(t, 5)
		n := c.nodes[5]
		n.restart(flushedIndex)
		for range earlyReplyTicks + 1 {
			n.Tick()
		}
		c.sendReplies(5)
		c.settle()
		c.commitEntry(allMembers, record.PinClosed)
		if report := c.reports[5]; n.signed != 0 || len(report.Sums) != roundSize || len(n.stored.Votes) != 1 {
			t.Errorf("after a start at index %d, the node has %d records and reports %+v", flushedIndex, len(n.stored.Votes), report)
		}
	}
}

func TestSuccessorStoresTheVotesOfAHandover(t *testing.T) {
	c := newTestCluster(t)
	predecessor, successor := c.nodes[4], c.nodes[5]
	predecessor.isDiskStalled = true
	c.sendReplies(4)
	c.settle()
	handover := predecessor.ExportVotes()
	if err := successor.ImportVotes(append(handover, recordVersion)); err == nil || successor.voteCount != 0 {
		t.Errorf("a truncated handover gave %d votes and error %v", successor.voteCount, err)
	}
	for range 2 {
		if err := successor.ImportVotes(handover); err != nil {
			t.Fatal(err)
		}
	}
	c.runFor(fork.Timeout)
	expectMembers(t, "the stored votes", successor.listStoredVotes(), allMembers)
	if successor.durableWriteCount != 1 || successor.released != 0 {
		t.Errorf("the successor made %d writes and released %b, expected one write and no share", successor.durableWriteCount, successor.released)
	}
}

// pinnedRecord has positions 0 and 2 of the round at index 300.
var pinnedRecord = "01" + "ac02" + strings.Repeat("07", 32) + "05" + "0108" + strings.Repeat("09", 32) + "020a0a" + strings.Repeat("0b", 32)

func TestStoredFormatIsPinned(t *testing.T) {
	data, _ := hex.DecodeString(pinnedRecord)
	votes, err := ListStoredVotes(disk.LogState{Votes: []disk.VoteRecord{{Key: 1, Data: data}}})
	if err != nil || len(votes) != 2 {
		t.Fatalf("the record decodes to %+v with error %v", votes, err)
	}
	fill := func(value byte) [32]byte { return [32]byte(bytes.Repeat([]byte{value}, 32)) }
	if last := votes[1]; last.Round != (logformat.RoundID{Index: 300, Hash: fill(7)}) || last.Position != 2 || !last.Sum.Equal(logformat.Sum{R: []byte{10, 10}, Masked: fill(11)}) {
		t.Errorf("the last vote is %+v", last)
	}
	for size := range len(data) {
		if _, err := ListStoredVotes(disk.LogState{Votes: []disk.VoteRecord{{Key: 1, Data: data[:size]}}}); err == nil {
			t.Errorf("the first %d bytes decode without an error", size)
		}
	}
}

func FuzzReadRecord(f *testing.F) {
	seed, _ := hex.DecodeString(pinnedRecord)
	f.Add(seed)
	f.Fuzz(func(t *testing.T, data []byte) {
		var b ballot
		d := codec.NewDecoder(data)
		if b.id, b.vote = readRecord(&d); d.Finish() == nil && !bytes.Equal(b.encodeRecord(), data) {
			t.Errorf("%x encodes again as %x", data, b.encodeRecord())
		}
	})
}

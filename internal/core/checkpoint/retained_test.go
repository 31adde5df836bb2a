package checkpoint

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// baseLog is an empty log that follows the entry at checkpointIndex.
type baseLog struct {
	disk.Log
	term uint64
}

func (l baseLog) Load() (disk.LogState, error) {
	return disk.LogState{BaseIndex: checkpointIndex, BaseTerm: l.term}, nil
}

// newRetainedTransfer returns a transfer whose sources have no snapshot. The first two have retained the same checkpoint.
func newRetainedTransfer(logTerm uint64) (x *transfer, spools *[2]memorydisk.Spool) {
	state, spools := newLongState(), new([2]memorydisk.Spool)
	x = newTransfer(64, state, state, state)
	x.drainTasks()
	x.fetcher.after, x.fetcher.RetainedAfter = checkpointIndex+10, checkpointIndex-1
	for i, node := range x.nodes {
		if mustSucceed(x.sources[node].Close()); i < len(spools) {
			first := newTransfer(64, state, state, state)
			first.fetcher.Resume(0, &spools[i], 0)
			first.run()
			first.fetcher.RetainSpool()
			x.sources[node].LoadRetained(spools[i].OpenRetained(), baseLog{term: logTerm})
		}
	}
	return x, spools
}

func TestRetainedCheckpointNeedsThreeSignaturesAndANewerIndex(t *testing.T) {
	x, _ := newRetainedTransfer(1)
	if x.run() != Verified || !slices.Equal(x.installed.records, listRecords(newLongState())) {
		t.Fatalf("failure is %v, with %d records", x.fetcher.GetFailure(), len(x.installed.records))
	}
	for name, edit := range map[string]func(*transfer, *peerproto.CheckpointCertificate){
		"two signers":      func(_ *transfer, c *peerproto.CheckpointCertificate) { c.Signers = c.Signers.Without(1) },
		"copied signature": func(_ *transfer, c *peerproto.CheckpointCertificate) { c.Signatures[0] = c.Signatures[1] },
		"other term":       func(_ *transfer, c *peerproto.CheckpointCertificate) { c.Offer.Term++ },
		"old index":        func(x *transfer, _ *peerproto.CheckpointCertificate) { x.fetcher.RetainedAfter = checkpointIndex },
	} {
		x, _ := newRetainedTransfer(1)
		for _, node := range x.nodes[:2] {
			edit(x, x.sources[node].certificate)
		}
		if result := x.run(); result != Failed || x.fetcher.HasStartedDownload() {
			t.Errorf("%s: state is %d, expected Failed before a download", name, result)
		}
	}
}

func TestRetainedCheckpointOfAnotherLogIsRemoved(t *testing.T) {
	if x, spools := newRetainedTransfer(2); x.run() != Failed || spools[0].OpenRetained().ReadRecordAt(0) != nil {
		t.Error("a checkpoint that the log does not continue was served or kept")
	}
}

func TestSourceWithdrawsARetainedCheckpointThatLacksAChunk(t *testing.T) {
	x, spools := newRetainedTransfer(1)
	spools[0].Retained[5] = nil
	if x.run() != Failed || x.sources[x.nodes[0]].certificate != nil || x.sources[x.nodes[1]].certificate == nil {
		t.Errorf("failure is %v, expected only the first source to withdraw its checkpoint", x.fetcher.GetFailure())
	}
}

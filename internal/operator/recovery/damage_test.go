package recovery

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// newIncompleteReport describes a log of term 2 that has only its base.
func newIncompleteReport(p *Participant, baseIndex uint64) *Report {
	report := newReport(p, baseIndex)
	log := &report.Logs[0]
	log.IsMember, log.IsIncomplete, log.BaseIndex, log.CommitIndex = false, true, baseIndex, baseIndex
	return signReport(p, report)
}

func TestCommittedEntriesOutrankAShorterLogWithALaterTerm(t *testing.T) {
	p := newParticipants()
	for lastIndex, expected := range map[uint64]cluster.NodeID{35: p[2].node, 250: p[2].node, 251: p[1].node} {
		backup := newReport(p[1], lastIndex)
		backup.Logs[0].Term, backup.Logs[0].LastTerm = 3, 3
		approval := approve(t, p[0], newIncompleteReport(p[0], 100), signReport(p[1], backup), newIncompleteReport(p[2], 251), newIncompleteReport(p[3], 200))
		if actual := approval.Plans[0].GetSourceNode(); actual != expected {
			t.Errorf("with a backup of %d entries the source is %s, expected %s", lastIndex, actual, expected)
		}
	}
}

func TestCommittedEntriesOutrankALongerLogOfReplacedOnes(t *testing.T) {
	p, store := newParticipants(), newMemoryStore(1, "ab")
	for index := uint64(3); index <= 9; index++ {
		store.stored.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: index, Term: 2, Data: logformat.EncodeEntry(int64(100*index), nil)}}}, func(error) {})
	}
	store.stored.Sync()
	longer, err := p[0].InspectStore(store, nil)
	if err != nil {
		t.Fatal(err)
	}
	for commitTime, expected := range map[uint64]cluster.NodeID{500: p[0].node, 900: p[0].node, 901: p[1].node} {
		damaged := newIncompleteReport(p[1], 5)
		damaged.Logs[0].CommitTime = commitTime
		if actual := approve(t, p[0], longer, signReport(p[1], damaged)).Plans[0].GetSourceNode(); actual != expected {
			t.Errorf("with commit time %d the source is %s, expected %s", commitTime, actual, expected)
		}
	}
}

func TestNodeWithAnIncompleteLogNeedsACopy(t *testing.T) {
	p := newParticipants()
	source := newReport(p[1], 9)
	source.Logs[0].BaseIndex, source.Logs[0].CommitIndex = 5, 9
	for _, baseIndex := range []uint64{8, 9} {
		if nodes := approve(t, p[0], newIncompleteReport(p[0], baseIndex), signReport(p[1], source)).LaggingNodes; !slices.Equal(nodes, []string{"1.1"}) {
			t.Errorf("base index %d: LaggingNodes = %v, expected node 1.1", baseIndex, nodes)
		}
	}
}

func TestLogsThatMayMatchAnInexactTermAreQuarantined(t *testing.T) {
	p := newParticipants()
	report := inspectLogs(t, p, "abc", nil)[0]
	commitIndex := report.Logs[0].CommitIndex
	for baseIndex, expectedCount := range map[uint64]int{commitIndex - 1: 0, commitIndex: 1, commitIndex + 1: 1} {
		source := newIncompleteReport(p[1], baseIndex)
		source.Logs[0].LastIndex = 20
		reports := []*Report{report, signReport(p[1], source)}
		approvals := []*SignedPlan{approve(t, p[0], reports...), approve(t, p[1], reports...), approve(t, p[2], reports...)}
		plans, err := p[0].combineApprovals(approvals)
		if err != nil {
			t.Fatal(err)
		}
		var result Result
		_, err = p[0].prepareShard(newMemoryStore(1, "abc"), 0, plans[0], &result)
		if lagging := approvals[0].LaggingNodes; err != nil || result.QuarantinedCount != expectedCount || len(lagging) != expectedCount {
			t.Errorf("base index %d: result = %+v, LaggingNodes = %v, error = %v, expected %d replicas to be replaced", baseIndex, result, lagging, err, expectedCount)
		}
	}
}

func TestApplyNamesShardsWhoseDroppedPaymentsMayBeUnlisted(t *testing.T) {
	const logs = "axx axx axx ay ay"
	for isIncomplete, expected := range map[bool][]cluster.Shard{false: nil, true: {0}} {
		p := newParticipantsWithDirectories(t)
		reports := inspectLogs(t, p, logs, inspectLogs(t, p, logs, nil))
		reports[4].Logs[0].IsIncomplete = isIncomplete
		reports[4] = signReport(p[4], reports[4])
		approvals := []*SignedPlan{approve(t, p[0], reports...), approve(t, p[1], reports...), approve(t, p[2], reports...)}
		if result, err := p[1].ApplyToStore(emptyStore{}, nil, approvals); err != nil || !slices.Equal(result.PartlyListedShards, expected) {
			t.Errorf("PartlyListedShards = %v, error = %v, expected %v", result.PartlyListedShards, err, expected)
		}
	}
}

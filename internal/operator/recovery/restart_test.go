package recovery

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/replica"
)

func TestSecondRecoveryIgnoresPlaceholder(t *testing.T) {
	p := newParticipants()
	for _, test := range []struct {
		logs                []string
		expectedSourceIndex int
	}{
		{[]string{"a", "abc"}, 1},
		{[]string{"abc", "a"}, 0},
	} {
		stores := []memoryStore{newMemoryStore(1, test.logs[0]), newMemoryStore(2, test.logs[1])}
		inspectStore := func(index int) *Report {
			report, err := p[index].InspectStore(stores[index], nil)
			if err != nil {
				t.Fatal(err)
			}
			return report
		}
		first := approve(t, p[0], inspectStore(0), inspectStore(1)).Plans[0]
		write, err := replica.BuildTruncatingRejoinWrite(stores[0].stored.Log(), inspectStore(0).Logs[0].CommitIndex, first.Term)
		if err != nil {
			t.Fatal(err)
		}
		stores[0].stored.Log().Append(write, func(error) {})
		stores[0].stored.Sync()

		reports := []*Report{inspectStore(0), inspectStore(1)}
		plans, err := p[0].combineApprovals([]*SignedPlan{approve(t, p[0], reports...), approve(t, p[1], reports...), approve(t, p[2], reports...)})
		if err != nil {
			t.Fatal(err)
		}
		second, source := plans[0], p[test.expectedSourceIndex]
		if second.GetSourceNode() != source.node || second.Index != first.Index {
			t.Fatalf("logs %q: plan = %+v, expected node %s and index %d", test.logs, second.Plan, source.node, first.Index)
		}
		write, err = replica.BuildRecoveryWrite(source.getScope(0), source.node, stores[test.expectedSourceIndex].stored.Log(), second.convert(), second.signatures)
		if err != nil || write.HardState.Commit != first.Index {
			t.Errorf("logs %q: commit index = %d, error = %v, expected %d", test.logs, write.HardState.Commit, err, first.Index)
		}
	}
}

func TestUnadmittedVoterCountsOnlyWithThreeOthers(t *testing.T) {
	p := newParticipants()
	joining := newReport(p[0], 9, 9, 9)
	joining.Logs[1].NeedsAdmission = true
	joining.Signature = p[0].signStatement(joining.buildStatement())
	reports := []*Report{joining, newReport(p[1], 9, 9, 9), newReport(p[2], 9, 9, 9), newReport(p[3], 9, 9, 9)}
	if plans := approve(t, p[0], reports[:3]...).Plans; len(plans) != 1 || plans[0].Shard != 1 {
		t.Errorf("three voters: plans = %+v, expected one for shard 1", plans)
	}
	if approval, err := p[0].Approve(reports, 0); err == nil {
		t.Errorf("four voters: plans = %+v, expected none", approval.Plans)
	}
}

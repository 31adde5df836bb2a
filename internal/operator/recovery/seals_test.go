package recovery

import (
	"encoding/base64"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func newDroppedSeal(requestID string) logformat.DroppedSeal {
	return logformat.DroppedSeal{Business: "acme", Wallet: "w", RequestID: requestID, Payee: api.Address{Chain: api.ChainSolana}, Amount: 1}
}

// inspectFork returns the reports of operators 1 to 3 on one side of a fork, and of 4 and 5 on the other.
func inspectFork(t *testing.T, p []*Participant) []*Report {
	const logs = "axx axx axx ay ay"
	return inspectLogs(t, p, logs, inspectLogs(t, p, logs, nil))
}

// approveEdited signs each of reports again.
func approveEdited(t *testing.T, p []*Participant, reports []*Report, banned cluster.OperatorSet, previous ...*SignedPlan) *SignedPlan {
	t.Helper()
	for _, report := range reports {
		signReport(p[report.Operator-1], report)
	}
	approval, err := approveWithFirstSource(p[1], reports, banned, previous...)
	if err != nil {
		t.Fatal(err)
	}
	return approval
}

func TestSealsAreHeldUnlessEveryOtherSealIsKnown(t *testing.T) {
	keepReports, openSeals := func([]*Report) {}, []api.Hash{{1}}
	droppedSeal := newDroppedSeal("order")
	droppedSeal.ID = openSeals[0]
	addMissedPlan := func(holdsSeals bool, seals Seals) func([]*Report) {
		return func(r []*Report) { r[2].AppliedPlans = []PreviousPlan{{Time: 1, HoldsSeals: holdsSeals, Seals: seals}} }
	}
	for name, test := range map[string]struct {
		firstOperator, lastOperator int
		banned                      cluster.OperatorSet
		editReports                 func([]*Report)
		expected                    bool
	}{
		"a loss":                           {2, 3, 0, keepReports, false},
		"a loss with a ban":                {2, 3, cluster.NewOperatorSet(1), keepReports, true},
		"a loss with only a backup":        {2, 2, 0, func(r []*Report) { r[1].IsRestored = true }, true},
		"a missed plan without the seal":   {2, 3, 0, addMissedPlan(false, Seals{}), true},
		"a missed plan that opened it":     {2, 3, 0, addMissedPlan(false, Seals{Committed: openSeals}), false},
		"a missed plan that held it":       {2, 3, 0, addMissedPlan(true, Seals{Committed: openSeals}), true},
		"a missed plan that dropped it":    {2, 3, 0, addMissedPlan(false, Seals{Committed: openSeals, Dropped: []logformat.DroppedSeal{droppedSeal}}), true},
		"a fork with all reports":          {1, 5, 0, keepReports, false},
		"a fork with all but a banned one": {2, 5, cluster.NewOperatorSet(1), keepReports, false},
		"a fork with a missing report":     {2, 5, 0, keepReports, true},
		"a fork with a rebuilt replica":    {1, 5, 0, func(r []*Report) { r[4].Logs[0].Replica++ }, true},
		"a fork with a damaged log":        {1, 5, 0, func(r []*Report) { r[4].Logs[0].IsIncomplete = true }, true},
	} {
		p := newParticipants()
		reports := inspectFork(t, p)
		reports[1].Logs[0].OpenSeals = openSeals
		test.editReports(reports)
		if plan := approveEdited(t, p, reports[test.firstOperator-1:test.lastOperator], test.banned).Plans[0]; plan.HoldsSeals != test.expected || plan.Hash == (api.Hash{}) {
			t.Errorf("%s: HoldsSeals = %t and Hash = %s, expected %t and that of a freeze", name, plan.HoldsSeals, plan.Hash, test.expected)
		}
	}
}

func TestUnfinishedRecoveryProvesNoSealCommitted(t *testing.T) {
	p := newParticipants()
	for isUnfinished, expected := range map[bool][]api.Hash{false: {{1}, {2}}, true: {{1}}} {
		source, other := newReport(p[0], 9), newReport(p[1], 8)
		source.Logs[0].OpenSeals = []api.Hash{{1}}
		other.Logs[0].OpenSeals, other.Logs[0].IsRecoveryUnfinished = []api.Hash{{1}, {2}}, isUnfinished
		if actual := approveEdited(t, p, []*Report{source, other}, 0).Plans[0].Seals.Committed; !slices.Equal(actual, expected) {
			t.Errorf("IsRecoveryUnfinished = %t: the committed seals are %v, expected %v", isUnfinished, actual, expected)
		}
	}
}

func TestRestartedRecoveryKeepsTheSealsOfTheFirstPlan(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	expected := Seals{Committed: []api.Hash{{1}}, Dropped: []logformat.DroppedSeal{newDroppedSeal("first"), newDroppedSeal("second")}}
	reports[0].Logs[0].OpenSeals, reports[0].Logs[0].ForkSeals = expected.Committed, []logformat.DroppedSeal{newDroppedSeal("kept")}
	reports[3].Logs[0].ForkSeals, reports[4].Logs[0].ForkSeals = expected.Dropped[:1], expected.Dropped
	first := approveEdited(t, p, reports, 0)
	unfinished := newReport(p[1], 9)
	unfinished.Logs[0].RecoveryTime, unfinished.Logs[0].IsRecoveryUnfinished = first.Plans[0].Time, true
	if actual := approveEdited(t, p, []*Report{unfinished}, 0, first).Plans[0].Seals.Dropped; !slices.Equal(actual, expected.Dropped) {
		t.Errorf("after an unfinished recovery, the dropped seals are %+v, expected %+v", actual, expected.Dropped)
	}
	for _, approval := range []*SignedPlan{first, approveEdited(t, p, reports[1:2], 0, first)} {
		if actual := approval.Plans[0].Seals; !reflect.DeepEqual(actual, expected) {
			t.Errorf("the seals are %+v, expected %+v", actual, expected)
		}
	}
}

func TestPlanNeedsEverySealOfADroppedLog(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	reports[0].Logs[0].HasMoreForkSeals = true
	approveEdited(t, p, reports, 0)
	reports[4].Logs[0].HasMoreForkSeals = true
	signReport(p[4], reports[4])
	if _, err := approveWithFirstSource(p[0], reports, 0); !strings.Contains(fmt.Sprint(err), "drops the log of node 5.1") {
		t.Errorf("Approve = %v, expected an error that names the node", err)
	}
}

func TestLargePlanPutsEverySealIntoSignedEntries(t *testing.T) {
	slowtest.SkipIfShort(t)
	p := newParticipants()
	reports := inspectFork(t, p)
	log := &reports[4].Logs[0]
	for number := range logformat.MaxCommittedSeals + 1 {
		if log.OpenSeals = append(log.OpenSeals, api.Hash{byte(number), byte(number >> 8), byte(number >> 16)}); number < 30_000 {
			log.ForkSeals = append(log.ForkSeals, newDroppedSeal(fmt.Sprintf("%0*d", api.MaxIDLength, number)))
		}
	}
	approvals := []*SignedPlan{approveEdited(t, p, reports, 0), approve(t, p[0], reports...), approve(t, p[2], reports...)}
	store, plan := newMemoryStore(1, "axx"), approvals[0].Plans[0]
	plans, err := p[0].combineApprovals(approvals)
	if err != nil {
		t.Fatal(err)
	}
	entries, err := p[0].buildEntries(store, plans[0])
	if err != nil || len(entries) != 2 || !plan.HoldsSeals {
		t.Fatalf("the plan has %d entries, error %v and HoldsSeals = %t, expected 2 and true", len(entries), err, plan.HoldsSeals)
	}
	var seals []logformat.DroppedSeal
	for _, entry := range entries {
		commands, err := new(logformat.CommandDecoder).DecodeCommands(entry.Data)
		if err != nil || len(entry.Data) > replica.MaxEntryBytes {
			t.Fatalf("entry %d has %d bytes and error %v, expected at most %d", entry.Index, len(entry.Data), err, replica.MaxEntryBytes)
		}
		command := commands[len(commands)-1].(*logformat.Recovery)
		if command.Index != entry.Index || !verifySignature(p[0].manifest, 3, command.AppendStatement(nil, p[0].clusterID, 0), command.Signatures[2][:]) {
			t.Errorf("entry %d lacks a signed command for its index", entry.Index)
		}
		seals = append(seals, command.DroppedSeals...)
	}
	if !slices.Equal(seals, log.ForkSeals) {
		t.Errorf("the entries have %d seals, expected the report's %d", len(seals), len(log.ForkSeals))
	}
}

func TestApproveRejectsAnInvalidSeal(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	reports[4].Logs[0].ForkSeals = []logformat.DroppedSeal{newDroppedSeal("two words")}
	signReport(p[4], reports[4])
	if _, err := p[0].Approve(reports, 0); !strings.Contains(fmt.Sprint(err), "report of node 5.1: fork_seals of shard 0: request_id") {
		t.Errorf("Approve = %v, expected an error that names the node and the field", err)
	}
}

func TestApprovalOfAnEarlierReleaseCountsOnlyAsHistory(t *testing.T) {
	for _, format := range []string{"cuvane-recovery-approval-v3", "cuvane-recovery-approval-v4"} {
		t.Run(format, func(t *testing.T) { checkReleasedApproval(t, format) })
	}
}

func checkReleasedApproval(t *testing.T, format string) {
	p := newParticipantsWithDirectories(t)
	statement := fmt.Sprintf(`{"format":%q,"cluster_id":"%s","operator":1,"plans":[{"shard":0,"term":7,"time":5,"loss_time":3,"refusal_time":4}],"signature":null}`,
		format, api.Hash(p[0].clusterID))
	text := strings.Replace(statement, "null", `"`+base64.StdEncoding.EncodeToString(p[0].signStatement([]byte(statement)))+`"`, 1)
	var released, edited SignedPlan
	if json.Unmarshal([]byte(text), &released) != nil || json.Unmarshal([]byte(strings.Replace(text, `"refusal_time":4`, `"refusal_time":9`, 1)), &edited) != nil {
		t.Fatalf("%s is not JSON", text)
	}
	reports := inspectLogs(t, p, "ab", nil)
	if _, err := p[1].Approve(reports, 0, &edited); !strings.Contains(fmt.Sprint(err), "signature on the file is invalid") {
		t.Errorf("Approve = %v, expected an error about the edited approval", err)
	}
	if plan := writeApproval(t, p[1], reports, &released).Plans[0]; !plan.HasMissedRecovery || plan.LossTime != 3 {
		t.Errorf("plan = %+v, expected HasMissedRecovery and LossTime 3", plan)
	}
	if report, err := p[1].Inspect(nil, ""); err != nil || len(report.AppliedPlans) != 1 {
		t.Errorf("report = %+v with error %v, expected the stored copy's plan", report, err)
	}
	if _, err := p[1].Apply([]*SignedPlan{&released}); !strings.Contains(fmt.Sprint(err), "an earlier release") {
		t.Errorf("Apply = %v, expected an error that names the release", err)
	}
}

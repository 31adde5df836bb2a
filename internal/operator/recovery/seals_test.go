package recovery

import (
	"crypto/ed25519"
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
	approval, err := p[1].Approve(reports, banned, previous...)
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
		"a loss":                            {2, 3, 0, keepReports, false},
		"a loss with a ban":                 {2, 3, cluster.NewOperatorSet(1), keepReports, true},
		"a loss with only a backup":         {2, 2, 0, func(r []*Report) { r[1].IsRestored = true }, true},
		"a missed plan without the seal":    {2, 3, 0, addMissedPlan(false, Seals{}), true},
		"a missed plan that opened it":      {2, 3, 0, addMissedPlan(false, Seals{Committed: openSeals}), false},
		"a missed plan that held it":        {2, 3, 0, addMissedPlan(true, Seals{Committed: openSeals}), true},
		"a missed plan that dropped it":     {2, 3, 0, addMissedPlan(false, Seals{openSeals, []logformat.DroppedSeal{droppedSeal}}), true},
		"a fork with all reports":           {1, 5, 0, keepReports, false},
		"a fork with all but a banned one":  {2, 5, cluster.NewOperatorSet(1), keepReports, false},
		"a fork with a missing report":      {2, 5, 0, keepReports, true},
		"a fork with a rebuilt replica":     {1, 5, 0, func(r []*Report) { r[4].Logs[0].Replica++ }, true},
		"a fork with too many to be listed": {1, 5, 0, func(r []*Report) { r[4].Logs[0].HasMoreForkSeals = true }, true},
	} {
		p := newParticipants()
		reports := inspectFork(t, p)
		reports[1].Logs[0].OpenSeals = openSeals
		test.editReports(reports)
		if plan := approveEdited(t, p, reports[test.firstOperator-1:test.lastOperator], test.banned).Plans[0]; plan.HoldsSeals != test.expected || !plan.MayLosePayments() {
			t.Errorf("%s: HoldsSeals = %t and MayLosePayments = %t, expected %t and true", name, plan.HoldsSeals, plan.MayLosePayments(), test.expected)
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
	for _, approval := range []*SignedPlan{first, approveEdited(t, p, reports[1:2], 0, first)} {
		if actual := approval.Plans[0].Seals; !reflect.DeepEqual(actual, expected) {
			t.Errorf("the seals are %+v, expected %+v", actual, expected)
		}
	}
}

func TestLargestPlanFitsAnEntry(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	log := &reports[4].Logs[0]
	for number := range logformat.MaxCommittedSeals + 1 {
		if log.OpenSeals = append(log.OpenSeals, api.Hash{byte(number), byte(number >> 8), byte(number >> 16)}); number < 30_000 {
			log.ForkSeals = append(log.ForkSeals, newDroppedSeal(fmt.Sprintf("%0*d", api.MaxIDLength, number)))
		}
	}
	plan := approveEdited(t, p, reports, 0).Plans[0]
	const freezeSize = 1 << 10
	if size := len(logformat.AppendRecovery(nil, plan.buildCommand())); size > replica.MaxEntryBytes-freezeSize || !plan.HasUnlistedSeals {
		t.Errorf("the command has %d bytes and HasUnlistedSeals = %t, expected at most %d and true", size, plan.HasUnlistedSeals, replica.MaxEntryBytes-freezeSize)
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
	p := newParticipantsWithDirectories(t)
	statement := fmt.Sprintf(`{"format":%q,"cluster_id":"%s","operator":1,"plans":[{"shard":0,"term":7,"time":5,"loss_time":3,"refusal_time":4}],"signature":null}`,
		releasedApprovalFormat, api.Hash(p[0].clusterID))
	text := strings.Replace(statement, "null", `"`+base64.StdEncoding.EncodeToString(ed25519.Sign(p[0].keys.Identity, []byte(statement)))+`"`, 1)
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
	if report, err := p[1].Inspect(nil); err != nil || len(report.AppliedPlans) != 1 {
		t.Errorf("report = %+v with error %v, expected the stored copy's plan", report, err)
	}
	if _, err := p[1].Apply([]*SignedPlan{&released}, ""); !strings.Contains(fmt.Sprint(err), "an earlier release") {
		t.Errorf("Apply = %v, expected an error that names the release", err)
	}
}

package recovery

import (
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func newParticipantsWithDirectories(t *testing.T) []*Participant {
	t.Helper()
	participants := newParticipants()
	for _, p := range participants {
		directory := t.TempDir()
		p.settings = &config.Node{
			KeyFile: filepath.Join(directory, "operator.key"), AnchorFile: filepath.Join(directory, "anchor"), DataDir: filepath.Join(directory, "data"),
		}
	}
	return participants
}

// writeApproval uses a new output file.
func writeApproval(t *testing.T, p *Participant, reports []*Report, previous ...*SignedPlan) *SignedPlan {
	t.Helper()
	approval, err := p.WriteApproval(filepath.Join(t.TempDir(), "approval.json"), reports, 0, previous)
	if err != nil {
		t.Fatal(err)
	}
	return approval
}

func expectIgnoredApproval(t *testing.T, p *Participant, expectedPath string, reports ...*Report) {
	t.Helper()
	if _, err := p.WriteApproval(filepath.Join(t.TempDir(), "approval.json"), reports, 0, nil); !strings.Contains(fmt.Sprint(err), "the recovery in "+expectedPath) {
		t.Fatalf("WriteApproval = %v, expected an error that names %s", err, expectedPath)
	}
}

func TestSecondRecoveryWithinAnHourGetsALaterTime(t *testing.T) {
	for _, hasSlowClock := range []bool{false, true} {
		p := newParticipantsWithDirectories(t)
		reports := []*Report{newReport(p[0], 9)}
		first := writeApproval(t, p[1], reports)
		if hasSlowClock {
			p[0].now = func() time.Time { return time.Now().Add(-maxNewestReportAge / 2) }
			p[1].now = p[0].now // A report with the correct time would give a later plan without the stored approval.
			reports = []*Report{newReport(p[0], 9), newReport(p[1])}
		}
		expectIgnoredApproval(t, p[1], p[1].settings.KeyFile+approvedInfix, reports...)
		if second := writeApproval(t, p[1], reports, first).Plans[0]; second.Time <= first.Plans[0].Time || second.Term <= first.Plans[0].Term {
			t.Errorf("the second plan is %+v, expected a later time and term than in %+v", second, first.Plans[0])
		}
	}
}

func TestRecoveryAfterAFastClockWithoutStoredApprovalsGetsALaterTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := checkOrderAfterFastClocks(t, 1); err != nil {
			t.Error(err)
		}
	})
}

func TestRecoveryAfterTheApproversFastClockGetsALaterTime(t *testing.T) {
	knownbug.ExpectFailure(t, checkOrderAfterFastClocks(t, 2))
}

// checkOrderAfterFastClocks takes a first recovery with fastCount fast clocks: the reporter's, and then the approver's.
func checkOrderAfterFastClocks(t *testing.T, fastCount int) error {
	p := newParticipantsWithDirectories(t)
	for _, fast := range p[:fastCount] {
		fast.now = func() time.Time { return time.Now().Add(4 * time.Minute) }
	}
	first := writeApproval(t, p[1], []*Report{newReport(p[0], 9)}).Plans[0]
	p = newParticipantsWithDirectories(t)
	if second := writeApproval(t, p[1], []*Report{newReport(p[0], 9), newReport(p[1])}).Plans[0]; second.Time <= first.Time {
		return fmt.Errorf("the second plan has time %d, expected more than %d", second.Time, first.Time)
	}
	return nil
}

// The key file's directory is not writable.
func TestIntactVotersThatMissedARecoveryNeedAnother(t *testing.T) {
	p := newParticipantsWithDirectories(t)
	p[1].settings.KeyFile = filepath.Join(t.TempDir(), "missing", "operator.key")
	first := writeApproval(t, p[1], []*Report{newReport(p[0], 9)})
	reports := []*Report{newReport(p[2], 9, 9, 9), newReport(p[3], 9, 9, 9), newReport(p[4], 9, 9, 9)}
	expectIgnoredApproval(t, p[1], p[1].settings.AnchorFile+approvedInfix, reports...)
	if plans := writeApproval(t, p[1], reports, first).Plans; len(plans) != 1 || !plans[0].HasMissedRecovery {
		t.Errorf("plans = %+v, expected one with HasMissedRecovery", plans)
	}
}

func TestApprovalAtTheOutputPathCountsAsStored(t *testing.T) {
	p, path := newParticipantsWithDirectories(t), filepath.Join(t.TempDir(), "approval.json")
	if err := WriteFile(path, approve(t, p[1], newReport(p[0], 9))); err != nil {
		t.Fatal(err)
	}
	p[0].now = func() time.Time { return time.Now().Add(time.Second) }
	if _, err := p[1].WriteApproval(path, []*Report{newReport(p[0], 9)}, 0, nil); !strings.Contains(fmt.Sprint(err), "the recovery in "+path) {
		t.Errorf("WriteApproval = %v, expected an error that names %s", err, path)
	}
}

func TestReportOfAnEmptyNodeHoldsOnlyAppliedPlans(t *testing.T) {
	p := newParticipantsWithDirectories(t)
	reports := inspectLogs(t, p, "ab", nil)
	approvals := []*SignedPlan{writeApproval(t, p[1], reports), writeApproval(t, p[2], reports), writeApproval(t, p[3], reports)}
	before, beforeErr := p[1].Inspect(nil, "")
	_, applyErr := p[1].Apply(approvals)
	after, afterErr := p[1].Inspect(nil, "")
	if err := errors.Join(beforeErr, applyErr, afterErr); err != nil || len(before.AppliedPlans) > 0 {
		t.Fatalf("the report before Apply is %+v with error %v, expected no AppliedPlans", before, err)
	}
	if plan := writeApproval(t, p[2], append(inspectLogs(t, p, "abcd", nil), after)).Plans[0]; plan.LossTime != 'b' {
		t.Errorf("LossTime = %d, expected %d", plan.LossTime, 'b')
	}
}

func TestRemovedApprovalHasNoEffect(t *testing.T) {
	p := newParticipantsWithDirectories(t)
	reports := inspectLogs(t, p, "ab", nil)
	_, approveErr := p[1].WriteApproval(filepath.Join(t.TempDir(), "approval.json"), reports, cluster.NewOperatorSet(5), nil)
	paths, listErr := p[1].listStoredApprovals(approvedInfix)
	if err := errors.Join(approveErr, listErr, os.Remove(paths[0])); err != nil {
		t.Fatal(err)
	}
	if plan := writeApproval(t, p[1], reports).Plans[0]; plan.HasMissedRecovery || plan.HasUnknownStart() {
		t.Errorf("plan = %+v, expected a known start and no missed recovery", plan)
	}
}

// The second recovery continues the first one's log, and the third the original log.
func TestLossStartsAtTheFirstMissedRecovery(t *testing.T) {
	p := newParticipants()
	newRecoveredReport := func(description string, plan Plan) *Report {
		report := inspectLogs(t, p, description, nil)[0]
		report.Logs[0].RecoveryIndex, report.Logs[0].RecoveryTime = plan.Index, plan.Time
		return signReport(p[0], report)
	}
	first := approve(t, p[0], newRecoveredReport("ab", Plan{}))
	second := approve(t, p[0], newRecoveredReport("abm", first.Plans[0]))
	third, err := p[0].Approve([]*Report{newRecoveredReport("abcd", Plan{})}, 0, first, second)
	if err != nil {
		t.Fatal(err)
	}
	// This recovery of the original log is planned without the earlier ones.
	p[0].now = func() time.Time { return time.Now().Add(time.Minute) }
	independent := approve(t, p[0], newRecoveredReport("abcd", Plan{}))
	for _, test := range []struct {
		log      string
		plan     Plan
		previous []*SignedPlan
		expected uint64
	}{
		{"abcd", Plan{}, []*SignedPlan{first, second}, 'b'},
		{"abcd", Plan{}, []*SignedPlan{second}, earliestLogTime},
		{"ab", Plan{}, []*SignedPlan{first}, 'b'},
		{"abmn", first.Plans[0], []*SignedPlan{first, second}, 'm'},
		{"abmx", second.Plans[0], []*SignedPlan{first, second}, 'x'},
		{"abmn", first.Plans[0], []*SignedPlan{first, third}, earliestLogTime},
		{"abmx", second.Plans[0], []*SignedPlan{first, second, independent}, earliestLogTime},
		{"abmx", second.Plans[0], []*SignedPlan{second, third}, earliestLogTime},
	} {
		approval, err := p[0].Approve([]*Report{newRecoveredReport(test.log, test.plan)}, 0, test.previous...)
		if err != nil {
			t.Fatal(err)
		}
		if actual := approval.Plans[0].LossTime; actual != test.expected {
			t.Errorf("log %q after %d approvals: LossTime is %v, expected %v", test.log, len(test.previous), actual, test.expected)
		}
	}
}

func signReport(p *Participant, report *Report) *Report {
	report.Signature = p.signStatement(report.buildStatement())
	return report
}

func TestApproveNamesTheOperatorsThatMayKnowAMissedRecovery(t *testing.T) {
	p := newParticipants()
	reports := []*Report{newReport(p[0], 9, 9, 9), newReport(p[1], 9, 9, 9), newReport(p[2], 9, 9, 9), newReport(p[3]), newReport(p[4])}
	for reportCount, expected := range map[int]string{3: "operators [4 5] have no report", 4: "operators [5] have no report", 5: "no recovery is needed unless"} {
		_, err := p[0].Approve(reports[:reportCount], 0)
		if message := fmt.Sprint(err); !strings.Contains(message, expected) || reportCount < len(reports) && strings.Contains(message, "no recovery is needed") {
			t.Errorf("Approve with %d reports = %v, expected only the verdict %q", reportCount, err, expected)
		}
	}
}

func TestApproveRejectsReportedTermsAndTimesOutOfRange(t *testing.T) {
	p, hour := newParticipants(), uint64(time.Hour.Milliseconds())
	for name, modifyReport := range map[string]func(*Report){
		"plan time":     func(r *Report) { r.AppliedPlans = []PreviousPlan{{Term: 1, Time: r.Time + hour}} },
		"plan term":     func(r *Report) { r.AppliedPlans = []PreviousPlan{{Term: 1 << 40, Time: r.Time}} },
		"log term":      func(r *Report) { r.Logs[0].Term = maxPlausibleTerm + 1 },
		"last term":     func(r *Report) { r.Logs[0].LastTerm = maxLogTerm - 1 },
		"recovery time": func(r *Report) { r.Logs[0].RecoveryTime = r.Time + hour },
		"invalid term":  func(r *Report) { r.Logs[0].Term = math.MaxUint64 },
	} {
		honest, report := newReport(p[0], 9), newReport(p[4], 5)
		modifyReport(report)
		honest.AllowsOutOfRange = true
		for _, report.AllowsOutOfRange = range []bool{false, true} {
			_, err := p[0].Approve([]*Report{honest, signReport(p[4], report)}, 0)
			if isAllowed := report.AllowsOutOfRange && name != "invalid term"; isAllowed && err != nil || !isAllowed && !strings.Contains(fmt.Sprint(err), "report of node 5.1") {
				t.Errorf("%s with AllowsOutOfRange = %t: Approve = %v", name, report.AllowsOutOfRange, err)
			}
		}
	}
}

func TestApproveNamesUnplannedShardsAndSiblingsWithoutAReport(t *testing.T) {
	p := newParticipantsWithDirectories(t)
	p[0].settings.Peers = []config.Peer{{Operator: 2, Node: 1}, {Operator: 2, Node: 2}, {Operator: 5, Node: 2}}
	reports := []*Report{newReport(p[0], 9, 9), newReport(p[1], 9, 9), newReport(p[2], 9)}
	reports[0].Logs[1].Voters[2] = "3.2/1"
	approval := approve(t, p[0], signReport(p[0], reports[0]), reports[1], reports[2])
	if actual, expected := fmt.Sprint(p[0].ListUnplannedShards(approval), p[0].ListSiblingsWithoutReport(reports)), "[0] [2.2 3.2]"; actual != expected {
		t.Errorf("the unplanned shards and the siblings without a report are %s, expected %s", actual, expected)
	}
}

func TestInspectRejectsAStoredApprovalWithADamagedHeader(t *testing.T) {
	for expectedText, damage := range map[string]func(*SignedPlan){
		"cluster_id": func(a *SignedPlan) { a.ClusterID[0] ^= 1 },
		"signature":  func(a *SignedPlan) { a.Format = "cuvane-recovery-approval-v2" },
	} {
		p := newParticipantsWithDirectories(t)[0]
		approval := approve(t, p, newReport(p, 9))
		damage(approval)
		if err := p.storeApprovals(appliedInfix, approval); err != nil {
			t.Fatal(err)
		}
		if _, err := p.Inspect(nil, ""); !strings.Contains(fmt.Sprint(err), expectedText) {
			t.Errorf("Inspect = %v, expected an error with %q", err, expectedText)
		}
	}
}

func TestInspectIgnoresAChecksumFile(t *testing.T) {
	p := newParticipantsWithDirectories(t)[0]
	writeErr := os.WriteFile(p.settings.KeyFile+appliedInfix+"1.json.sha256", []byte("checksum"), 0o600)
	if _, err := p.Inspect(nil, ""); errors.Join(writeErr, err) != nil {
		t.Error(errors.Join(writeErr, err))
	}
}

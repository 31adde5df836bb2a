package recovery

import (
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// newForkedLogs describes the logs of operators 2, 3 and so on. Each letter is an applied entry, and the
// entries before a slash are certified.
func newForkedLogs(descriptions string) (logs []Log) {
	newHead := func(entries string) Head { return Head{Index: uint64(len(entries)), Hash: []byte(entries)} }
	for i, description := range strings.Fields(descriptions) {
		certified, rest, _ := strings.Cut(description, "/")
		logs = append(logs, Log{
			Replica: uint64(cluster.NewNodeID(cluster.Operator(i+2), 1))<<48 | 1, IsMember: true,
			Heads: []Head{newHead(certified + rest)}, Certified: newHead(certified), Voters: []string{"1.1/1", "2.1/1", "3.1/1", "4.1/1", "5.1/1"},
		})
	}
	for i := range logs {
		for _, other := range logs {
			for _, head := range []Head{other.getHead(), other.Certified} {
				logs[i].Compared = append(logs[i].Compared, ComparedHead{Head: head, IsOnLog: strings.HasPrefix(string(logs[i].getHead().Hash), string(head.Hash))})
			}
		}
	}
	return logs
}

func TestForkPlanKeepsAllThatMayHaveOpened(t *testing.T) {
	for _, test := range []struct {
		name, logs, expectedKept string
		mayLosePayments          bool
	}{
		{"three operators against a longer log", "/ayyyy /ax /ax /ax", "3.1 4.1 5.1", false},
		{"two certificates against a longer log", "a/yyyy a/yy ax/ ax/x", "4.1 5.1", true},
		{"two certificates against one", "ayy/ a/yy ax/ ax/", "4.1 5.1", true},
		{"a lagging replica is on both sides", "/a /ayy ax/ ax/", "2.1 4.1 5.1", false},
		{"the certified side has forked again", "/a /ayyy ax/p ax/q", "2.1 4.1", true},
		{"both sides are certified", "ay/ ay/ axx/ axx/", "4.1 5.1", true},
		{"an operator without a report may have helped the other side", "ay/ axx/ axx/", "3.1 4.1", true},
	} {
		_, plan, err := planFork(newForkedLogs(test.logs), cluster.NewOperatorSet(1))
		if err != nil || strings.Join(plan.Kept, " ") != test.expectedKept || plan.MayLosePayments != test.mayLosePayments {
			t.Errorf("%s: plan %+v with error %v, expected nodes %s and MayLosePayments = %t", test.name, plan, err, test.expectedKept, test.mayLosePayments)
		}
	}
}

// Each dishonest operator may have signed on both sides, and reported only the kept one.
func TestForkPlanAssumesTwoDishonestOperators(t *testing.T) {
	for _, test := range []struct {
		logs            string
		bannedCount     int
		mayLosePayments bool
	}{
		{"ax/ ax/ ax/ ay/", 0, true},
		{"ax/ ax/ a/y a/y", 0, true},
		{"ax/ ax/ ax/ a/y", 0, false},
		{"ax/ ax/ ax/ ay/", 1, true},
		{"ax/ ax/ a/y a/y", 1, true},
		{"ax/ ax/ ax/ a/y", 1, false},
		{"ax/ ax/ ax/ ay/", 2, true},
		{"ax/ ax/ ax/ a/y", 2, false},
	} {
		logs := newForkedLogs(test.logs)
		first := logs[0]
		first.Replica = uint64(cluster.NewNodeID(1, 1))<<48 | 1
		banned := cluster.NewOperatorSet([]cluster.Operator{1, 2}[:test.bannedCount]...)
		if _, plan, err := planFork(append([]Log{first}, logs...)[test.bannedCount:], banned); err != nil || plan.MayLosePayments != test.mayLosePayments {
			t.Errorf("%+v: plan %+v with error %v", test, plan, err)
		}
	}
}

func TestForkPlanDistrustsOperatorsThatLostData(t *testing.T) {
	for name, edit := range map[string]func(logs []Log){
		"two operators were rebuilt":       func(logs []Log) { logs[1].Replica, logs[2].Replica = logs[1].Replica+1, logs[2].Replica+1 },
		"the dropped side has a signature": func(logs []Log) { logs[3].Signed = logs[3].getHead() },
	} {
		logs := newForkedLogs("ax/ ax/ ax/ a/y")
		edit(logs)
		if _, plan, err := planFork(logs, cluster.NewOperatorSet(1)); err != nil || !plan.MayLosePayments {
			t.Errorf("%s: plan %+v with error %v, expected MayLosePayments", name, plan, err)
		}
	}
}

func TestForkPlanFreezesWithoutReportOfDroppedSide(t *testing.T) {
	for _, test := range []struct {
		name, logs    string
		restoredCount int
	}{
		{"two operators have no report", "ax/ ax/", 0},
		{"two operators restored backups", "a/ a/ ax/ ax/", 2},
		{"two operators were rolled back with their anchors", "a/ a/ ax/ ax/", 0},
	} {
		logs := newForkedLogs(test.logs)
		for i := range test.restoredCount {
			logs[i].IsMember = false
		}
		if _, plan, err := planFork(logs, cluster.NewOperatorSet(1)); err != nil || !plan.MayLosePayments || len(plan.Kept) != len(logs) {
			t.Errorf("%s: plan %+v with error %v, expected MayLosePayments and all nodes in Kept", test.name, plan, err)
		}
	}
}

// Operators 2 to 4 have the log from before a recovery at time 100, and operator 5 the recovered one.
func TestOnlyAConfirmedRecoverySupersedesALog(t *testing.T) {
	applied := []PreviousPlan{{Time: 100}}
	for _, test := range []struct {
		name                            string
		otherWitnessCount, voterCount   int
		previous                        []PreviousPlan
		earlierTime, earlierCommitIndex uint64
		expectedKept                    string
	}{
		{"three operators know of it", 2, 5, nil, 90, 30, "5.1"},
		{"two may have invented it", 1, 5, nil, 90, 30, "2.1 3.1 4.1"},
		{"the approver has its approval", 0, 5, applied, 90, 30, "5.1"},
		{"its log has never served", 3, 1, nil, 90, 30, "2.1 3.1 4.1"},
		{"the earlier log has run briefly since", 3, 5, nil, 110, 10, "5.1"},
		{"the earlier log has run for longer since", 3, 5, nil, 110, 30, "2.1 3.1 4.1"},
	} {
		logs := newForkedLogs("ax/ ax/ ax/ ayy/")
		var reports []*Report
		for i := range logs[:3] {
			logs[i].CommitTime, logs[i].CommitIndex = test.earlierTime, test.earlierCommitIndex
			if i < test.otherWitnessCount {
				reports = append(reports, &Report{Operator: logs[i].getNode().Operator(), AppliedPlans: applied})
			}
		}
		logs[3].RecoveryTime, logs[3].CommitIndex, logs[3].Voters = 100, 20, logs[3].Voters[:test.voterCount]
		confirmRecoveries(logs, append(reports, &Report{Operator: 5, Logs: logs[3:]}), test.previous)
		if _, plan, err := planFork(logs, 0); err != nil || strings.Join(plan.Kept, " ") != test.expectedKept {
			t.Errorf("%s: plan %+v with error %v, expected nodes %s", test.name, plan, err, test.expectedKept)
		}
	}
}

// The log has had no voters since its recoveries at times 300 and 400. It had served after the one at time 100.
func TestUnservedLogLacksOnlyTheRecoveriesThatItsPlansSkip(t *testing.T) {
	plans := []Plan{{Time: 100}, {Time: 300, Origin: Origin{100, 100}}, {Time: 400, Origin: Origin{300, 100}}}
	released := &SignedPlan{header: header{Format: releasedApprovalFormat}, Plans: []Plan{{Time: 100}, {Time: 400, Origin: Origin{RecoveryTime: 100}}}}
	for name, test := range map[string]struct {
		approval *SignedPlan
		expected []uint64
	}{
		"all plans":       {&SignedPlan{Plans: plans}, []uint64{200, 350, 500}},
		"the last plan":   {&SignedPlan{Plans: plans[2:]}, []uint64{350, 500}},
		"no plan":         {&SignedPlan{}, []uint64{500}},
		"earlier release": {released, []uint64{200, 300, 350, 500}},
	} {
		logs := []Log{{RecoveryTime: 400}}
		confirmRecoveries(logs, nil, listPreviousPlans([]*SignedPlan{test.approval}))
		actual := slices.DeleteFunc([]uint64{50, 100, 200, 300, 350, 400, 500}, func(servedTime uint64) bool {
			return !logs[0].isSupersededBy(Log{servedRecoveryTime: servedTime})
		})
		if !slices.Equal(actual, test.expected) {
			t.Errorf("%s: the recoveries at times %v supersede the log, expected %v", name, actual, test.expected)
		}
	}
}

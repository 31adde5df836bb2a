package recovery

import (
	"errors"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/node/storage/storagetest"
)

func TestForkNeedsANamedSource(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	if _, err := p[0].Approve(reports, 0); !errors.Is(err, ErrSourceRequired) {
		t.Errorf("Approve = %v, expected %v", err, ErrSourceRequired)
	}
	for source, expectedKept := range map[string]string{"2.1": "1.1 2.1 3.1", "5.1": "4.1 5.1"} {
		p[0].Sources.Default = source
		if plan := approve(t, p[0], reports...).Plans[0]; plan.GetSourceName() != source || strings.Join(plan.Fork.Kept, " ") != expectedKept {
			t.Errorf("the plan continues from %s and keeps %v, expected %s and %s", plan.GetSourceName(), plan.Fork.Kept, source, expectedKept)
		}
	}
}

func TestSourceIsTheLongestCopyOfTheNamedSide(t *testing.T) {
	const logs = "axxx axxx ay ayy"
	p := newParticipants()
	reports := inspectLogs(t, p, logs, inspectLogs(t, p, logs, nil))
	p[0].Sources.Default = "3.1,4.1"
	if plan := approve(t, p[0], reports...).Plans[0]; plan.GetSourceName() != "4.1" || strings.Join(plan.Fork.Kept, " ") != "3.1 4.1" {
		t.Errorf("the plan continues from %s and keeps %v, expected 4.1 and both named copies", plan.GetSourceName(), plan.Fork.Kept)
	}
}

func TestShardWithoutASourceStaysDown(t *testing.T) {
	p := newParticipants()[0]
	p.Sources.ByShard = map[cluster.Shard]string{1: noSource}
	if approval := approve(t, p, newReport(p, 9, 9, 9)); len(approval.Plans) != 2 || !reflect.DeepEqual(approval.LostShards, []cluster.Shard{1}) {
		t.Errorf("the plans are %+v and the lost shards %v, expected two plans and shard 1", approval.Plans, approval.LostShards)
	}
}

func TestSourceMustNotSwitchToARejectedManifest(t *testing.T) {
	p := newParticipants()
	reports := inspectFork(t, p)
	reports[4].Logs[0].HasRejectedSwitch, p[0].Sources.Default = true, "5.1"
	signReport(p[4], reports[4])
	if _, err := p[0].Approve(reports, 0); !strings.Contains(fmt.Sprint(err), "switches to a manifest that chain.json lacks") {
		t.Errorf("Approve = %v, expected an error about the manifest", err)
	}
}

// Its dropped side has only operator 5, which cannot have signed.
func TestHarmlessForkFreezes(t *testing.T) {
	p := newParticipants()
	reports := inspectForkWithoutLoss(t, p)
	plans, err := p[0].combineApprovals([]*SignedPlan{approveEdited(t, p, reports, 0), approve(t, p[0], reports...), approve(t, p[2], reports...)})
	storagetest.MustSucceed(t, err)
	entries, err := p[0].buildEntries(newMemoryStore(1, "axx"), plans[0])
	storagetest.MustSucceed(t, err)
	commands, err := new(logformat.CommandDecoder).DecodeCommands(entries[0].Data)
	storagetest.MustSucceed(t, err)
	if _, isFreeze := commands[0].(*logformat.FreezeAll); !isFreeze {
		t.Errorf("the first command is %T, expected a FreezeAll", commands[0])
	}
}

func TestSourceBehindAnotherCopyDropsThatCopy(t *testing.T) {
	const logs = "ab abcd"
	p := newParticipants()
	first := inspectLogs(t, p, logs, nil)
	compared := inspectLogs(t, p, logs, first)
	p[0].Sources.Default, p[1].Sources.Default = "1.1", "1.1"
	for expectedError, reports := range map[string][]*Report{"has not compared its log": first, "the same --source": compared} {
		if _, err := p[0].Approve(reports, 0); !strings.Contains(fmt.Sprint(err), expectedError) {
			t.Errorf("Approve = %v, expected an error with %q", err, expectedError)
		}
	}
	plan := approve(t, p[0], inspectLogs(t, p, logs, first)...).Plans[0]
	if plan.GetSourceName() != "1.1" || plan.Fork == nil || len(plan.Fork.DroppedHeads) != 1 || plan.LossTime != 'b' {
		t.Errorf("the plan is %+v with the fork %+v, expected that it drops the log of node 2.1 after time %d", plan, plan.Fork, 'b')
	}
}

func addQuarantinedLog(p *Participant, report *Report, name string, edit func(*Log)) *Report {
	log := report.Logs[0]
	log.Quarantine, log.Replica, log.IsMember = name, log.Replica+1, false
	edit(&log)
	report.Logs = append(report.Logs, log)
	return signReport(p, report)
}

func TestApproveProposesAQuarantinedCopyOnlyIfItIsAhead(t *testing.T) {
	p := newParticipants()
	for name, test := range map[string]struct {
		edit     func(*Log)
		expected string
	}{
		"longer":            {func(log *Log) { log.LastIndex++ }, "1.1/set-aside-x"},
		"equal":             {func(*Log) {}, "1.1"},
		"an earlier term":   {func(log *Log) { log.LastIndex, log.LastTerm = 20, 1 }, "1.1"},
		"halted and behind": {func(log *Log) { log.LastIndex, log.IsBlocked = 5, true }, "1.1"},
	} {
		approval, err := p[0].Approve([]*Report{addQuarantinedLog(p[0], newReport(p[0], 9), "set-aside-x", test.edit)}, 0)
		if err != nil || approval.Plans[0].GetSourceName() != test.expected {
			t.Errorf("%s: the approval is %+v with error %v, expected the source %s", name, approval, err, test.expected)
		}
	}
}

func TestApproveRejectsAFalseQuarantinedCopy(t *testing.T) {
	p := newParticipants()
	for name, isMember := range map[string]bool{"store": false, "set-aside-x/../../other": false, "set-aside-\x1b[2J": false, "set-aside-voter": true} {
		report := addQuarantinedLog(p[0], newReport(p[0], 9), name, func(log *Log) { log.IsMember = isMember })
		if _, err := p[0].Approve([]*Report{report}, 0); !strings.Contains(fmt.Sprint(err), "quarantine of shard 0") {
			t.Errorf("%q: Approve = %v, expected an error about that field", name, err)
		}
	}
}

func TestSourceMustNameAReportedCopy(t *testing.T) {
	p := newParticipants()
	for _, value := range []string{"2.1", "1=1.1", "7=1.1", "1.1,2.1", "0=1.1,", "none", "0=1.1/set-aside-x"} {
		var err error
		p[0].Sources, err = ParseSources([]string{value})
		storagetest.MustSucceed(t, err)
		if _, err := p[0].Approve([]*Report{newReport(p[0], 9)}, 0); !strings.Contains(fmt.Sprint(err), fmt.Sprintf("--source is %q", value)) {
			t.Errorf("%s: Approve = %v, expected an error that names the value", value, err)
		}
	}
}

func TestParseSources(t *testing.T) {
	expected := Sources{Default: "4.1", ByShard: map[cluster.Shard]string{0: "5.1", 12: "3.2/set-aside-x"}}
	if actual, err := ParseSources([]string{"0=5.1", "4.1", "12=3.2/set-aside-x"}); err != nil || !reflect.DeepEqual(actual, expected) {
		t.Errorf("ParseSources = %+v with error %v, expected %+v", actual, err, expected)
	}
	for _, values := range [][]string{{""}, {"4.1", "5.1"}, {"0=4.1", "0=5.1"}, {"0="}, {"x=4.1"}, {"-1=4.1"}, {"65536=4.1"}} {
		if _, err := ParseSources(values); err == nil {
			t.Errorf("ParseSources accepts %q", values)
		}
	}
}

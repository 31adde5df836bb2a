package recovery

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"
	"time"
)

func TestSecondRecoveryWithoutStoredApprovalsGetsALaterTime(t *testing.T) {
	now := time.Now()
	// resetParticipants gives p directories without any stored file. The clock of the first, which has the only log, is slow by lag.
	resetParticipants := func(p []*Participant, lag time.Duration) {
		for i, restored := range newParticipantsWithDirectories(t) {
			p[i].settings, p[i].now = restored.settings, func() time.Time { return now }
		}
		p[0].now = func() time.Time { return now.Add(-lag) }
	}
	inspect := func(p *Participant, lastIndexes ...uint64) *Report {
		report := newReport(p, lastIndexes...)
		if err := p.WriteReport(filepath.Join(t.TempDir(), "report.json"), report); err != nil {
			t.Fatal(err)
		}
		return report
	}
	p := newParticipants()
	resetParticipants(p, 0)
	firstReports := []*Report{inspect(p[0], 9), inspect(p[1])}
	first := writeApproval(t, p[1], firstReports).Plans[0]

	now = now.Add(2 * maxOtherReportAge)
	resetParticipants(p, maxNewestReportAge/2)
	slowReport := inspect(p[0], 9)
	for name, reports := range map[string][]*Report{"a slow clock": {slowReport}, "reused reports": firstReports} {
		if _, err := p[1].WriteApproval(filepath.Join(t.TempDir(), "approval.json"), reports, 0, nil); !strings.Contains(fmt.Sprint(err), "lack the latest one of node 2.1") {
			t.Errorf("%s: WriteApproval = %v, expected an error about the approver's report", name, err)
		}
	}
	ownReport := inspect(p[1])
	now = now.Add(maxNewestReportAge / 2)
	if second := writeApproval(t, p[1], []*Report{slowReport, ownReport}).Plans[0]; second.Time <= first.Time {
		t.Errorf("the second plan has time %d, expected more than %d", second.Time, first.Time)
	}
}

func TestUnplannedShardNeedsAllReports(t *testing.T) {
	p := newParticipants()
	reports := []*Report{newReport(p[0], 9), newReport(p[1], 9, 7), newReport(p[2], 9, 8), newReport(p[3])}
	if err := p[0].CheckUnplannedShards(reports, 0, nil); !strings.Contains(fmt.Sprint(err), "shards [0] would get no plan and no freeze, but operators [5]") {
		t.Errorf("CheckUnplannedShards = %v, expected an error that names shard 0 and operator 5", err)
	}
	for name, reports := range map[string][]*Report{"all reports": append(reports, newReport(p[4])), "no unplanned shard": reports[:2]} {
		if err := p[0].CheckUnplannedShards(reports, 0, nil); err != nil {
			t.Errorf("%s: %v", name, err)
		}
	}
}

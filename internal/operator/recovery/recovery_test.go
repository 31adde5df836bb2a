package recovery

import (
	"encoding/json"
	"errors"
	"log/slog"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/node/keyfile/keyfiletest"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func newParticipants() (participants []*Participant) {
	manifest, keys := keyfiletest.NewCluster(1)
	manifest.ShardCount = 3
	manifests, _ := cluster.NewManifestChain(manifest)
	for _, own := range keys {
		keyFiles := secrets.NewStore(own.Operator, secrets.KeyFile{Identity: own.Identity, DecryptionKey: own.DecryptionKey})
		participants = append(participants, NewParticipantWithKeys(&config.Node{NodeNumber: 1}, manifests, keyFiles, slog.New(slog.DiscardHandler), time.Now,
			func(*cluster.Manifest, cluster.Shard, disk.Reader) error { return nil }))
	}
	return participants
}

// newReport describes voters whose logs end at lastIndexes, by shard. Zero stands for no log.
func newReport(p *Participant, lastIndexes ...uint64) *Report {
	report := &Report{header: p.newHeader(reportFormat), Operator: p.node.Operator(), Node: 1, Time: uint64(p.now().UnixMilli())}
	for shard, lastIndex := range lastIndexes {
		if lastIndex > 0 {
			replicaID := uint64(p.node)<<48 | 1
			voters := []string{"1.1/1", "2.1/1", "3.1/1", "4.1/1", "5.1/1"}
			report.Logs = append(report.Logs, Log{Shard: cluster.Shard(shard), Replica: replicaID, IsMember: true, Term: 2, LastIndex: lastIndex, LastTerm: 2, Voters: voters})
		}
	}
	report.Signature = p.signStatement(report.buildStatement())
	return report
}

func approve(t testing.TB, p *Participant, reports ...*Report) *SignedPlan {
	t.Helper()
	approval, err := approveWithFirstSource(p, reports, 0)
	if err != nil {
		t.Fatal(err)
	}
	return approval
}

// approveWithFirstSource names the first report's node if Approve requires a source.
func approveWithFirstSource(p *Participant, reports []*Report, banned cluster.OperatorSet, previous ...*SignedPlan) (*SignedPlan, error) {
	approval, err := p.Approve(reports, banned, previous...)
	if errors.Is(err, ErrSourceRequired) {
		choosing := *p
		choosing.Sources.Default = reports[0].getNodeID().String()
		return choosing.Approve(reports, banned, previous...)
	}
	return approval, err
}

func TestPlansCoverOnlyShardsWithoutQuorum(t *testing.T) {
	p := newParticipants()
	reports := []*Report{newReport(p[2], 9), newReport(p[3], 9, 7), newReport(p[4], 9, 8)}
	approval := approve(t, p[0], reports...)
	if plans := approval.Plans; len(plans) != 1 || plans[0].Shard != 1 || plans[0].GetSourceNode() != p[4].node || plans[0].Index != 9 {
		t.Errorf("plans = %+v, expected shard 1 to continue at index 9 from node 5.1", plans)
	}
	if !slices.Equal(approval.LostShards, []cluster.Shard{2}) {
		t.Errorf("lost shards = %v, expected shard 2", approval.LostShards)
	}
	approvals := []*SignedPlan{approval, approve(t, p[1], reports...), approve(t, p[2], reports[:2]...)}
	if _, err := p[4].combineApprovals(approvals); err == nil || !strings.Contains(err.Error(), "signed different plans") {
		t.Errorf("combineApprovals = %v, expected an error about different plans", err)
	}
	if _, err := p[0].Approve(append(reports, reports[0]), 0); err == nil || !strings.Contains(err.Error(), "has two reports") {
		t.Errorf("Approve = %v, expected an error about two reports", err)
	}
}

func TestPlanTimeFollowsReportsAndEarlierRecoveries(t *testing.T) {
	p, now, hour := newParticipants()[0], uint64(time.Now().UnixMilli()), uint64(time.Hour.Milliseconds())
	newTimedReport := func(reportTime, recoveryTime uint64) *Report {
		report := newReport(p, 9)
		report.Time, report.Logs[0].RecoveryTime = reportTime, recoveryTime
		report.Signature = p.signStatement(report.buildStatement())
		return report
	}
	for recoveryTime, expected := range map[uint64]uint64{now - hour: now, now + 1000: now + 1001} {
		if actual := approve(t, p, newTimedReport(now, recoveryTime)).Plans[0].Time; actual != expected {
			t.Errorf("the plan after recovery time %d has time %d, expected %d", recoveryTime, actual, expected)
		}
	}
	if _, err := p.Approve([]*Report{newTimedReport(now+hour, 0)}, 0); err == nil || !strings.Contains(err.Error(), "correct the clocks") {
		t.Errorf("Approve = %v, expected an error about the report's time", err)
	}
}

func TestApproveRejectsOldAndReusedReports(t *testing.T) {
	p, path := newParticipants(), filepath.Join(t.TempDir(), "approval.json")
	reports := []*Report{newReport(p[0], 9)}
	if err := WriteFile(path, approve(t, p[1], reports...)); err != nil {
		t.Fatal(err)
	}
	if err := CheckReportTimes(reports, path); err == nil || !strings.Contains(err.Error(), "predates the approval") {
		t.Errorf("CheckReportTimes = %v, expected an error about the earlier approval", err)
	}
	p[1].now = func() time.Time { return time.Now().Add(2 * maxNewestReportAge) }
	if _, err := p[1].Approve(reports, 0); err == nil || !strings.Contains(err.Error(), "the newest report is") {
		t.Errorf("Approve = %v, expected an error about the report's age", err)
	}
	emptyReport := newReport(p[1])
	if actual := approve(t, p[1], reports[0], emptyReport).Plans[0].Time; actual != emptyReport.Time {
		t.Errorf("the plan has time %d, expected %d", actual, emptyReport.Time)
	}
}

// FuzzFiles requires that no file but a signed one changes a plan.
func FuzzFiles(f *testing.F) {
	p := newParticipants()
	report := newReport(p[4], 9, 9, 9)
	first, second, third := approve(f, p[0], report), approve(f, p[1], report), approve(f, p[2], report)
	for _, file := range []any{report, third} {
		data, err := json.Marshal(file)
		if err != nil {
			f.Fatal(err)
		}
		f.Add(data)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		var report Report
		var approval SignedPlan
		if json.Unmarshal(data, &report) == nil {
			if derived, err := p[0].Approve([]*Report{&report}, 0); err == nil && !reflect.DeepEqual(derived.Plans, first.Plans) {
				t.Errorf("report %s leads to plans %+v", data, derived.Plans)
			}
		}
		if json.Unmarshal(data, &approval) == nil {
			if _, err := p[4].combineApprovals([]*SignedPlan{&approval, first, second}); err == nil && approval.Operator != third.Operator {
				t.Errorf("approval %s is accepted", data)
			}
		}
	})
}

func TestWriteFileDoesNotReplaceAKeyFile(t *testing.T) {
	p, directory := newParticipants()[0], t.TempDir()
	keyPath := filepath.Join(directory, "operator.key")
	_, keys := keyfiletest.NewCluster(1)
	if err := keyfile.Create(keyPath, "", keys[0]); err != nil {
		t.Fatal(err)
	}
	if err := WriteFile(keyPath, newReport(p, 1)); err == nil || !strings.Contains(err.Error(), "already exists") {
		t.Errorf("error = %v, expected that the file exists", err)
	}
	if _, err := keyfile.Load(keyPath, ""); err != nil {
		t.Error(err)
	}
	for lastIndex := range uint64(2) {
		if err := WriteFile(filepath.Join(directory, "report.json"), newReport(p, lastIndex)); err != nil {
			t.Error(err)
		}
	}
}

func TestReportOfManyShardsCanBeReadAndReplaced(t *testing.T) {
	slowtest.SkipIfShort(t)
	report, path := newReport(newParticipants()[0]), filepath.Join(t.TempDir(), "report.json")
	report.Logs = slices.Repeat([]Log{{Heads: slices.Repeat([]Head{{Index: 1, Hash: make([]byte, 32)}}, 40)}}, cluster.MaxShardCount)
	for range 2 {
		if err := WriteFile(path, report); err != nil {
			t.Error(err)
		}
	}
	if _, err := ReadFiles[Report]([]string{path}); err != nil {
		t.Error(err)
	}
}

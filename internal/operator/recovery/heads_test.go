package recovery

import (
	"cmp"
	"strings"
	"testing"
	"unicode"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/disk/memorydisk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/shard"
)

// memoryStore holds shard 0.
type memoryStore struct {
	emptyStore
	stored *memorydisk.Disk
}

func (memoryStore) ListShards() []cluster.Shard { return []cluster.Shard{0} }

func (memoryStore) VisitTruncatedEntries(cluster.Shard, func(disk.Entry)) error { return nil }

func (memoryStore) InspectSegments(cluster.Shard) (bool, int, error) { return false, 0, nil }

func (s memoryStore) OpenShard(cluster.Shard) (disk.Log, disk.State, error) {
	return s.stored.Log(), s.stored.State(), nil
}

// newMemoryStore commits an entry for each character: one of version 1 for a capital, an empty one
// of that term for a digit, and a current one otherwise.
func newMemoryStore(operator cluster.Operator, description string) memoryStore {
	write := shard.Bootstrap(operator)
	for _, character := range description {
		write.HardState.Commit++
		entry := disk.Entry{Index: write.HardState.Commit, Term: 1, Data: logformat.EncodeEntry(int64(character), nil)}
		if unicode.IsUpper(character) {
			entry.Data[0] = byte(logformat.EntryVersion1)
		} else if unicode.IsDigit(character) {
			entry.Term, entry.Data = uint64(character-'0'), nil
		}
		write.Entries = append(write.Entries, entry)
	}
	stored := memorydisk.New()
	stored.Log().Append(write, func(error) {})
	stored.Sync()
	return memoryStore{stored: stored}
}

// No replica is blocked, so only the compared heads can show a fork.
func TestComparedHeadsShowAFork(t *testing.T) {
	for _, test := range []struct {
		name, logs, expectedKept string
	}{
		{"both sides were upgraded", "AXab AXab AXab AYc AYc", "1.1 2.1 3.1"},
		{"one side was upgraded", "AXXa AXXa AXXa AYYY AY", "1.1 2.1 3.1"},
		{"no side was upgraded", "AX AX AX AY AY", "1.1 2.1 3.1"},
		{"only the terms differ", "a2 a2 a2 a2 a3", "1.1 2.1 3.1 4.1"},
		{"replicas lag since before the upgrade", "AXab AXa AXab AX A", ""},
	} {
		p, reports := newParticipants(), []*Report(nil)
		for range 2 {
			reports = inspectLogs(t, p, test.logs, reports)
		}
		plan := new(ForkPlan)
		approval, err := approveWithFirstSource(p[0], reports, 0)
		if err == nil {
			plan = cmp.Or(approval.Plans[0].Fork, plan)
		}
		if strings.Join(plan.Kept, " ") != test.expectedKept {
			t.Errorf("%+v: nodes %v are kept, error = %v", test, plan.Kept, err)
		}
	}
}

// An entry's timestamp is its character.
func TestForkPlanDivergesAtTheLastCommonHead(t *testing.T) {
	p, reports := newParticipants(), []*Report(nil)
	for range 2 {
		reports = inspectLogs(t, p, "abcdeh abcdeh abcdeh abcfg abcdg", reports)
	}
	if plan := approve(t, p[0], reports...).Plans[0]; plan.LossTime != 'c' {
		t.Errorf("LossTime = %d, expected %d", plan.LossTime, 'c')
	}
}

func TestLossTimeIsThatOfTheLastCommittedEntryUnlessAnOperatorIsBanned(t *testing.T) {
	p, store := newParticipants()[0], newMemoryStore(1, "ab")
	stored, loadErr := store.stored.Log().Load()
	store.stored.Log().Append(disk.LogWrite{Entries: []disk.Entry{{Index: stored.LastIndex + 1, Term: 1, Data: logformat.EncodeEntry('z', nil)}}}, func(error) {})
	store.stored.Sync()
	report, err := p.InspectStore(store, nil)
	if err := cmp.Or(loadErr, err); err != nil {
		t.Fatal(err)
	}
	for banned, expected := range map[cluster.OperatorSet]uint64{0: 'b', cluster.NewOperatorSet(5): earliestLogTime} {
		approval, err := p.Approve([]*Report{report}, banned)
		if err != nil || approval.Plans[0].LossTime != expected {
			t.Errorf("approval = %+v, error = %v, expected LossTime %d", approval, err, expected)
		}
	}
}

// inspectLogs takes one description of newMemoryStore for each operator, separated by spaces.
func inspectLogs(t *testing.T, p []*Participant, descriptions string, earlier []*Report) (reports []*Report) {
	t.Helper()
	for i, description := range strings.Fields(descriptions) {
		report, err := p[i].InspectStore(newMemoryStore(p[i].node.Operator(), description), earlier)
		if err != nil {
			t.Fatal(err)
		}
		reports = append(reports, report)
	}
	return reports
}

func TestForkTimeIsKnownAfterALongFork(t *testing.T) {
	for _, forkLength := range []int{5, 70, 1100} {
		kept, dropped := "abcde"+strings.Repeat("x", forkLength)+" ", "abcde"+strings.Repeat("y", forkLength)+" "
		p, reports := newParticipants(), []*Report(nil)
		for range 2 {
			reports = inspectLogs(t, p, strings.Repeat(kept, 3)+strings.Repeat(dropped, 2), reports)
		}
		if plan := approve(t, p[0], reports...).Plans[0]; plan.LossTime != 'e' {
			t.Errorf("LossTime = %d after a fork of %d entries, expected %d", plan.LossTime, forkLength, 'e')
		}
	}
}

// Node 2 has a longer log of the blocked node's side, and is lost after the first inspection.
func TestForkStartIsUnknownWithoutAReportOfAnotherSide(t *testing.T) {
	p := newParticipants()
	report := inspectLogs(t, p, "abc", inspectLogs(t, p, "abc abcd", nil))[0]
	report.Logs[0].IsBlocked = true
	if plan := approve(t, p[0], signReport(p[0], report)).Plans[0]; !plan.HasUnknownStart() || !plan.HoldsSeals {
		t.Errorf("LossTime = %d and HoldsSeals = %t, expected %d and true", plan.LossTime, plan.HoldsSeals, earliestLogTime)
	}
}

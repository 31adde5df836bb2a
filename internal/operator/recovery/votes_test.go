package recovery

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/replica"
)

func newVote(index uint64, position logformat.Position, sum byte) Vote {
	return Vote{member{index, api.Hash{1}, position}, bytes.Repeat([]byte{sum}, 32), api.Hash{sum}}
}

// inspectForkWithoutLoss returns the reports of a fork whose dropped side has only operator 5, and no certificate.
func inspectForkWithoutLoss(t *testing.T, p []*Participant) []*Report {
	const logs = "axx axx axx axx ay"
	reports := inspectLogs(t, p, logs, inspectLogs(t, p, logs, nil))
	for _, report := range reports {
		report.Logs[0].Voters = nil
		for _, voter := range reports {
			report.Logs[0].Voters = append(report.Logs[0].Voters, replica.ID(voter.Logs[0].Replica).String())
		}
	}
	return reports
}

// decodeRecovery returns the Recovery in the first entry that plan's source appends.
func decodeRecovery(t *testing.T, p []*Participant, reports []*Report) *logformat.Recovery {
	t.Helper()
	plans, err := p[0].combineApprovals([]*SignedPlan{approveEdited(t, p, reports, 0), approve(t, p[0], reports...), approve(t, p[2], reports...)})
	if err != nil {
		t.Fatal(err)
	}
	entries, err := p[0].buildEntries(newMemoryStore(1, "axx"), plans[0])
	if err != nil {
		t.Fatal(err)
	}
	commands, err := new(logformat.CommandDecoder).DecodeCommands(entries[0].Data)
	if err != nil || len(entries[0].Data) > replica.MaxEntryBytes {
		t.Fatalf("the entry has %d bytes and error %v, expected at most %d", len(entries[0].Data), err, replica.MaxEntryBytes)
	}
	return commands[len(commands)-1].(*logformat.Recovery)
}

func TestReportHasTheStoredVotes(t *testing.T) {
	p, store, expected := newParticipants(), newMemoryStore(1, "ab"), newVote(2, 3, 4)
	record := expected.getSum().Append(logformat.Members(0).With(expected.Position).Append(expected.getRound().Append([]byte{1})))
	store.stored.Log().Append(disk.LogWrite{Votes: []disk.VoteRecord{{Key: 1, Data: record}}}, func(error) {})
	store.stored.Sync()
	report, err := p[0].InspectStore(store, nil)
	if err != nil {
		t.Fatal(err)
	}
	var decoded Report
	if text, err := json.Marshal(report); err != nil || json.Unmarshal(text, &decoded) != nil {
		t.Fatalf("%s does not decode, or has error %v", text, err)
	}
	if actual := approve(t, p[1], &decoded).Plans[0].Seals.Votes; !reflect.DeepEqual(actual, []Vote{expected}) {
		t.Errorf("the plan has votes %+v, expected %+v", actual, expected)
	}
}

func TestPlanHasTheVotesOfAllReports(t *testing.T) {
	for name, inspect := range map[string]func(*testing.T, []*Participant) []*Report{"two dropped logs": inspectFork, "one dropped log": inspectForkWithoutLoss} {
		p := newParticipants()
		reports, valid, invented, other, later := inspect(t, p), newVote(1, 0, 1), newVote(1, 0, 2), newVote(1, 63, 3), newVote(2, 0, 4)
		reports[1].Logs[0].Votes, reports[2].Logs[0].Votes, reports[4].Logs[0].Votes = []Vote{invented, later}, []Vote{valid}, []Vote{valid, other}
		expected := []logformat.SealRound{
			{Round: valid.getRound(), Members: []logformat.MemberSums{{Sums: []logformat.Sum{invented.getSum(), valid.getSum()}}, {Position: 63, Sums: []logformat.Sum{other.getSum()}}}},
			{Round: later.getRound(), Members: []logformat.MemberSums{{Sums: []logformat.Sum{later.getSum()}}}},
		}
		if actual := decodeRecovery(t, p, reports).Votes; !reflect.DeepEqual(actual, expected) {
			t.Errorf("%s: the command has votes %+v, expected %+v", name, actual, expected)
		}
	}
}

func TestInventedVotesDisplaceNoOther(t *testing.T) {
	var flood []Vote
	for index := range uint64(30_000) {
		flood = append(flood, Vote{member{Index: 2 + index}, make([]byte, logformat.MaxRSize), api.Hash{}})
	}
	valid, sums := newVote(1, 0, 1), []Vote{newVote(1, 0, 2), newVote(1, 0, 3), newVote(1, 0, 4), newVote(1, 0, 5), newVote(1, 0, 6)}
	for name, invented := range map[string][]Vote{"five sums of one operator": sums, "too many votes": flood} {
		p := newParticipants()
		reports := inspectForkWithoutLoss(t, p)
		reports[0].Logs[0].Votes, reports[4].Logs[0].Votes = invented, []Vote{newVote(1, 1, 1), newVote(1, 2, 1), newVote(1, 3, 1), newVote(1, 4, 1), valid}
		plan := approveEdited(t, p, reports, 0).Plans[0]
		if hasValid := slices.ContainsFunc(plan.Seals.Votes, func(v Vote) bool { return reflect.DeepEqual(v, valid) }); !hasValid {
			t.Errorf("%s: the plan lacks the valid vote", name)
		}
		if _, size := groupVotes(plan.Seals.Votes); size > logformat.MaxDroppedSealsSize {
			t.Errorf("%s: the votes have %d bytes, expected at most %d", name, size, logformat.MaxDroppedSealsSize)
		}
	}
	plan, earlier := Plan{Fork: new(ForkPlan)}, PreviousPlan{}
	for sum := range byte(logformat.MaxSumCount + 1) {
		earlier.Seals.Votes = append(earlier.Seals.Votes, newVote(1, 0, sum))
	}
	if plan.addVotes(nil, []PreviousPlan{earlier}); len(plan.Seals.Votes) != logformat.MaxSumCount {
		t.Errorf("of six sums the plan has %d, expected five", len(plan.Seals.Votes))
	}
}

func TestRestartedRecoveryKeepsTheVotesOfTheFirstPlan(t *testing.T) {
	p, expected := newParticipants(), []Vote{newVote(1, 0, 1)}
	reports := inspectFork(t, p)
	reports[4].Logs[0].Votes = expected
	if actual := approveEdited(t, p, reports[1:2], 0, approveEdited(t, p, reports, 0)).Plans[0].Seals.Votes; !reflect.DeepEqual(actual, expected) {
		t.Errorf("the votes are %+v, expected %+v", actual, expected)
	}
}

func TestApproveRejectsAMalformedVote(t *testing.T) {
	for _, vote := range []Vote{newVote(1, logformat.MaxRoundSize, 1), {}, {R: make([]byte, logformat.MaxRSize+1)}} {
		p := newParticipants()
		report := newReport(p[0], 9)
		report.Logs[0].Votes = []Vote{vote}
		if _, err := p[0].Approve([]*Report{signReport(p[0], report)}, 0); !strings.Contains(fmt.Sprint(err), "report of node 1.1: votes of shard 0") {
			t.Errorf("Approve = %v, expected an error that names the node and the field", err)
		}
	}
}

package vote

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/core/replica"
)

// newVotedCluster returns a cluster in which the round is open, and only voters have the replies.
func newVotedCluster(t *testing.T, voters ...cluster.Operator) *testCluster {
	c := newTestCluster(t)
	c.sendReplies(voters...)
	c.settle()
	return c
}

func TestVoterReportsItsSumAndSignsNoVoid(t *testing.T) {
	c := newTestCluster(t)
	partial := makeReply(1)
	partial.Members[1] = peerproto.MemberReply{}
	c.nodes[5].HandleSignReply(1, partial)
	c.sendReplies(5)
	c.settle()
	c.commitEntry(allMembers, record.PinClosed)
	report := c.reports[5]
	expectMembers(t, "the applied signature's members", report.Applied.Members, 0b010)
	expectMembers(t, "the cleared signature's members", report.Cleared.Members, 0b010)
	if sums := findSums(report.Sums, 2); len(report.Sums) != 2 || len(sums) != 1 || !sums[0].Equal(makeSum(2)) || report.MissingSigners != 0 {
		t.Errorf("the report is %+v", report)
	}
	if other := c.reports[4]; other.Cleared.Members != allMembers || len(other.Sums) > 0 || other.MissingSigners != roundSigners {
		t.Errorf("a replica that has heard of one vote reports %+v", other)
	}
}

func TestSignaturesCoverOnlyMembersWhoseCloseHasPassedTheReleaser(t *testing.T) {
	c := newVotedCluster(t)
	n := c.nodes[5]
	n.holdsItems = true
	c.commitEntry(0b001, record.PinClosed)
	n.isDiskStalled = true
	c.commitEntry(0b010, record.PinClosed)
	expectMembers(t, "before the consent, the signed members", n.signed, 0)
	n.holdsItems = false
	c.settle()
	expectMembers(t, "before the second sync, the signed members", n.signed, 0b001)
	n.isDiskStalled, n.holdsForkCheck = false, true
	c.settle()
	expectMembers(t, "the applied signature's members", c.reports[5].Applied.Members, 0b011)
	expectMembers(t, "before the second fork check, the cleared signature's members", c.reports[5].Cleared.Members, 0b001)
	n.holdsForkCheck = false
	c.settle()
	expectMembers(t, "the cleared signature's members", c.reports[5].Cleared.Members, 0b011)
}

func TestSignaturesAreRequestedAgainAfterADroppedItemAndAfterARestart(t *testing.T) {
	c := newVotedCluster(t)
	c.nodes[4].holdsItems, c.nodes[5].holdsItems = true, true
	c.commitEntry(allMembers, record.PinClosed)
	c.nodes[4].holdsItems, c.nodes[5].holdsItems, c.nodes[4].items = false, false, nil
	c.nodes[5].restart(uint64(len(c.log)))
	c.runFor(signRetryTicks * replica.TickInterval)
	for _, report := range c.reports[4:] {
		expectMembers(t, "the cleared signature's members", report.Cleared.Members, allMembers)
	}
}

func TestNewVoterSignsNoVoidOfAnEarlierRound(t *testing.T) {
	c := newVotedCluster(t)
	c.nodes[5].status.Generation = roundID.Index + 1
	c.commitEntry(allMembers, record.PinClosed)
	c.runFor(2 * fork.Timeout)
	expectMembers(t, "the signed members", c.nodes[5].signed, 0)
}

func TestTwoVotesPreventAClearedSignature(t *testing.T) {
	c := newVotedCluster(t, 2, 3)
	c.commitEntry(allMembers, record.PinClosed)
	c.runFor(3 * fork.Timeout)
	report := c.reports[5]
	if sums := findSums(report.Sums, 1); report.Applied.Members != allMembers || report.Cleared.Members != 0 || len(sums) != 1 || !sums[0].Equal(makeSum(1)) {
		t.Errorf("the report is %+v, expected an applied signature and the heard sums", report)
	}
}

func TestClearedSignatureWaitsForTheAnswers(t *testing.T) {
	for name, spoil := range map[string]func(*peerproto.VoteReport) (isLost bool){
		"a lost answer":              func(*peerproto.VoteReport) bool { return true },
		"an earlier query's answer":  func(answer *peerproto.VoteReport) bool { answer.Query--; return false },
		"a retired replica's answer": func(answer *peerproto.VoteReport) bool { answer.IsRetired = true; return false },
	} {
		c := newVotedCluster(t)
		c.isLost = func(m testMessage) bool {
			answer, isReport := m.message.(*peerproto.VoteReport)
			return isReport && answer.Query != 0 && m.from.Operator() == 2 && spoil(answer)
		}
		c.commitEntry(allMembers, record.PinClosed)
		c.runFor(fork.Timeout)
		expectMembers(t, "after "+name+", the cleared signature's members", c.reports[5].Cleared.Members, 0)
		c.runFor(replica.TickInterval)
		expectMembers(t, "after the timeout, the cleared signature's members", c.reports[5].Cleared.Members, allMembers)
	}
}

func TestQueryRunsBesideTheForkCheck(t *testing.T) {
	c := newVotedCluster(t)
	for _, n := range c.nodes[1:] {
		n.lacksCertificate = true
	}
	n := c.nodes[5]
	n.holdsForkCheck, c.nodes[2].isDown = true, true
	c.commitEntry(allMembers, record.PinClosed)
	if c.runFor(2 * fork.Timeout); c.nodes[4].shownIndex != 0 {
		t.Fatal("a query has preceded its certificate")
	}
	n.lacksCertificate = false
	if c.settle(); c.nodes[4].shownIndex != uint64(len(c.log)) {
		t.Errorf("the query has a certificate for index %d, expected that of the Close", c.nodes[4].shownIndex)
	}
	c.runFor(fork.Timeout + replica.TickInterval)
	expectMembers(t, "before the fork check, the cleared signature's members", c.reports[5].Cleared.Members, 0)
	n.holdsForkCheck = false
	c.settle()
	expectMembers(t, "the cleared signature's members", c.reports[5].Cleared.Members, allMembers)
}

func TestAnswerFollowsTheQuerysCertificate(t *testing.T) {
	c := newVotedCluster(t)
	n := c.nodes[5]
	// The Releaser would take a sibling's heads for a handover.
	n.HandleQuery(peers.Link{Peer: cluster.NewNodeID(5, 2)}, &peerproto.VoteQuery{Round: roundID, Number: 1})
	if n.ignoresHeads = true; len(c.inFlight) > 0 || n.query() != nil {
		t.Error("the node has answered a query whose heads its Releaser has not compared")
	}
}

func TestQuerySkipsSilentOperatorsAndIsRepeatedToOthers(t *testing.T) {
	c := newVotedCluster(t)
	c.stopNodes(2)
	c.nodes[3].isDown = true
	c.commitEntry(allMembers, record.PinClosed)
	c.nodes[3].isDown = false
	c.runFor(queryRetryTicks * replica.TickInterval)
	expectMembers(t, "the cleared signature's members", c.reports[5].Cleared.Members, allMembers)
}

func TestAnswerHasAnUnsyncedVote(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	n.isDiskStalled = true
	c.sendReplies(5)
	expectMembers(t, "before the entry, the possible votes", n.query().MayHaveVoted, 0)
	c.settle()
	expectMembers(t, "the possible votes", n.query().MayHaveVoted&allMembers, allMembers)
}

func TestAnswerCountsADecidedMemberAsAVote(t *testing.T) {
	c := newVotedCluster(t)
	c.commitEntry(0b001, record.PinNone)
	c.commitEntry(0b010, record.PinClosed)
	expectMembers(t, "the possible votes", c.nodes[5].query().MayHaveVoted&allMembers, 0b001)
	c.commitEntry(allMembers, record.PinNone)
	c.runFor(replica.TickInterval)
	expectMembers(t, "after the round's end, the possible votes", c.nodes[5].query().MayHaveVoted&allMembers, allMembers)
}

func TestOnlyAReplicaThatKnowsItsOperatorsVotesAnswers(t *testing.T) {
	c := newVotedCluster(t, 1)
	c.nodes[1].restart(0)
	c.nodes[2].status.IsVoter = false
	c.nodes[3].isJoining = true
	c.nodes[4].status.IsVoter, c.nodes[4].isRetired = false, true
	c.nodes[5].isUntrusted = true
	for i, n := range c.nodes[1:] {
		if answer := n.query(); (answer != nil) != (i >= 3) || answer != nil && answer.IsRetired != n.isRetired {
			t.Errorf("node %v answers %+v", n.id, answer)
		}
	}
}

func TestSumOfLateSharesIsReportedAndIsNoVote(t *testing.T) {
	c := newVotedCluster(t)
	c.commitEntry(0b001, record.PinClosed)
	c.nodes[5].holdsItems = true
	c.sendReplies(5)
	c.settle()
	report := c.reports[5]
	if sums := findSums(report.Sums, 0); len(sums) != 1 || !sums[0].Equal(makeSum(0)) {
		t.Errorf("the report is %+v, expected the sum of the closed member", report)
	}
	expectMembers(t, "the members with a vote", report.MayHaveVoted&allMembers, 0b110)
	expectMembers(t, "the applied signature's members", report.Applied.Members, 0b001)
}

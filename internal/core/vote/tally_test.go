package vote

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/fork"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
)

var inventedSum = logformat.Sum{R: []byte("invented")}

func (c *testCluster) closeRound() {
	c.startTally()
	c.commitEntry(allMembers, record.PinClosed)
	c.settle()
}

// editReports changes all that operator reports and answers.
func (c *testCluster) editReports(operator cluster.Operator, edit func(*peerproto.VoteReport)) {
	c.isLost = func(m testMessage) bool {
		if report, isReport := m.message.(*peerproto.VoteReport); isReport && m.from.Operator() == operator {
			edit(report)
		}
		return false
	}
}

func inventSums(report *peerproto.VoteReport) {
	*report = peerproto.VoteReport{Round: roundID, Query: report.Query, MayHaveVoted: allMembers, MissingSigners: roundSigners}
	for position := range allMembers.All() {
		report.Sums = append(report.Sums, logformat.MemberSums{Position: position, Sums: []logformat.Sum{inventedSum, {R: []byte("heard")}}})
	}
}

func withholdSignatures(report *peerproto.VoteReport) {
	report.Applied, report.Cleared = logformat.VoidSignature{}, logformat.VoidSignature{}
}

func (c *testCluster) listValidlySealed() (members logformat.Members) {
	for position := range allMembers.All() {
		if slices.ContainsFunc(c.sealed[position], makeSum(position).Equal) {
			members = members.With(position)
		}
	}
	return members
}

func (c *testCluster) expectUndecidedUntil(deadline time.Duration) {
	c.Helper()
	c.runFor(deadline - c.now - replica.TickInterval)
	expectMembers(c.T, "before the timeout, the undecided members", c.nodes[1].ledger.round.GetUndecided(), allMembers)
	c.runFor(replica.TickInterval)
}

func TestFourSignaturesVoidAtOnce(t *testing.T) {
	c := newVotedCluster(t)
	c.nodes[3].isDown = true
	c.closeRound()
	expectMembers(t, "the members voided by four", c.voided[4], allMembers)
	if !slices.Equal(c.proposedPayments, []logformat.PaymentID{1, 2, 3}) {
		t.Errorf("HandleVoidProposed got %v, expected each payment once", c.proposedPayments)
	}
	if c.runFor(reportTimeout); len(c.tally.rounds)+len(c.tally.byID) > 0 {
		t.Error("the tally keeps a decided round")
	}
}

func TestThreeOperatorsVoidWithoutATimeout(t *testing.T) {
	c := newVotedCluster(t)
	c.stopNodes(2, 3)
	c.closeRound()
	expectMembers(t, "the members voided by three", c.voided[3], allMembers)
}

func TestVoidByThreeWaitsForTheFourthSignature(t *testing.T) {
	for timeout, hasObjection := range map[time.Duration]bool{roundTrip: false, fork.Timeout: true} {
		c := newVotedCluster(t)
		c.stopNodes(5)
		c.hasObjection = hasObjection
		c.isLost = func(m testMessage) bool {
			if report, isReport := m.message.(*peerproto.VoteReport); isReport {
				if report.MissingSigners = 0; m.from.Operator() == 2 {
					withholdSignatures(report)
				}
			}
			return false
		}
		c.closeRound()
		c.expectUndecidedUntil(timeout)
		expectMembers(t, "the members voided by three", c.voided[3], allMembers)
		if (c.avoided == cluster.NewOperatorSet(2)) != hasObjection {
			t.Errorf("with hasObjection %t, the avoided signers are %b", hasObjection, c.avoided)
		}
	}
}

func TestLeadersVoteAndTwoReportsAreSealedAtOnce(t *testing.T) {
	for _, voters := range [][]cluster.Operator{{1}, {4, 5}} {
		c := newVotedCluster(t, voters...)
		for _, n := range c.nodes[1:] {
			n.holdsItems = true
		}
		c.closeRound()
		expectMembers(t, "the sealed members", c.listValidlySealed(), allMembers)
	}
}

func TestSealHasTheValidSumBesideInventedOnes(t *testing.T) {
	c := newVotedCluster(t, 5)
	c.editReports(2, inventSums)
	c.closeRound()
	expectMembers(t, "the sealed members", c.listValidlySealed(), allMembers)
}

func TestInventedSumsBlockNoVoid(t *testing.T) {
	c := newVotedCluster(t)
	c.nodes[3].isDown = true
	c.editReports(4, inventSums)
	c.closeRound()
	c.runFor(clearedTimeout)
	expectMembers(t, "the members voided by three", c.voided[3], allMembers)
}

func TestHeardSumsAreSealed(t *testing.T) {
	c := newVotedCluster(t, 4, 5)
	c.isLost = func(m testMessage) bool { return m.to.Operator() == 1 && m.from.Operator() >= 4 }
	c.closeRound()
	expectMembers(t, "the sealed members", c.listValidlySealed(), allMembers)
}

func TestSingleReportIsSealedOnlyAfterTwoOperatorsFail(t *testing.T) {
	for timeout, fail := range map[time.Duration]func(*testCluster){
		0:              func(c *testCluster) { c.stopNodes(3) },
		reportTimeout:  func(c *testCluster) { c.nodes[3].isDown = true },
		clearedTimeout: func(c *testCluster) { c.editReports(3, withholdSignatures) },
	} {
		c := newVotedCluster(t, 5)
		c.stopNodes(2)
		fail(c)
		if c.closeRound(); timeout > 0 {
			c.expectUndecidedUntil(timeout)
		}
		expectMembers(t, "the sealed members", c.listValidlySealed(), allMembers)
	}
}

func TestTallyCountsOnlyAuthenticSignatures(t *testing.T) {
	c := newVotedCluster(t)
	c.stopNodes(2)
	c.editReports(3, func(report *peerproto.VoteReport) {
		report.Applied.Signature[0]++
		report.Cleared.Signature[0]++
	})
	c.closeRound()
	c.runFor(2 * roundTrip)
	expectMembers(t, "the members voided by three", c.voided[3], allMembers)
}

func TestTallyVerifiesOneInvalidSignatureOfAnOperator(t *testing.T) {
	c := newVotedCluster(t)
	c.stopNodes(2)
	c.startTally()
	forged := logformat.VoidSignature{Level: logformat.VoidApplied, Members: allMembers}
	c.tally.HandleReport(c.now, c.nodes[3].id, &peerproto.VoteReport{Round: roundID, Applied: forged})
	c.commitEntry(allMembers, record.PinClosed)
	c.runFor(2 * roundTrip)
	expectMembers(t, "the members voided by three", c.voided[3], allMembers)
}

func TestNewLeaderAsksForTheReports(t *testing.T) {
	c := newVotedCluster(t)
	c.commitEntry(allMembers, record.PinClosed)
	c.startTally()
	c.isLost = func(testMessage) bool { return true }
	c.settle()
	c.isLost = nil
	c.runFor(roundTrip + leaderQueryInterval)
	expectMembers(t, "the members voided by four", c.voided[4], allMembers)
}

func TestSignerIsAvoidedOnceTwoOperatorsLackItsReply(t *testing.T) {
	c := newVotedCluster(t, 1, 2, 3)
	for _, n := range c.nodes[4:] {
		n.HandleSignReply(1, makeReply(1))
	}
	c.nodes[4].HandleSignReply(2, makeReply(2))
	c.startTally()
	c.settle()
	if c.avoided != cluster.NewOperatorSet(3) || len(c.log) > int(roundID.Index) {
		t.Errorf("the avoided signers are %b and the log is %v, expected operator 3 and no decision of an open round", c.avoided, c.log)
	}
}

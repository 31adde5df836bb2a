package vote

import (
	"errors"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/replica"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
)

func TestFastSharesTakeOneWriteInEitherOrderOfEntryAndReplies(t *testing.T) {
	c := newTestCluster(t)
	c.sendReplies(4)
	c.settle()
	c.sendReplies(5)
	c.settle()
	for _, n := range c.nodes[4:] {
		if expectMembers(t, "the released members", n.released, allMembers); n.durableWriteCount != 1 {
			t.Errorf("node %v made %d writes, expected 1", n.id, n.durableWriteCount)
		}
	}
}

func TestVoteNeedsThreeSharesWithTheLedgersDigest(t *testing.T) {
	for name, spoil := range map[string]func(*peerproto.SignReply){
		"another digest":  func(reply *peerproto.SignReply) { reply.Members[2].Digest[5]++ },
		"an objection":    func(reply *peerproto.SignReply) { reply.Members[2].Verdict = peerproto.VerdictObject },
		"too few members": func(reply *peerproto.SignReply) { reply.Members = reply.Members[:2] },
		"another R":       func(reply *peerproto.SignReply) { reply.Members[2].R[0]++ },
	} {
		for signer := range roundSigners.All() {
			c, spoiled := newTestCluster(t), makeReply(signer)
			spoil(spoiled)
			c.nodes[5].HandleSignReply(signer, spoiled)
			c.sendReplies(5)
			c.settle()
			expectMembers(t, "after "+name+", the stored votes", c.nodes[5].listStoredVotes(), 0b011)
		}
	}
}

func TestVoteTakesTheFirstReplyOfEachSigner(t *testing.T) {
	c, other := newTestCluster(t), makeReply(9)
	n := c.nodes[5]
	n.HandleSignReply(1, makeReply(1))
	n.HandleSignReply(2, makeReply(2))
	n.HandleSignReply(1, other)
	n.HandleSignReply(4, makeReply(3))
	c.settle()
	expectMembers(t, "without the third signer, the stored votes", n.listStoredVotes(), 0)
	n.HandleSignReply(3, makeReply(3))
	c.settle()
	expectMembers(t, "the released members", n.released, allMembers)
}

func TestRepliesThatDoNotFitGiveNoSum(t *testing.T) {
	makeReplies := func(size int) (replies [cluster.Threshold]*peerproto.MemberReply) {
		for rank := range replies {
			replies[rank] = &peerproto.MemberReply{R: make([]byte, size), Masked: group.Scalar{15: 1}}
			replies[rank].R[size-1] = 2
		}
		return replies
	}
	// ECDSA's R ends with u, which is added up too.
	for id, lastByte := range map[scheme.ID]byte{scheme.FROST: 2, scheme.ECDSA: 6} {
		size := map[scheme.ID]int{scheme.FROST: frostPointSize, scheme.ECDSA: ecdsaNonceSize}[id]
		expected := logformat.Sum{R: append(make([]byte, size-1), lastByte), Masked: group.Scalar{15: 3}}
		if sum, isValid := CombineReplies(id, makeReplies(size)); !isValid || !sum.Equal(expected) {
			t.Errorf("scheme %d gives %x and %t, expected %x", id, sum, isValid, expected)
		}
		invalid := [][cluster.Threshold]*peerproto.MemberReply{makeReplies(size + 1), makeReplies(size), makeReplies(size), makeReplies(size)}
		invalid[1][1].R[0]++
		invalid[2][2].R[0]++
		invalid[3][0].Masked = group.Scalar(slices.Repeat([]byte{0xff}, 32))
		for i, replies := range invalid {
			if _, isValid := CombineReplies(id, replies); isValid {
				t.Errorf("scheme %d accepts the invalid replies at index %d", id, i)
			}
		}
	}
}

func TestFastShareWaitsForADurableVote(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	c.settle()
	n.stored.HardState.Commit, n.isDiskStalled = roundID.Index, true // The Releaser consents at once.
	c.sendReplies(5)
	c.settle()
	expectMembers(t, "before the sync, the released members", n.released, 0)
	n.isDiskStalled = false
	c.settle()
	expectMembers(t, "the released members", n.released, allMembers)
}

func TestFastShareWaitsForTheReleaser(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	n.holdsItems = true
	c.sendReplies(5)
	c.settle()
	expectMembers(t, "before the consent, the released members", n.released, 0)
	n.holdsItems = false
	c.settle()
	expectMembers(t, "the released members", n.released, allMembers)
}

func TestFastShareNeedsAnOpenMember(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[4].holdsItems, c.nodes[5].isDiskStalled = true, true
	c.sendReplies(4, 5)
	c.settle()
	c.commitEntry(0b010, record.PinClosed)
	c.nodes[4].holdsItems, c.nodes[5].isDiskStalled = false, false
	c.sendReplies(3)
	c.settle()
	for _, n := range c.nodes[3:] {
		expectMembers(t, "the released members", n.released, 0b101)
	}
	expectMembers(t, "the votes after the Close", c.nodes[3].listStoredVotes(), 0b101)
}

func TestUntrustedReplicaDoesNotVote(t *testing.T) {
	c := newTestCluster(t)
	c.nodes[5].isUntrusted = true
	c.sendReplies(5)
	c.settle()
	expectMembers(t, "the stored votes", c.nodes[5].listStoredVotes(), 0)
}

func TestReplicaThatLosesTrustReleasesNothing(t *testing.T) {
	c := newTestCluster(t)
	voter, other := c.nodes[4], c.nodes[5]
	voter.holdsItems, other.holdsItems = true, true
	c.sendReplies(4)
	c.settle()
	c.commitEntry(0b001, record.PinClosed)
	voter.holdsItems, other.holdsItems, voter.isUntrusted, other.isUntrusted = false, false, true, true
	c.settle()
	other.holdsItems, other.isUntrusted = true, false
	c.runFor(replica.TickInterval)
	expectMembers(t, "the released members", voter.released, 0)
	expectMembers(t, "the signed members", other.signed, 0)
}

func TestVoteLastsAsLongAsItsPins(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	c.sendReplies(5)
	c.settle()
	for _, entry := range []testEntry{{0b001, record.PinNone}, {0b010, record.PinVoided}, {0b100, record.PinSealed}, {0b010, record.PinNone}} {
		c.commitEntry(entry.members, entry.pinState)
		c.runFor(replica.TickInterval)
		if sum := n.FindVote(n.ledger.payments[2]); sum == nil || !sum.Equal(makeSum(2)) || len(n.changes) > 0 {
			t.Fatalf("after %+v, the vote is %x and the deletions are %v", entry, sum, n.changes)
		}
	}
	c.commitEntry(0b100, record.PinNone)
	c.runFor(replica.TickInterval)
	n.SaveVotes(nil)
	c.settle()
	if len(n.stored.Votes) > 0 || len(n.ballots) > 0 || len(n.byID) > 0 || n.voteCount != 0 || n.replyBytes != [5]int{} {
		t.Errorf("after the end, the node has %d records, %d ballots, %d votes and %v bytes of replies", len(n.stored.Votes), len(n.ballots), n.voteCount, n.replyBytes)
	}
}

func TestFailedLedgerDeletesNoVote(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	c.sendReplies(5)
	c.settle()
	n.ledger.err = errors.New("read failed")
	if n.Tick(); len(n.changes) > 0 {
		t.Errorf("the deletions are %v, expected none", n.changes)
	}
}

func TestRepliesOfOneOperatorAreBounded(t *testing.T) {
	c := newTestCluster(t)
	n, flood := c.nodes[5], makeReply(4)
	limit := maxReplyBytes / measureReply(flood)
	for index := range uint64(limit + 10) {
		flood.RoundID.Index = roundID.Index + 1 + index
		n.HandleSignReply(4, flood)
	}
	if len(n.ballots) != limit {
		t.Errorf("the node has %d ballots, expected %d", len(n.ballots), limit)
	}
	c.sendReplies(5)
	c.settle()
	expectMembers(t, "the released members", n.released, allMembers)
	for range earlyReplyTicks + 1 {
		n.Tick()
	}
	if len(n.ballots) != 1 || n.replyBytes != [5]int{} {
		t.Errorf("after the timeout, the node has %d ballots and %v bytes of replies", len(n.ballots), n.replyBytes)
	}
}

func TestVotesAreBounded(t *testing.T) {
	c := newTestCluster(t)
	n := c.nodes[5]
	full := ballot{vote: vote{^logformat.Members(0), slices.Repeat([]logformat.Sum{makeSum(0)}, logformat.MaxRoundSize)}}
	var handover []byte
	for index := range uint64(maxVoteCount / logformat.MaxRoundSize) {
		full.id.Index = roundID.Index + 1 + index
		handover = append(handover, full.encodeRecord()...)
	}
	if err := n.ImportVotes(handover); err != nil {
		t.Fatal(err)
	}
	c.sendReplies(5)
	c.settle()
	if sum := n.FindVote(n.ledger.payments[0]); sum != nil {
		t.Errorf("the node has voted beyond maxVoteCount")
	}
}

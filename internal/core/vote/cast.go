package vote

import (
	"math/bits"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// Not voting is always safe, so these bound a replica's memory and its handover.
const (
	// maxReplyBytes applies to each operator's replies, each of which may add a ballot of about ballotSize.
	maxReplyBytes = 8 << 20
	ballotSize    = 256
	// maxVoteCount applies to the members of all votes.
	maxVoteCount = 1 << 16
)

// castState is a Voter's state for rules 4 and 5.
type castState struct {
	replyBytes [cluster.OperatorCount]int
	// complete holds the ballots whose entry and three replies have arrived since the last Process.
	complete []*ballot
	// unsynced holds the ballots whose votes are being written, in order.
	unsynced []*ballot
	// These are reused for each call of Host.SendFastShares.
	releasedPayments []*ledger.Payment
	releasedSums     []logformat.Sum
}

// HandleSignReply takes a reply from the link of the operator from. It ignores that of an ordinary round.
func (v *Voter) HandleSignReply(from cluster.Operator, reply *peerproto.SignReply) {
	if reply.RoundID.Index == 0 {
		return
	}
	size, b := measureReply(reply), v.byID[reply.RoundID]
	//guard:reject I7 TestRepliesOfOneOperatorAreBounded
	if v.replyBytes[from-1]+size > maxReplyBytes {
		return
	}
	if b == nil && !v.isApplied(reply.RoundID) {
		b = v.findOrAddBallot(reply.RoundID)
	}
	//guard:reject I3 TestVoteTakesTheFirstReplyOfEachSigner only=replied
	if b == nil || b.replied.Contains(from) {
		return
	}
	b.replies[from-1], b.replied = reply, b.replied.With(from)
	if v.replyBytes[from-1] += size; b.signers.Contains(from) {
		v.queueIfComplete(b)
	}
}

func measureReply(reply *peerproto.SignReply) int {
	return ballotSize + peerproto.MeasurePayload(reply)
}

func (v *Voter) queueIfComplete(b *ballot) {
	if b.signers&^b.replied == 0 {
		v.complete = append(v.complete, b)
	}
}

func (v *Voter) dropReplies(b *ballot) {
	for i, reply := range b.replies {
		if reply != nil {
			v.replyBytes[i] -= measureReply(reply)
		}
	}
	clear(b.replies[:])
}

// castVotes is rule 4. All votes of one pass share a write, which also has the commit index that their fast shares need.
func (v *Voter) castVotes() {
	voted := slices.DeleteFunc(v.complete, func(b *ballot) bool {
		defer v.dropReplies(b)
		//guard:reject I8 TestUntrustedReplicaDoesNotVote only=IsTrusted
		//guard:reject I3 TestRestartedReplicaKeepsItsVote only=members
		//guard:reject I7 TestVotesAreBounded only=maxVoteCount
		if !v.config.Host.IsTrusted() || b.members != 0 || v.voteCount >= maxVoteCount {
			return true
		}
		if b.void != nil {
			//guard:effect I7 TestSumOfLateSharesIsReportedAndIsNoVote
			b.void.lateSums, b.void.isReportDue = v.computeSums(b, record.PinClosed), true
		}
		v.setVote(b, v.computeSums(b, record.PinOpen))
		return b.members == 0
	})
	v.saveVotes(voted)
	for _, b := range voted {
		//guard:effect I10 TestFastShareWaitsForTheReleaser
		v.config.Releaser.ReleaseApplied(v.config.Status.Leader.Operator(), func() {
			b.isReleasable = true
			v.releaseFastShares(b)
		})
	}
	v.unsynced = append(v.unsynced, voted...)
	v.complete = slices.Delete(voted, 0, len(voted))
}

// computeSums returns the sums of b's members in state for which all three shares carry the ledger's digest.
func (v *Voter) computeSums(b *ballot, state record.PinState) (result vote) {
	round := v.config.Ledger.FindRound(b.id)
	members := round.GetMembers(state)
	if members == 0 {
		return vote{}
	}
	var replies [cluster.Threshold][]peerproto.MemberReply
	rank := 0
	for signer := range b.signers.All() {
		replies[rank], rank = b.replies[signer-1].Members, rank+1
	}
	result.sums = make([]logformat.Sum, bits.Len64(uint64(members)))
	var nonceData []byte
	for position := range members.All() {
		evaluation := round.GetPin(position).GetEvaluation()
		shares, isApproved := selectShares(&replies, position, &evaluation.Digest)
		if !isApproved {
			continue
		}
		id := scheme.GetByChain(evaluation.Chain)
		if id == scheme.ECDSA && nonceData == nil {
			nonceData = make([]byte, 0, members.Len()*ecdsaNonceSize)
		}
		if sum, isValid := combineReplies(id, shares, &nonceData); isValid {
			result.members, result.sums[position] = result.members.With(position), sum
		}
	}
	return result
}

func selectShares(replies *[cluster.Threshold][]peerproto.MemberReply, position logformat.Position, digest *[32]byte) (shares [cluster.Threshold]*peerproto.MemberReply, isApproved bool) {
	for rank, members := range replies {
		//guard:reject I1 TestVoteNeedsThreeSharesWithTheLedgersDigest
		if int(position) >= len(members) || members[position].Verdict != peerproto.VerdictApprove || members[position].Digest != *digest {
			return shares, false
		}
		shares[rank] = &members[position]
	}
	return shares, true
}

func (v *Voter) isDurable(b *ballot) bool {
	return b.writeCount <= v.config.Store.GetDurableWriteCount()
}

func (v *Voter) releaseDurableVotes() {
	count := 0
	for ; count < len(v.unsynced) && v.isDurable(v.unsynced[count]); count++ {
		v.releaseFastShares(v.unsynced[count])
	}
	v.unsynced = slices.Delete(v.unsynced, 0, count)
}

// releaseFastShares is rule 5. It runs after package fork's consent and after the sync, and acts after the later one.
func (v *Voter) releaseFastShares(b *ballot) {
	//guard:reject I3 TestFastShareWaitsForADurableVote only=isDurable
	//guard:reject I10 TestFastShareWaitsForTheReleaser only=isReleasable
	//guard:reject I10 TestReplicaThatLosesTrustReleasesNothing only=IsTrusted
	if !v.isDurable(b) || !b.isReleasable || !v.config.Host.IsTrusted() {
		return
	}
	b.isReleasable = false
	round, payments, sums := v.config.Ledger.FindRound(b.id), v.releasedPayments, v.releasedSums
	for position := range b.members.All() {
		//guard:require I3 TestFastShareNeedsAnOpenMember
		if round.GetMembers(record.PinOpen).Contains(position) {
			payments, sums = append(payments, round.GetPin(position).GetPayment()), append(sums, b.sums[position])
		}
	}
	if leader := v.config.Status.Leader; leader != 0 && len(payments) > 0 {
		v.config.Host.SendFastShares(leader, payments, sums, b.head)
	}
	v.releasedPayments, v.releasedSums = slices.Delete(payments, 0, len(payments)), slices.Delete(sums, 0, len(sums))
}

package coordinator

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/vote"
)

// memberReplies holds the three signers' answers for one member of a round.
type memberReplies = [cluster.Threshold]*peerproto.MemberReply

// roundPosition locates one member of a round.
type roundPosition struct {
	round    *round
	position int
}

// getReplies requires that all signers have replied.
func (p roundPosition) getReplies() (replies memberReplies) {
	for rank, reply := range p.round.replies {
		replies[rank] = &reply.Members[p.position]
	}
	return replies
}

// HandleSignReply takes a signer's answer. With the third one, it seals the members that all signers approved.
func (c *Coordinator) HandleSignReply(from cluster.NodeID, reply *peerproto.SignReply) {
	r := c.rounds[reply.Round]
	if r == nil {
		return
	}
	rank := slices.Index(r.signers[:], from)
	//guard:reject I1 sim.TestRoundTakesOnlyTheFirstReplyOfEachSigner sim.TestUnusableReplyIsNotSealed
	if rank < 0 || r.replies[rank] != nil || len(reply.Members) != len(r.members) {
		return
	}
	if r.repliedAt = c.now; r.block == nil {
		r.replies[rank] = reply // adoptEarlyRound takes it.
	} else {
		c.takeReply(r, rank, reply)
	}
}

// takeReply requires a round with a block.
func (c *Coordinator) takeReply(r *round, rank int, reply *peerproto.SignReply) {
	r.replies[rank] = reply
	prefetchPayments(r.members)
	from, hasMember := r.signers[rank].Operator(), false
	for position, p := range r.listLiveMembers() {
		if c.acceptMemberReply(r, p, from, &reply.Members[position], r.isEarlyReply(reply)) {
			hasMember = true
		} else {
			r.members[position] = nil
		}
	}
	if r.objectors.Contains(from) {
		c.endNotice(r, from)
	}
	if r.isComplete() {
		c.completeRound(r)
	} else if !hasMember {
		c.abandonRound(r)
	}
}

// acceptMemberReply reports whether from has approved p. A disagreement aborts the payment: no other signers are
// asked. An abstention only leaves it to the block's next round.
func (c *Coordinator) acceptMemberReply(r *round, p *payment, from cluster.Operator, reply *peerproto.MemberReply, isEarly bool) bool {
	switch {
	//guard:reject I7 sim.TestUnusableReplyIsNotSealed
	case reply.Verdict == peerproto.VerdictAbstain:
		c.recordAbstention(r, from)
	//guard:reject I7 sim.TestOtherEarlyDigestIsAskedAgain only=isEarly
	case isEarly && reply.Digest != p.evaluation.Digest:
		c.recordAbstention(r, from)
		//guard:effect I1 sim.TestSignerThatDiffersEarlyAndAfterTheApplyAbortsThePayment
		r.block.repeatedSigners = r.requests[0].Signers
	//guard:reject I1 sim.TestOtherDigestIsTheCoordinatorsOwnObjection
	case reply.Digest != p.evaluation.Digest:
		c.proposeOwnAbort(p, fmt.Sprintf("the approval digest of operator %d is %x, not %x", from, reply.Digest, p.evaluation.Digest))
	case reply.Verdict == peerproto.VerdictFail:
		c.service.Counters.Abstentions.Add(1)
		//guard:effect I7 sim.TestSignerThatFailsOtherSignersSessionsIsAvoided
		c.recordRoundFailure(r)
	//guard:reject I1 sim.TestSignedObjectionRefusesPayment
	case reply.Verdict == peerproto.VerdictObject:
		abort := logformat.Abort{Payment: p.open.ID, Digest: reply.Digest, Objector: from, Message: reply.Objection, Signature: *reply.Signature}
		//guard:require I1 sim.TestObjectionWithInvalidSignatureIsAnAbstention
		if abort.IsAuthentic(c.config.Ledger.GetManifest()) {
			c.proposeAbort(p, abort)
		} else { // The abort would be a no-op, and the payment would wait for it until its expiry.
			c.recordAbstention(r, from)
		}
	default:
		return true
	}
	return false
}

func (c *Coordinator) recordAbstention(r *round, operator cluster.Operator) {
	c.service.Counters.Abstentions.Add(1)
	c.recordSignerFailure(r, operator)
}

// completeRound takes a round with all three replies.
func (c *Coordinator) completeRound(r *round) {
	//guard:reject I3 sim.TestOutageRefusesNoPayment only=isHeld group=held-seal
	mustWait := r.block.awaitsVoid || c.entryClock.isHeld
	switch {
	case mustWait && !r.isDirect():
		r.block.awaitsVoid, r.followsClose = true, true // resumeAfterVoid calls again.
		c.markChanged(r.block)
	case c.takeSums(r):
		c.finishRound(r)
	default:
		c.abandonRound(r)
	}
}

// takeSums advances each live member of r whose replies fit together, and reports whether there is any. For an ordinary round,
// it appends one block with their seals.
func (c *Coordinator) takeSums(r *round) (hasSum bool) {
	request, seals := &r.requests[0], c.sealBuffer
	for position, p := range r.listLiveMembers() {
		sum, isValid := vote.CombineReplies(r.block.scheme, roundPosition{r, position}.getReplies())
		//guard:reject I3 sim.TestUnusableReplyIsNotSealed
		if !isValid {
			//guard:effect I7 sim.TestSignerOfUnusableRepliesIsAvoided
			c.recordRoundFailure(r)
			continue
		}
		switch {
		case !r.isDirect():
			seals = append(seals, logformat.Seal{
				Payment: p.open.ID, Digest: p.evaluation.Digest, HasDigestPrefix: true,
				Signers: request.Signers, Keys: request.GetKeys(position), R: sum.R, Masked: sum.Masked,
			})
			c.setPhase(p, phaseProposed)
		case p.awaitsVoid():
			c.awaitVotes(p, sum)
			c.startProbes(p, p.pin.voteShares, request.Index, max(r.sentAt, c.now-c.getQuorumRoundTrip()))
		default:
			continue
		}
		p.sealed, hasSum = roundPosition{r, position}, true
	}
	if len(seals) > 0 {
		c.proposer.add(logformat.AppendSealBlock(c.proposer.commands, seals))
	}
	c.sealBuffer = slices.Delete(seals, 0, len(seals))
	return hasSum
}

// finishRound ends a round that has sealed members. The others get a new round at once, unless a later one is running.
func (c *Coordinator) finishRound(r *round) {
	b := r.block
	if !r.followsClose {
		c.roundTimes[b.scheme].addSample(c.now, c.measureRound(r))
	}
	c.service.hedgeBudgets[b.scheme].recordFinishedRound(r, c.now)
	if r == b.rounds[len(b.rounds)-1] {
		b.roundTimer.deadline = c.now
	}
	c.dropRound(r)
}

package sim

import (
	"crypto/ed25519"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/signer"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// rogueSigners are the signers of a rogue's direct rounds on Solana. All are honest, so it computes no share.
var rogueSigners = cluster.NewOperatorSet(3, 4, 5)

type receivedMessage struct {
	from cluster.NodeID
	peerproto.Message
}

// visitReceived passes visit each message of type M that an honest operator has sent to r, in order.
func visitReceived[M peerproto.Message](r *rogue, visit func(from cluster.Operator, message M)) {
	for _, received := range r.received {
		if message, isMatch := received.Message.(M); isMatch && !r.dishonest.Contains(received.from.Operator()) {
			visit(received.from.Operator(), message)
		}
	}
}

// directRoundPlan is what a rogue proposes as a direct round.
type directRoundPlan struct {
	requests []*logformat.Request
	// ordinals holds, for each position, an index in requests. It defaults to each index once.
	ordinals []uint32
	// offset is added to the entry's timestamp.
	offset time.Duration
	// isUnsigned omits the SignRequests.
	isUnsigned bool
}

// openDirectRound asks for the shares of a round, and then appends its entry.
func (r *rogue) openDirectRound(plan directRoundPlan) logformat.RoundID {
	if plan.ordinals == nil {
		for ordinal := range plan.requests {
			plan.ordinals = append(plan.ordinals, uint32(ordinal))
		}
	}
	for operator := range rogueSigners.All() {
		r.process.Send(cluster.NewNodeID(operator, 1), 0, &peerproto.NonceRequest{Count: uint16(len(plan.ordinals))})
	}
	r.runFor(stepDuration)
	nonces := make([]*peerproto.Commitments, cluster.Threshold)
	visitReceived(r, func(from cluster.Operator, message *peerproto.Commitments) {
		if rogueSigners.Contains(from) {
			nonces[rogueSigners.Rank(from)] = message
		}
	})
	r.roundCount++
	request := peerproto.SignRequest{Index: r.replica.GetStatus().LastIndex + 1, Round: r.roundCount, IsDirect: true, Signers: rogueSigners}
	command := logformat.OpenRound{Signers: rogueSigners}
	for position, ordinal := range plan.ordinals {
		request.Members = append(request.Members, peerproto.RoundMember{Tag: peerproto.GetRequestTag(plan.requests[ordinal])})
		command.Members = append(command.Members, logformat.RoundMember{Ordinal: ordinal})
		for _, offered := range nonces {
			request.Parameters = append(request.Parameters, offered.Commitments[position][:]...)
		}
	}
	request.NonceIDs = make([]uint64, len(plan.ordinals))
	id := signer.ComputeRoundID(&request)
	for operator := range rogueSigners.All() {
		for position := range request.NonceIDs {
			request.NonceIDs[position] = nonces[rogueSigners.Rank(operator)].FirstID + uint64(position)
		}
		if !plan.isUnsigned {
			r.process.Send(cluster.NewNodeID(operator, 1), 0, &request)
		}
	}
	command.Hash = id.Hash
	r.appendEntry(plan.offset, logformat.AppendOpenRound(r.encodeRequests(plan.requests...), &command))
	return id
}

// pinPayment opens a direct round for a new valid payment, whose replies reach only r and voters.
func (r *rogue) pinPayment(voters cluster.OperatorSet) *trackedPin {
	r.limitVoters(voters)
	id := r.openDirectRound(directRoundPlan{requests: r.signValidPayments(1)})
	r.limitVoters(cluster.AllOperators)
	pin := r.committed.pinsByMember[roundMember{round: id}]
	r.require(pin != nil, "the payment has no pin")
	return pin
}

// limitVoters also keeps the replies that it drops in r.heldReplies.
func (r *rogue) limitVoters(voters cluster.OperatorSet) {
	for _, n := range r.listNodes(rogueSigners) {
		n.rewrite = func(sent *packet) []*packet {
			if sent.to == r.process.id || voters.Contains(sent.to.Operator()) || dropMessages[*peerproto.SignReply](sent) != nil {
				return []*packet{sent}
			}
			sender := n.process
			r.heldReplies = append(r.heldReplies, func() { r.network.send(sender, sent) })
			return nil
		}
	}
}

// findSum returns the sum of member's three shares, or zero.
func (r *rogue) findSum(member roundMember) (sum logformat.Sum) {
	var approvers cluster.OperatorSet
	visitReceived(r, func(from cluster.Operator, reply *peerproto.SignReply) {
		if reply.RoundID == member.round && reply.Members[member.position].Verdict == peerproto.VerdictApprove && !approvers.Contains(from) {
			share := &reply.Members[member.position]
			sum, approvers = logformat.Sum{R: share.R, Masked: must(group.Ed25519.Add(sum.Masked, share.Masked))}, approvers.With(from)
		}
	})
	if approvers != rogueSigners {
		return logformat.Sum{}
	}
	return sum
}

// openByVotes returns the signature that sum gives under the mask of pin, by the fast shares that r has, or nil.
func (r *rogue) openByVotes(pin *trackedPin, sum logformat.Sum) []byte {
	var shares [cluster.OperatorCount]group.Scalar
	visitReceived(r, func(from cluster.Operator, message *peerproto.MaskShares) {
		for _, share := range message.Members {
			if message.IsVote && share.Payment == pin.payment {
				shares[from-1] = share.Share
			}
		}
	})
	for operator := range r.dishonest.All() {
		shares[operator-1] = r.committed.deriveVoteShare(pin, operator, r.findSum(pin.roundMember))
	}
	for absent := range cluster.AllOperators.All() {
		opened, err := mask.OpenFast(group.Ed25519, sum.Masked, cluster.AllOperators.Without(absent), &shares)
		if signature := slices.Concat(sum.R, opened[:]); err == nil && ed25519.Verify(pin.evaluation.Address.Bytes[:], pin.evaluation.Payload, signature) {
			return signature
		}
	}
	return nil
}

func (p *trackedPin) getMembers() logformat.Members { return logformat.Members(0).With(p.position) }

// appendClose names signers.
func (r *rogue) appendClose(pin *trackedPin, signers cluster.OperatorSet) {
	r.appendEntry(0, logformat.AppendCloseRound(nil, logformat.CloseRound{Round: pin.round, Members: pin.getMembers(), Signers: signers}))
}

// buildVoid returns the dishonest operators' signatures of pin, and the latest of level that each honest one has sent.
func (r *rogue) buildVoid(pin *trackedPin, level logformat.VoidLevel) *logformat.VoidRound {
	void := &logformat.VoidRound{Round: pin.round}
	visitReceived(r, func(from cluster.Operator, report *peerproto.VoteReport) {
		for _, signature := range []logformat.VoidSignature{report.Applied, report.Cleared} {
			if report.Round == pin.round && signature.Level >= level && signature.Members.Contains(pin.position) {
				void.Signatures[from-1] = signature
			}
		}
	})
	for operator := range r.dishonest.All() {
		void.Signatures[operator-1] = logformat.SignVoid(r.credentials.manifest, r.credentials.secrets[operator-1].Identity,
			r.committed.ledger.MakeVoidSubject(pin.round), logformat.VoidCleared, pin.getMembers())
	}
	return void
}

// canVoid reports whether r has the signatures for a Void of pin, by four or by three.
func (r *rogue) canVoid(pin *trackedPin) bool {
	return r.buildVoid(pin, logformat.VoidApplied).FindSignedMembers(logformat.VoidApplied, cluster.FastThreshold).Contains(pin.position) ||
		r.buildVoid(pin, logformat.VoidCleared).FindSignedMembers(logformat.VoidCleared, cluster.Threshold).Contains(pin.position)
}

// voidByThree closes pin, which has no vote, and appends a Void with the cleared signatures of rogueSigners alone.
func (r *rogue) voidByThree(pin *trackedPin, signers cluster.OperatorSet) {
	r.appendClose(pin, signers)
	var void *logformat.VoidRound
	r.waitUntil(2*time.Second, "three operators have signed the Void", func() bool {
		void = r.buildVoid(pin, logformat.VoidCleared)
		clear(void.Signatures[:2])
		return void.FindSignedMembers(logformat.VoidCleared, cluster.Threshold) != 0
	})
	r.appendEntry(0, logformat.AppendVoidRound(nil, void))
	r.require(pin.voidSignerCount == cluster.Threshold, "the Void had no effect")
}

// denyVotes makes r's accomplice, which runs the production code, answer each query as if it had no vote.
func (r *rogue) denyVotes() {
	for _, accomplice := range r.listNodes(r.dishonest)[1:] {
		accomplice.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, report *peerproto.VoteReport) {
			report.MayHaveVoted, report.Sums = 0, nil
		})
	}
}

// moveReplicas returns once the second node of each of operators is its voter, and has had the time for a handover.
func (r *rogue) moveReplicas(operators cluster.OperatorSet) {
	r.reportsStatus = true
	for operator := range operators.All() {
		r.nodes[operator-1].setDraining(true)
	}
	r.waitUntil(recoveryTimeout, "the replicas have moved", func() bool {
		return !slices.ContainsFunc(r.listNodes(operators), func(n *node) bool { return n.id.Number() == 2 && !n.isTrusted() })
	})
	r.runFor(time.Second)
}

package sim

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// This file holds what honest replicas store and send against the rules 4 to 7 and 9 of package vote.

// memberMessages is what honest operators have stored and sent for one member of a direct round.
type memberMessages struct {
	// votes holds each operator's durable vote, and voidSigners those that have signed the Void. A rollback that the
	// operator's anchor misses clears both.
	votes       [cluster.OperatorCount]logformat.Sum
	voidSigners cluster.OperatorSet
	// fastShares holds the share of each of releasers, and releasedSums the sums that those are bound to.
	releasers    cluster.OperatorSet
	fastShares   [cluster.OperatorCount]group.Scalar
	releasedSums []logformat.Sum
}

func (w *world) listDishonestOperators() (dishonest cluster.OperatorSet) {
	for _, n := range w.listMachines() {
		if n.isDishonest {
			dishonest = dishonest.With(n.id.Operator())
		}
	}
	return dishonest
}

// noteSync follows each sync of n's disk. A vote stays until a durable commit index covers the end of its round (rule 4).
func (m *monitor) noteSync(n *node) {
	if n.isDishonest {
		return
	}
	for _, committed := range m.references {
		stored, durable := n.storage.disks[committed.shard], n.readDurableLog(committed.shard)
		if durable == nil {
			continue
		}
		for _, vote := range m.syncedVotes[stored] {
			pin := committed.pinsByMember[roundMember{vote.Round, vote.Position}]
			if durable.findVote(pin.roundMember).IsZero() && (pin.voteEndIndex == 0 || durable.commitIndex < pin.voteEndIndex) {
				committed.failPin(pin, "deleted vote: node %v has the durable commit index %d, and the round's end has index %d", n.id, durable.commitIndex, pin.voteEndIndex)
			}
		}
		committed.checkVotes(n.id, durable)
		m.syncedVotes[stored] = durable.votes
	}
}

// noteRollback takes a restore of operator's disk that its anchor misses.
func (m *monitor) noteRollback(operator cluster.Operator) {
	for _, committed := range m.references {
		for _, pin := range committed.pins {
			pin.votes[operator-1], pin.voidSigners = logformat.Sum{}, pin.voidSigners.Without(operator)
		}
	}
}

// checkVotes requires each of voter's durable votes to be its operator's only one, for a committed pin, and for the sum of the
// shares that were sent (rule 4). durable may be nil.
func (r *reference) checkVotes(voter cluster.NodeID, durable *durableLog) {
	operator := voter.Operator()
	for i := 0; durable != nil && i < len(durable.votes); i++ {
		vote := durable.votes[i]
		pin := r.pinsByMember[roundMember{vote.Round, vote.Position}]
		if pin == nil {
			r.world.fail("vote without a pin: node %v has stored a sum for position %d of index %d in shard %d", voter, vote.Position, vote.Round.Index, r.shard)
		}
		if earlier := pin.votes[operator-1]; earlier.Equal(vote.Sum) {
			continue
		} else if !earlier.IsZero() {
			r.failPin(pin, "second vote: operator %d has stored two sums", operator)
		}
		pin.votes[operator-1] = vote.Sum
		r.world.coverage["vote"]++
		r.checkExclusion(pin, operator)
		r.checkVotedSum(pin, voter, vote.Sum)
	}
}

func (r *reference) checkVotedSum(pin *trackedPin, voter cluster.NodeID, sum logformat.Sum) {
	var masked group.Scalar
	dishonest := r.world.listDishonestOperators()
	for signer := range (pin.signers &^ dishonest).All() {
		reply := r.directReplies[signerPart{pin.roundMember, signer}]
		if reply == nil && signer == voter.Operator() {
			return // It has crashed between its messages to itself and to the others.
		}
		if reply == nil || reply.Digest != pin.evaluation.Digest {
			r.failPin(pin, "wrong vote: node %v has voted without a share of operator %d for the pin's digest", voter, signer)
		}
		masked = must(pin.getGroup().Add(masked, reply.Masked))
	}
	if pin.signers&dishonest == 0 && masked != sum.Masked {
		r.failPin(pin, "wrong vote: node %v has stored another sum than that of the three shares", voter)
	}
}

func (p *trackedPin) getGroup() group.ID { return scheme.GetByChain(p.evaluation.Chain).GetGroup() }

// checkExclusion is the premise of the safety argument. A vote precedes each fast share, so it implies that no honest operator
// both releases one and signs the Void.
func (r *reference) checkExclusion(pin *trackedPin, operator cluster.Operator) {
	if !pin.votes[operator-1].IsZero() && pin.voidSigners.Contains(operator) {
		r.failPin(pin, "vote and Void: operator %d has stored a vote, and has signed the Void", operator)
	}
}

func (r *reference) deriveVoteShare(pin *trackedPin, operator cluster.Operator, sum logformat.Sum) group.Scalar {
	return r.openSeeds(operator, pin.keys.Seeds.SeedBatch).DeriveFastShare(pin.getGroup(), pin.deriveMaskDigest(), nil, new(sum.DeriveVoteHead(&pin.head)))
}

// checkVoteShare requires a fast share to follow a durable vote and a durable commit index (I3), and to be bound to that vote (rule 5).
// durable is the sender's log at the send.
func (r *reference) checkVoteShare(sender cluster.NodeID, durable *durableLog, share peerproto.MaskShare) {
	pin, operator := r.pins[share.Payment], sender.Operator()
	if pin == nil {
		r.world.fail("fast share without a pin: node %v released one for payment %d of shard %d", sender, share.Payment, r.shard)
	}
	r.checkVotes(sender, durable)
	sum := pin.votes[operator-1]
	switch {
	case sum.IsZero():
		r.failPin(pin, "early fast share: node %v has no durable vote", sender)
	case durable != nil && durable.commitIndex < pin.round.Index:
		r.failPin(pin, "early fast share: node %v has the durable commit index %d", sender, durable.commitIndex)
	case share.Share != r.deriveVoteShare(pin, operator, sum):
		r.failPin(pin, "wrong fast share: that of node %v is not bound to the head after the entry and to its vote", sender)
	}
	pin.releasers, pin.fastShares[operator-1] = pin.releasers.With(operator), share.Share
	if !slices.ContainsFunc(pin.releasedSums, sum.Equal) {
		pin.releasedSums = append(pin.releasedSums, sum)
	}
	r.world.coverage["fast share of a vote"]++
	r.checkVoidRoundStaysClosed(pin)
}

// canComputeMask reports whether operators can compute pin's mask from their seeds and all fast shares that were sent to anyone.
func (r *reference) canComputeMask(pin *trackedPin, operators cluster.OperatorSet) bool {
	if (pin.releasers | operators).Len() <= cluster.Threshold {
		return false
	}
	var plainShares [cluster.OperatorCount]group.Scalar
	for operator := range pin.signers.All() {
		plainShares[operator-1] = r.openSeeds(operator, pin.keys.Seeds.SeedBatch).DeriveShare(pin.getGroup(), pin.deriveMaskDigest(), nil)
	}
	expected := must(mask.Open(pin.getGroup(), group.Scalar{}, pin.signers, &plainShares))
	for _, sum := range pin.releasedSums {
		shares := pin.fastShares
		for operator := range operators.All() {
			shares[operator-1] = r.deriveVoteShare(pin, operator, sum)
		}
		for absent := range cluster.AllOperators.All() {
			if opened, err := mask.OpenFast(pin.getGroup(), group.Scalar{}, cluster.AllOperators.Without(absent), &shares); err == nil && opened == expected {
				return true
			}
		}
	}
	return false
}

// checkVoidRoundStaysClosed requires that the dishonest operators cannot open a round that is void (P3).
func (r *reference) checkVoidRoundStaysClosed(pin *trackedPin) {
	w := r.world
	dishonest := w.listDishonestOperators()
	if pin.voidSignerCount == 0 || !r.canComputeMask(pin, dishonest) {
		return
	}
	if pin.voidSignerCount > cluster.Threshold || dishonest.Len() < 2 || !w.monitor.hasUntimelyLinks {
		r.failPin(pin, "second signature: operators %s can open it with the fast shares of %s, and %d signatures have voided it",
			formatOperators(dishonest), formatOperators(pin.releasers), pin.voidSignerCount)
	}
	w.coverage["two dishonest operators opened a round that is void by three"]++
}

// checkVoidSignature requires a signer of a Void to have Close within its durable commit index, and no vote (rule 6).
func (r *reference) checkVoidSignature(signer cluster.NodeID, durable *durableLog, round logformat.RoundID, signature logformat.VoidSignature) {
	r.checkVotes(signer, durable)
	for position := range signature.Members.All() {
		pin := r.pinsByMember[roundMember{round, position}]
		if pin == nil {
			r.world.fail("early Void: node %v has signed for position %d of index %d in shard %d, which has no pin", signer, position, round.Index, r.shard)
		}
		if pin.closeIndex == 0 || durable != nil && durable.commitIndex < pin.closeIndex {
			r.failPin(pin, "early Void: node %v has signed before its durable commit index covered the Close at index %d", signer, pin.closeIndex)
		}
		pin.voidSigners = pin.voidSigners.With(signer.Operator())
		r.checkExclusion(pin, signer.Operator())
	}
}

// checkReport requires a report to deny no durable vote (rule 7), and checks its signatures.
func (r *reference) checkReport(sender cluster.NodeID, durable *durableLog, report *peerproto.VoteReport) {
	for i := 0; durable != nil && i < len(durable.votes); i++ {
		vote := durable.votes[i]
		if pin := r.pinsByMember[roundMember{vote.Round, vote.Position}]; vote.Round == report.Round && !report.MayHaveVoted.Contains(vote.Position) {
			r.failPin(pin, "denied vote: node %v has a durable vote, and its report omits it", sender)
		}
	}
	r.checkVoidSignature(sender, durable, report.Round, report.Applied)
	r.checkVoidSignature(sender, durable, report.Round, report.Cleared)
}

// checkOwnVoidSignatures takes an entry that n appends. A leader's own signature of a Void is in no message.
func (m *monitor) checkOwnVoidSignatures(n *node, committed *reference, entry disk.Entry) {
	if n.isDishonest || !slices.ContainsFunc(committed.currentPins, func(pin *trackedPin) bool { return pin.state == record.PinClosed }) {
		return
	}
	commands, _ := new(logformat.CommandDecoder).DecodeCommands(getCommands(entry))
	for _, void := range listCommands[logformat.VoidRound](commands) {
		signature := void.Signatures[n.id.Operator()-1]
		if signature.IsAuthentic(committed.ledger.GetManifest(), n.id.Operator(), committed.ledger.MakeVoidSubject(void.Round)) {
			durable := n.readDurableLog(committed.shard)
			m.pendingChecks = append(m.pendingChecks, func() { committed.checkVoidSignature(n.id, durable, void.Round, signature) })
		}
	}
}

// checkNamedVote requires a signed mask share of a direct seal to name its sender's vote (rule 9).
func (r *reference) checkNamedVote(sender cluster.NodeID, durable *durableLog, share peerproto.MaskShare) {
	pin := r.pins[share.Payment]
	if pin == nil || pin.voidSignerCount != 0 || share.Signature == nil {
		return
	}
	if vote := durable.findVote(pin.roundMember); !vote.IsZero() && (share.Sum == nil || !share.Sum.Equal(vote)) {
		r.failPin(pin, "denied vote: the signed mask share of node %v does not name its durable vote", sender)
	}
}

// signerPart identifies one signer's share of a member.
type signerPart struct {
	roundMember
	signer cluster.Operator
}

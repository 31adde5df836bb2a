package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// falseNoticePenalty is the duration of ignoreNotices.
const falseNoticePenalty = time.Minute

// HandleObjection says that Config.FindObjection has an objection to a payment.
func (c *Coordinator) HandleObjection(id logformat.PaymentID) {
	if p := c.findPayment(id); p != nil {
		c.abortIfObjected(p)
	}
}

// HandleObjectionNotice keeps a hedge from overtaking a signer that waits for the apply in order to object. The timeouts follow
// early shares, which wait for no disk.
func (c *Coordinator) HandleObjectionNotice(from cluster.NodeID, notice *peerproto.ObjectionNotice) {
	r := c.rounds[notice.Round]
	//guard:reject I7 sim.TestSignerOfFalseNoticesIsAvoided only=IgnoredUntil
	if r == nil || c.now < c.noticesIgnoredUntil[from.Operator()-1] {
		return
	}
	//guard:require I7 sim.TestOnlyASignersFirstNoticeDelaysAHedge only=>=
	if rank := slices.Index(r.signers[:], from); rank >= 0 && r.replies[rank] == nil {
		r.objectors = r.objectors.With(from.Operator())
		r.awaitObjectors()
	}
}

// awaitObjectors extends the timeout of r's block, if it has one.
func (r *round) awaitObjectors() {
	if r.block != nil {
		//guard:effect I1 sim.TestSlowObjectorIsNotHedged
		r.block.roundTimer.deadline = max(r.block.roundTimer.deadline, r.startedAt+maxTimeout)
	}
}

// endNotice follows the reply of one of r.objectors, before any seal.
func (c *Coordinator) endNotice(r *round, from cluster.Operator) {
	b, timeout := r.block, c.computeRoundTimeout(r.block)
	if hasAbort := b.phaseCounts[phaseSigning] < len(b.members); !hasAbort && c.now > r.startedAt+timeout {
		c.ignoreNotices(from)
	}
	if r.objectors = r.objectors.Without(from); r.objectors == 0 {
		b.roundTimer.deadline = min(b.roundTimer.deadline, c.now+timeout)
	}
}

// ignoreNotices is for a signer whose notice has delayed a block without an objection. It stays a signer, because an agent could
// otherwise provoke such a notice in order to avoid the operator's rules.
func (c *Coordinator) ignoreNotices(from cluster.Operator) {
	c.noticesIgnoredUntil[from-1] = c.now + falseNoticePenalty
}

// abortIfObjected aborts a payment that is being signed, if any operator has objected to it in any round or term.
func (c *Coordinator) abortIfObjected(p *payment) {
	if p.phase != phaseSigning {
		return
	}
	if objection := c.config.FindObjection(p.open.ID); objection != nil {
		//guard:effect I1 sim.TestObjectionBindsALaterEvaluation
		c.proposeAbort(p, objection.Abort)
	}
}

// proposeOwnAbort aborts p in this operator's name. It is for a disagreement of a signer that has signed nothing
// about the current digest.
func (c *Coordinator) proposeOwnAbort(p *payment, message string) {
	if objection := c.config.MakeObjection(p.open, message); objection != nil {
		c.proposeAbort(p, objection.Abort)
	}
}

// proposeAbort first voids the direct round of a pinned payment, and names the objector in the log (rule 10).
func (c *Coordinator) proposeAbort(p *payment, abort logformat.Abort) {
	if c.setPhase(p, phaseProposed); c.closePins([]*payment{p}, cluster.NewOperatorSet(abort.Objector)) {
		p.pin.heldAbort = new(abort)
	} else {
		c.proposer.add(logformat.AppendAbort(c.proposer.commands, abort))
	}
}

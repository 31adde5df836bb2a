package coordinator

import (
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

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
	//guard:reject I7 sim.TestOnlyASignersFirstNoticeDelaysAHedge only=objector
	//guard:reject I7 sim.TestOnlyASignersFirstNoticeDelaysAHedge only=Contains
	if r == nil || r.objector != 0 || !slices.Contains(r.signers[:], from) {
		return
	}
	if r.objector = from; r.block != nil {
		c.startObjectionTimeout(r.block)
	}
}

func (c *Coordinator) startObjectionTimeout(b *block) {
	//guard:effect I1 sim.TestSlowObjectorIsNotHedged
	b.roundTimer.start(c.now, maxTimeout)
}

// awaitsObjection reports whether r.objector is set, and has not replied.
func (r *round) awaitsObjection() bool {
	return r.objector != 0 && r.replies[slices.Index(r.signers[:], r.objector)] == nil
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
	config, digest, manifest := &c.service.config, p.evaluation.Digest, c.config.Ledger.GetManifest()
	file := config.KeyFiles.FindKeyFile(manifest)
	if file == nil { // This operator has just left the shard.
		return
	}
	c.proposeAbort(p, logformat.Abort{
		Payment: p.open.ID, Digest: digest, Objector: config.Self.Operator(), Message: message,
		Signature: logformat.SignObjection(manifest, file.Identity, digest, message),
	})
}

func (c *Coordinator) proposeAbort(p *payment, abort logformat.Abort) {
	c.proposer.add(logformat.AppendAbort(c.proposer.commands, abort))
	c.setPhase(p, phaseProposed)
}

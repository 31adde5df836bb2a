package coordinator

import (
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// HandleObjection says that Config.FindObjection has an objection to a payment.
func (c *Coordinator) HandleObjection(id logformat.PaymentID) {
	if p := c.findPayment(id); p != nil {
		c.abortIfObjected(p)
	}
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

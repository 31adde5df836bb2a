package coordinator

import (
	"bytes"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// addSignedShare takes the signature of from on the plain mask share that p holds from it.
func (c *Coordinator) addSignedShare(p *payment, from cluster.Operator, signature [64]byte) {
	signed, share := p.signedShares, p.plainShares.shares[from-1]
	//guard:reject I7 sim.TestInvalidSignatureOnAMaskShareDoesNotBlockAFailure only=VerifyMaskShare
	if signed.Holders.Contains(from) || !logformat.VerifyMaskShare(c.service.config.Manifest, from, p.seal, share, signature) {
		return
	}
	signed.Holders, signed.Shares[from-1], signed.Signatures[from-1] = signed.Holders.With(from), share, signature
	if signed.Holders.Len() > cluster.Threshold {
		p.isDiagnosed = false
		c.markChanged(p)
	}
}

// proposeFailure appends the failure of a payment whose seal job has found bad. It reports false unless four of
// the mask shares that job has tried are signed and agree, which replicas require as proof.
func (c *Coordinator) proposeFailure(job *opening) bool {
	p := job.payment
	failure := &logformat.Failure{Payment: job.seal.Payment, Faulty: job.faulty, SignedMaskShares: *p.signedShares}
	for excluded := range cluster.AllOperators.All() {
		failure.Holders = p.signedShares.Holders & job.holders.Without(excluded)
		if !mask.AreConsistent(job.keys.Batch.Group, failure.Holders, &failure.Shares) {
			continue
		}
		c.service.config.Alarms.Raise(alarm.PaymentFailed, c.config.Shard, fmt.Sprintf(
			"the seal of the payment evaluated at log index %d, with signers %v, does not open to a valid signature", p.evaluation.Index, job.seal.Signers.ListNumbers()))
		c.setPhase(p, phaseRecording)
		c.ProposeCommands(logformat.AppendFailure(nil, failure))
		return true
	}
	return false
}

// recordSuspects lowers the rank of the signers that may have spoiled the seal of job. It believes the seal's list
// of signers only for a round of this coordinator, because an earlier leader could name any. It needs no proof
// that the seal is bad, which the signer could withhold: any three honest mask shares open an honest seal.
func (c *Coordinator) recordSuspects(job *opening) {
	for operator := range job.suspects.All() {
		c.suspectedUntil[operator-1] = c.now + suspectAvoidDuration
	}
	isOwnRound := job.sealedRound != nil && bytes.Equal(c.service.protocols[job.payment.getScheme()].combineNonces(&job.sealedRound.replies), job.seal.R)
	if isOwnRound && job.payment.getScheme() == scheme.ECDSA && job.faulty|job.suspects == 0 {
		//guard:effect I7 sim.TestSignerOfBadECDSASharesFailsOnlyOnePayment
		c.service.suspects.addBadSet(job.seal.Signers.Without(c.service.config.Self.Operator()), c.now)
	}
}

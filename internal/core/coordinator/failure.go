package coordinator

import (
	"bytes"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/core/vote"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// diagnosisDelay is how long a seal that does not open waits for missing mask shares.
const diagnosisDelay = 500 * time.Millisecond

// openingStall is the state of a seal that plain mask shares have failed to open.
type openingStall struct {
	// signedShares holds the plain shares that have a valid signature.
	signedShares logformat.SignedMaskShares
	// diagnosisAt is the time from which an opening looks for the cause even if a mask share is still missing.
	diagnosisAt time.Duration
	// isDiagnosed says that the latest opening looked for it.
	isDiagnosed bool
	// hasFailed says that the seal did not open although all shares and votes had arrived or were overdue. Reads then pass it.
	hasFailed bool
}

// diagnosis holds the inputs and the results of the search for that cause.
type diagnosis struct {
	// keys is the seal's key batch, with its dealings.
	keys     *ledger.KeyBatch
	keyIndex int
	// signedHolders have signed that their share belongs to the seal.
	signedHolders cluster.OperatorSet

	// isSealBad says that the seal opens to an invalid signature. A signer is then faulty if its own messages
	// prove its share wrong, and a suspect if its share is wrong only according to the other operators' mask
	// shares.
	isSealBad        bool
	faulty, suspects cluster.OperatorSet
}

// mayDiagnose accepts a nil s. Two dishonest operators can make four mask shares agree on a wrong mask, so a seal
// is judged only once all five are signed or overdue.
func (s *openingStall) mayDiagnose(now time.Duration) bool {
	return s != nil && (s.signedShares.Holders == cluster.AllOperators || now >= s.diagnosisAt)
}

func (c *Coordinator) prepareDiagnosis(p *payment) (*diagnosis, error) {
	key, isUsable := c.config.Ledger.LocateKey(p.evaluation, p.open.Seal.Keys)
	if !isUsable { // Without the batch, no signer's share can be judged.
		key, p.sealed = p.evaluation.Key, roundPosition{}
	}
	keys, err := c.config.Ledger.GetKeyBatch(key.Batch)
	return &diagnosis{keys: keys, keyIndex: key.Index, signedHolders: p.stall.signedShares.Holders}, err
}

// addSignedShare takes the signature of from on the plain mask share that p holds from it.
func (c *Coordinator) addSignedShare(p *payment, from cluster.Operator, message *peerproto.MaskShare) {
	signed, share, signature, sum := &p.stall.signedShares, p.plainShares.shares[from-1], *message.Signature, logformat.Sum{}
	if message.Sum != nil && p.open.Seal.Direct != nil {
		sum = *message.Sum
	}
	//guard:reject I7 sim.TestInvalidSignatureOnAMaskShareDoesNotBlockAFailure only=VerifyMaskShareAndVote
	if signed.Holders.Contains(from) || !logformat.VerifyMaskShareAndVote(c.config.Ledger.GetManifest(), from, p.open.Seal, share, sum, signature) {
		return
	}
	signed.Holders, signed.Shares[from-1], signed.Signatures[from-1] = signed.Holders.With(from), share, signature
	if signed.Votes[from-1] = sum; !sum.IsZero() {
		p.plainShares.triedHolders = 0 // The seal may lack that sum (rule 9).
		c.markChanged(p.block)
	}
	if signed.Holders.Len() > cluster.Threshold {
		p.stall.isDiagnosed = false
		c.markChanged(p.block)
	}
}

// diagnose decides whether the seal itself is bad, which takes four mask shares that agree, and finds the
// signers whose shares were wrong. Without those four it finds only suspects.
//
// Two dishonest operators can shift their mask shares so that they agree with two honest ones on a wrong
// polynomial. A signer is therefore banned only if its own mask share is among those that agree. It must also
// have signed that share, which could otherwise belong to a seal of another fork.
func (s *Service) diagnose(job *opening, member *openingMember) {
	id, result := job.scheme.GetGroup(), member.diagnosis
	var agreeing, openers, decodable cluster.OperatorSet
	for holder := range member.holders.All() {
		if _, err := id.DecodeScalar(member.shares[holder-1]); err == nil {
			decodable = decodable.With(holder)
		}
	}
	for excluded := range cluster.AllOperators.All() {
		if subset := member.holders.Without(excluded); mask.AreConsistent(id, subset, member.shares) {
			agreeing, result.isSealBad = agreeing|subset, true
			openers = subset & (subset - 1) // all but the lowest
		}
	}
	sealed := member.sealed.round
	if sealed == nil {
		return
	}
	for rank, reply := range member.sealed.getReplies() {
		// An earlier leader may have sealed another round of the same signers, which has another mask.
		if !bytes.Equal(reply.R, member.seal.R) {
			continue
		}
		operator := sealed.signers[rank].Operator()
		if !result.isSealBad {
			openers = selectOpeners(decodable, operator)
		}
		share, err := mask.Remove(id, operator, member.seal.Signers, reply.Masked, openers, member.shares)
		if err == nil && s.protocols[job.scheme].isShareInvalid(member, rank, share) {
			result.suspects = result.suspects.With(operator)
		}
	}
	//guard:effect I7 TestDiagnosisBansOnlyWithProof
	agreeing &= result.signedHolders
	result.faulty, result.suspects = result.suspects&agreeing, result.suspects&^agreeing
	for operator := range result.faulty.All() {
		s.config.Bans.Add(operator, member.seal.Keys.Seeds.Epoch)
		s.config.Alarms.Raise(alarm.FaultySigner, job.coordinator.config.Shard, fmt.Sprintf("operator %d sent an invalid signature share", operator))
	}
}

// selectOpeners returns three of holders. They include signer if possible, so that its share is judged by its own
// mask share alone.
func selectOpeners(holders cluster.OperatorSet, signer cluster.Operator) cluster.OperatorSet {
	for operator := range holders.Without(signer).All() {
		if holders.Len() > cluster.Threshold {
			holders = holders.Without(operator)
		}
	}
	return holders
}

// proposeFailure appends the failure of a payment whose seal was found bad. It reports false unless four of
// the mask shares that were tried are signed and agree, which replicas require as proof.
func (c *Coordinator) proposeFailure(member *openingMember) bool {
	p := member.payment
	failure := &logformat.Failure{Payment: member.seal.Payment, Faulty: member.diagnosis.faulty, SignedMaskShares: p.stall.signedShares}
	for excluded := range cluster.AllOperators.All() {
		failure.Holders = member.diagnosis.signedHolders & member.holders.Without(excluded)
		if !mask.AreConsistent(p.getScheme().GetGroup(), failure.Holders, &failure.Shares) {
			continue
		}
		c.appendFailure(p, failure)
		return true
	}
	return false
}

func (c *Coordinator) appendFailure(p *payment, failure *logformat.Failure) {
	c.service.config.Alarms.Raise(alarm.PaymentFailed, c.config.Shard, fmt.Sprintf(
		"the seal of the payment evaluated at log index %d, with signers %v, does not open to a valid signature", p.evaluation.Index, p.open.Seal.Signers.ListNumbers()))
	c.setPhase(p, phaseRecording)
	c.ProposeCommands(logformat.AppendFailure(nil, failure))
}

// recordSuspects lowers the rank of the signers that may have spoiled the seal of member. It believes the seal's list
// of signers only for a round of this coordinator, because an earlier leader could name any. It needs no proof
// that the seal is bad, which the signer could withhold: any three honest mask shares open an honest seal.
func (c *Coordinator) recordSuspects(member *openingMember) {
	for operator := range member.diagnosis.suspects.All() {
		c.suspectedUntil[operator-1] = c.now + suspectAvoidDuration
	}
	if member.sealed.round == nil || member.payment.getScheme() != scheme.ECDSA || member.diagnosis.faulty|member.diagnosis.suspects != 0 {
		return
	}
	if own, _ := vote.CombineReplies(scheme.ECDSA, member.sealed.getReplies()); bytes.Equal(own.R, member.seal.R) {
		//guard:effect I7 sim.TestSignerOfBadECDSASharesFailsOnlyOnePayment
		c.service.suspects.addBadSet(member.seal.Signers.Without(c.service.config.Self.Operator()), c.now)
	}
}

package ledger

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/core/scheme"
	"github.com/cuvane/cuvane/internal/crypto/group"
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// The commands in this file make a sealed or an undecided payment final. From entry version 3 on, each must prove its result,
// because a client may already hold the signature.

// findSealedPayment returns nil unless the payment with the given ID is in PhaseSealed.
func (l *Ledger) findSealedPayment(id logformat.PaymentID) *Payment {
	p := l.index.getByID(id)
	//guard:reject I3 TestRecordOfAnUnsealedPaymentHasNoEffect TestMalformedSealOrRecordHasNoEffect TestRetryReturnsWhatTheSealDescribed
	if p == nil || p.Phase != record.PhaseSealed {
		return nil
	}
	return p
}

// findRecordablePayment returns nil unless the payment with the given ID is in PhaseSealed, or undecided.
func (l *Ledger) findRecordablePayment(id logformat.PaymentID) *Payment {
	p := l.index.getByID(id)
	//guard:require I3 TestRecordNeedsAnUndecidedOrSealedPayment only=IsUndecided
	if p != nil && p.Pin.IsUndecided() {
		return p
	}
	return l.findSealedPayment(id)
}

// getOmittedR takes a seal that may be nil unless record has OmitsR.
func getOmittedR(seal *logformat.Seal, record *logformat.Record) []byte {
	if record.OmitsR {
		return seal.R
	}
	return nil
}

// applyRecord takes the result of isValidRecord.
func (l *Ledger) applyRecord(record *logformat.Record, isValid bool) {
	switch p := l.findRecordablePayment(record.Payment); {
	case p == nil || len(record.Signature) > maxSignatureSize:
	//guard:reject I3 TestRecordNeedsAValidSignature only=isValid
	case !isValid && l.hasRule(rule.VerifiedRecords):
		l.hasForgedRecord = true
	case record.Signature == nil:
		l.failPayment(p, record.Faulty)
	default:
		if l.detachPayment(p); p.Pin.IsUndecided() {
			//guard:effect I4 TestRecordChargesAPinnedPaymentAtItsEntry
			l.chargeDirectRound(p)
		}
		p.Record.Status, p.Record.Signature = api.StatusSigned, p.CopyBytes(getOmittedR(p.Seal, record), record.Signature)
		l.finishPayment(p)
	}
}

func (l *Ledger) applyFailure(failure *logformat.Failure) {
	p, proof := l.findSealedPayment(failure.Payment), &failure.SignedMaskShares
	if p == nil {
		return
	}
	//guard:reject I3 TestFailureNeedsFourSignedMaskSharesThatAgree
	if !proof.AreAuthentic(l.store.Manifest, p.Seal) {
		// An honest leader may have proposed it just before a switch.
		previous, _ := l.store.Manifests.GetManifest(max(l.store.Manifest.Epoch, 1) - 1)
		l.hasForgedRecord = l.hasForgedRecord || !proof.AreAuthentic(previous, p.Seal)
	} else if !l.IsSealProvenBad(p, proof) {
		l.hasForgedRecord = true
	} else if l.isForgedSeal(p) {
		l.refuseForgedSeal(p)
	} else if l.hasRule(rule.LostSeals) && l.IsRetired(p.Seal.Keys.Seeds.Epoch) && countOpeners(proof) < cluster.Threshold {
		l.failSealedPayment(p, &policy.Refusal{Code: api.ReasonSealLost})
	} else {
		l.failPayment(p, failure.Faulty)
	}
}

// countOpeners returns the number of shares in proof that are not zero. A zero states that its operator lacks the seeds.
func countOpeners(proof *logformat.SignedMaskShares) (count int) {
	for holder := range proof.Holders.All() {
		if proof.Shares[holder-1] != (group.Scalar{}) {
			count++
		}
	}
	return count
}

// IsSealProvenBad reports whether proof has enough mask shares, and no three of them open a sum of the seal of p or a vote in proof.
// Four that agree are
// enough: with one dishonest operator, three of them determine the true mask. So are those of all operators that remain of a
// retired epoch, whose key files that seal would otherwise need for ever. The caller verifies the signatures.
func (l *Ledger) IsSealProvenBad(p *Payment, proof *logformat.SignedMaskShares) bool {
	epoch := p.Seal.Keys.Seeds.Epoch
	//guard:require I3 TestRetiredSealFailsOnlyWithTheSharesOfAllContinuingOperators
	hasAllRemaining := l.IsRetired(epoch) && l.store.Manifests.GetContinuingOperators(epoch)&^proof.Holders == 0
	//guard:reject I3 TestFailureNeedsFourSignedMaskSharesThatAgree
	if !hasAllRemaining && !mask.AreConsistent(scheme.GetByChain(p.Evaluation.Chain).GetGroup(), proof.Holders, &proof.Shares) {
		return false
	}
	sums := p.Seal.ListSums()
	if p.Seal.Direct != nil {
		// A client may have the signature of a sum that the leader has left out.
		//guard:effect I3 TestFailureOfADirectSealTriesEverySum
		sums = append(sums, proof.ListVotes()...)
	}
	//guard:require I3 sim.TestLeaderCannotMisreportSealedPayment
	return !slices.ContainsFunc(sums, func(sum logformat.Sum) bool { return l.canAnyThreeOpen(p, sum, proof) })
}

func (l *Ledger) canAnyThreeOpen(p *Payment, sum logformat.Sum, proof *logformat.SignedMaskShares) bool {
	id, keys := scheme.GetByChain(p.Evaluation.Chain), l.store.LoadKeyBatch(p.Evaluation.Key.Batch)
	for openers := range proof.Holders + 1 {
		if keys == nil || !openers.IsQuorum() || openers&^proof.Holders != 0 {
			continue
		}
		if opened, err := mask.Open(id.GetGroup(), sum.Masked, openers, &proof.Shares); err == nil {
			candidate := &OpenedSeal{Evaluation: p.Evaluation, PublicKey: keys.PublicKeys[p.Evaluation.Key.Index], R: sum.R, Opened: opened}
			if AssembleSignatures(id, []*OpenedSeal{candidate}); candidate.Signature != nil {
				return true
			}
		}
	}
	return false
}

func (l *Ledger) failPayment(p *Payment, faulty cluster.OperatorSet) {
	l.failSealedPayment(p, &policy.Refusal{Code: api.ReasonBadShare, Detail: fmt.Sprint((faulty & cluster.AllOperators).ListNumbers())})
}

func (l *Ledger) failSealedPayment(p *Payment, reason *policy.Refusal) {
	l.detachPayment(p)
	p.Record.Status, p.Record.Refusal = api.StatusFailed, reason
	l.finishPayment(p)
}

// HasForgedRecord reports whether the last applied entry has a logformat.Record or a logformat.Failure that does not prove
// its result. No honest leader proposes one.
func (l *Ledger) HasForgedRecord() bool { return l.hasForgedRecord }

// markUnverifiedEvents runs at the switch to entry version 3. It stores, for each business, the last event that may
// hold an invalid signature.
func (l *Ledger) markUnverifiedEvents() {
	for number := range l.meta.BusinessCount {
		if b := l.store.LoadBusinessByNumber(number + 1); b != nil {
			b.LastUnverifiedEvent = b.EventCount
			l.store.Set(l.store.MakeBusinessKey(state.PrefixLastUnverified, b.Number), codec.AppendUvarints(nil, b.EventCount))
		}
	}
}

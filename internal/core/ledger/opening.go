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
	"github.com/cuvane/cuvane/internal/crypto/mask"
)

// The commands in this file make a sealed payment final. From entry version 3 on, each must prove its result,
// because a client may already hold the signature.

// findSealedPayment returns nil unless the payment with the given ID is in PhaseSealed.
func (l *Ledger) findSealedPayment(id logformat.PaymentID) *Payment {
	p := l.index.getByID(id)
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect TestRetryReturnsWhatTheSealDescribed
	if p == nil || p.Phase != record.PhaseSealed {
		return nil
	}
	return p
}

// verifyRecords verifies, in one batch, the records among commands whose payments are sealed. It stores each
// result at the same index of signatures.
func (l *Ledger) verifyRecords(commands []logformat.Command, signatures []state.RecordedSignature) {
	for i, command := range commands {
		record, isRecord := command.(*logformat.Record)
		if !isRecord || record.Signature == nil {
			continue
		}
		if p := l.findSealedPayment(record.Payment); p != nil {
			signatures[i] = state.RecordedSignature{Wallet: p.Wallet, Payload: p.Evaluation.Payload, Signature: slices.Concat(getOmittedR(p, record), record.Signature)}
		}
	}
	l.verifySignatures(signatures)
}

func getOmittedR(p *Payment, record *logformat.Record) []byte {
	if record.OmitsR {
		return p.Seal.R
	}
	return nil
}

// applyRecord takes the result of verifyRecords in IsValid.
func (l *Ledger) applyRecord(record *logformat.Record, isValid bool) {
	switch p := l.findSealedPayment(record.Payment); {
	case p == nil || len(record.Signature) > maxSignatureSize:
	//guard:reject I3 TestRecordNeedsAValidSignature only=isValid
	case !isValid && l.hasRule(rule.VerifiedRecords):
		l.hasForgedRecord = true
	case record.Signature == nil:
		l.failPayment(p, record.Faulty)
	default:
		l.detachPayment(p)
		p.Record.Status, p.Record.Signature = api.StatusSigned, p.CopyBytes(getOmittedR(p, record), record.Signature)
		l.finishPayment(p)
	}
}

func (l *Ledger) applyFailure(failure *logformat.Failure) {
	switch p := l.findSealedPayment(failure.Payment); {
	case p == nil:
	case l.isSealProvenBad(p, &failure.SignedMaskShares):
		l.failPayment(p, failure.Faulty)
	default:
		l.hasForgedRecord = true
	}
}

// isSealProvenBad reports whether four signed mask shares agree on a mask under which the seal of p gives no
// valid signature. With one dishonest operator, three of them determine the true mask.
func (l *Ledger) isSealProvenBad(p *Payment, proof *logformat.SignedMaskShares) bool {
	id, keys := scheme.GetByChain(p.Evaluation.Chain), l.store.LoadKeyBatch(p.Evaluation.Key.Batch)
	//guard:reject I3 TestFailureNeedsFourSignedMaskSharesThatAgree only=AreConsistent
	if keys == nil || !mask.AreConsistent(id.GetGroup(), proof.Holders, &proof.Shares) {
		return false
	}
	var openers cluster.OperatorSet
	for holder := range proof.Holders.All() {
		//guard:reject I3 TestFailureNeedsFourSignedMaskSharesThatAgree
		if !logformat.VerifyMaskShare(l.store.Manifest, holder, p.Seal, proof.Shares[holder-1], proof.Signatures[holder-1]) {
			return false
		}
		if !openers.IsQuorum() {
			openers = openers.With(holder)
		}
	}
	opened, err := mask.Open(id.GetGroup(), p.Seal.Masked, openers, &proof.Shares)
	if err != nil { // The sealed sum is not a canonical scalar.
		return true
	}
	candidate := &OpenedSeal{Evaluation: p.Evaluation, PublicKey: keys.PublicKeys[p.Evaluation.Key.Index], R: p.Seal.R, Opened: opened}
	AssembleSignatures(id, []*OpenedSeal{candidate})
	//guard:require I3 sim.TestLeaderCannotMisreportSealedPayment
	return candidate.Signature == nil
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
			l.store.Set(l.store.MakeBusinessKey(state.PrefixLastUnverified, b.Number), codec.AppendUvarints(nil, b.EventCount))
		}
	}
}

package ledger

import (
	"fmt"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/policy"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// findSigningPayment returns the payment that a seal or an abort may decide, or nil.
func (l *Ledger) findSigningPayment(id wire.PaymentID, digest [32]byte) *Payment {
	p := l.index.getByID(id)
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect
	if l.expireIfOverdue(p); p == nil || p.Phase != PhaseSigning || p.Evaluation.Digest != digest {
		return nil
	}
	return p
}

func (l *Ledger) applySeal(seal *wire.Seal) {
	p := l.findSigningPayment(seal.Payment, seal.Digest)
	if p == nil {
		return
	}
	//guard:reject I5 sim.TestRandomFaults only=IsCurrent expect=stale seal
	//guard:reject I5 TestStaleSealEvaluatesAgain only=IsCurrent
	if !l.IsCurrent(p) {
		l.detachPayment(p)
		l.reevaluatePayment(p, p.Evaluation.Request)
		return
	}
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect
	if !seal.Signers.IsQuorum() || len(seal.R) == 0 || len(seal.R) > maxSealRSize {
		return
	}
	l.releasePayment(p)
	p.seal = *seal
	p.seal.R = p.copyBytes(seal.R, nil)
	p.Seal, p.record.Signers, p.record.ExpiresAt, p.record.DecidedAt = &p.seal, seal.Signers, 0, l.head.Time
	//guard:effect I10 sim.TestPlainShareWaitsForClearingOfExactlyItsSeal
	p.SealIndex = l.head.Index
	if p.record.usesBudget() {
		l.chargePayment(p, &p.record.Intent)
	}
	l.enterPhase(p, PhaseSealed)
}

func (l *Ledger) chargePayment(p *Payment, intent *api.Intent) {
	b, w, now := p.business, p.wallet, l.head.Time
	if w.spending.NeedsPayeeTotal(w.policy, &intent.Payee, now) {
		total, key := l.loadPayeeTotal(w, intent.Payee)
		//guard:effect I4 TestPayeeCapCountsEarlierPaymentsToManyPayees
		total.Add(intent.Amount, now)
		l.set(l.copyIndexKey(key), total.Append(nil))
	}
	//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
	w.spending.Charge(w.policy, intent, now)
	if p.fee > 0 {
		//guard:effect I4 TestFeeCap
		w.fees.Add(p.fee, now)
	}
	//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
	b.signed.Add(intent.Amount, now)
	l.markWalletDirty(w)
	l.markBusinessDirty(b)
}

func (l *Ledger) applyAbort(abort *wire.Abort) {
	p := l.findSigningPayment(abort.Payment, abort.Digest)
	if p == nil {
		return
	}
	message := strings.ToValidUTF8(abort.Message[:min(len(abort.Message), maxAbortMessageSize)], "?")
	refusal := &policy.Refusal{Code: api.ReasonSignerDisagreement, Detail: fmt.Sprintf("operator %d: %s", abort.Objector, message)}
	if l.version >= wire.EntryVersion2 {
		//guard:reject I1 TestAbortNeedsTheObjectorsSignature sim.TestLeaderCannotAbortInAnotherOperatorsName
		if !abort.IsAuthentic(l.manifest) {
			return
		}
		refusal.Limit = uint64(abort.Objector)
	}
	l.detachPayment(p)
	l.refusePayment(p, refusal)
}

func (l *Ledger) applyRecord(record *wire.Record) {
	p := l.index.getByID(record.Payment)
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect TestRetryReturnsWhatTheSealDescribed
	if p == nil || p.Phase != PhaseSealed || len(record.Signature) > maxSignatureSize {
		return
	}
	l.detachPayment(p)
	r := &p.record
	switch {
	case record.Signature == nil:
		faulty := (record.Faulty & cluster.AllOperators).ListNumbers()
		r.Status, r.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonBadShare, Detail: fmt.Sprint(faulty)}
	case record.OmitsR:
		r.Status, r.Signature = api.StatusSigned, p.copyBytes(p.Seal.R, record.Signature)
	default:
		r.Status, r.Signature = api.StatusSigned, p.copyBytes(record.Signature, nil)
	}
	l.finishPayment(p)
}

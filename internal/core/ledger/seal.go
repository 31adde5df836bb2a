package ledger

import (
	"fmt"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// findSigningPayment returns the payment that a seal or an abort may decide, or nil.
func (l *Ledger) findSigningPayment(id logformat.PaymentID, digest [32]byte) *Payment {
	p := l.index.getByID(id)
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect
	if l.expireIfOverdue(p); p == nil || p.Phase != PhaseSigning || p.Evaluation.Digest != digest {
		return nil
	}
	return p
}

func (l *Ledger) applySeal(seal *logformat.Seal) {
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
		l.chargePayment(p)
	}
	l.enterPhase(p, PhaseSealed)
}

// chargePayment adds p's amount and fee to its wallet's totals, and businessAmount to its business's.
func (l *Ledger) chargePayment(p *Payment) {
	b, w, intent, now := p.business, p.wallet, &p.record.Intent, l.head.Time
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

// ComputeObjectionDigest returns the digest that an operator signs to object to every evaluation of p. Its
// index is zero, so it equals no evaluation's digest.
func (l *Ledger) ComputeObjectionDigest(p *Payment) [32]byte {
	r := &p.record
	approval := logformat.SigningStatement{
		ClusterID: l.clusterID, Shard: l.shard, Business: p.business.id, Wallet: r.Wallet, RequestID: r.RequestID, Intent: r.Intent, Time: r.CreatedAt,
	}
	return approval.ComputeDigest()
}

// GetObjector returns the operator whose signed objection refused p, or zero.
func (p *Payment) GetObjector() cluster.Operator {
	if refusal := p.record.Refusal; refusal != nil && refusal.Code == api.ReasonSignerDisagreement {
		return cluster.Operator(refusal.Limit)
	}
	return 0
}

func (l *Ledger) applyAbort(abort *logformat.Abort) {
	digest := abort.Digest
	//guard:require I1 TestAbortWithTheObjectionDigestBindsEveryEvaluation only=ComputeObjectionDigest
	if open := l.index.getByID(abort.Payment); l.hasRule(rule.ObjectionDigests) && open != nil && digest == l.ComputeObjectionDigest(open) {
		digest = open.Evaluation.Digest
	}
	p := l.findSigningPayment(abort.Payment, digest)
	if p == nil {
		return
	}
	message := strings.ToValidUTF8(abort.Message[:min(len(abort.Message), maxAbortMessageSize)], "?")
	refusal := &policy.Refusal{Code: api.ReasonSignerDisagreement, Detail: fmt.Sprintf("operator %d: %s", abort.Objector, message)}
	if l.hasRule(rule.SignedAborts) {
		//guard:reject I1 TestAbortNeedsTheObjectorsSignature sim.TestLeaderCannotAbortInAnotherOperatorsName
		if !abort.IsAuthentic(l.manifest) {
			return
		}
		refusal.Limit = uint64(abort.Objector)
	}
	l.detachPayment(p)
	l.refusePayment(p, refusal)
}

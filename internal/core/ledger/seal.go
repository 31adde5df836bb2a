package ledger

import (
	"fmt"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// findSigningPayment returns the payment that a seal or an abort may decide, or nil.
func (l *Ledger) findSigningPayment(id logformat.PaymentID, digest [32]byte) *Payment {
	p := l.index.getByID(id)
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect
	if l.expireIfOverdue(p); p == nil || p.Phase != record.PhaseSigning || p.Evaluation.Digest != digest {
		return nil
	}
	return p
}

func (l *Ledger) applySeal(seal *logformat.Seal) {
	digest := seal.Digest
	if open := l.index.getByID(seal.Payment); open != nil && seal.NamesDigest(&open.Evaluation.Digest) {
		digest = open.Evaluation.Digest
	}
	p := l.findSigningPayment(seal.Payment, digest)
	//guard:reject I3 TestNothingButItsRoundAffectsAnUndecidedPayment only=IsUndecided
	if p == nil || p.Pin.IsUndecided() {
		return
	}
	//guard:reject I5 sim.TestRandomFaults only=IsCurrent expect=stale seal
	//guard:reject I5 TestStaleSealEvaluatesAgain only=IsCurrent
	//guard:reject I5 sim.TestRestrictionsHoldUnderRandomFaults only=isRestricted expect=restricted seal|a recovery would refuse
	//guard:reject I5 TestSealAfterARestrictionIsInvalid only=isRestricted
	isStale := !l.IsCurrent(p) || l.isRestricted(p)
	if payeeWallet := p.Record.GetPayeeWallet(); payeeWallet != "" && !isStale {
		//guard:effect I5 TestSealOfAnInternalTransferChecksItsTargetAgain
		isStale = l.store.CheckPayee(p.Business, p.Wallet, p.Record.Intent.Payee, payeeWallet) != nil
	}
	//guard:require I3 TestVoidedPaymentIsSealedWhateverThePolicy only=HoldsReservation
	if isStale && !p.Pin.HoldsReservation() {
		l.detachPayment(p)
		l.reevaluatePayment(p, p.Evaluation.Request)
		return
	}
	//guard:reject I3 TestMalformedSealOrRecordHasNoEffect
	if !seal.Signers.IsQuorum() || len(seal.R) == 0 || len(seal.R) > logformat.MaxRSize {
		return
	}
	//guard:reject K4 TestSealWithUnknownKeysHasNoEffect
	if _, isUsable := l.LocateKey(p.Evaluation, seal.Keys); !isUsable {
		l.reportPayment(p)
		return
	}
	l.releasePayment(p)
	p.InlineSeal = *seal
	p.InlineSeal.Digest, p.InlineSeal.HasDigestPrefix, p.InlineSeal.R = digest, false, p.CopyBytes(seal.R, nil)
	p.Seal = &p.InlineSeal
	//guard:effect I10 sim.TestPlainShareWaitsForForkCheckOfExactlyItsSeal
	p.SealIndex = l.meta.Head.Index
	if l.chargeSignedPayment(p, seal.Signers, l.meta.Head.Time); p.Pin != nil {
		l.setPinState(p, record.PinNone)
	}
	l.enterPhase(p, record.PhaseSealed)
}

// chargeSignedPayment records that a released payment may have a signature by signers, and charges it unless it is a withdrawal.
// It returns the result of chargePayment, or zero.
func (l *Ledger) chargeSignedPayment(p *Payment, signers cluster.OperatorSet, decidedAt int64) (chargeTime int64) {
	r := &p.Record
	if r.Signers, r.ExpiresAt, r.DecidedAt = signers, 0, decidedAt; p.Pin != nil && decidedAt != r.EvaluatedAt {
		//guard:effect I5 TestVoidedPaymentIsSealedWhateverThePolicy
		r.Fields = r.Fields.WithUint(record.TagWasPinned, 1)
	}
	if !r.UsesBudget() {
		return 0
	}
	return l.chargePayment(p, decidedAt)
}

// chargePayment adds p's amount and fee to the totals of its wallet, its group and its business. decidedAt must be on the current day. The
// sliding windows take no time before the wallet's latest charge, so the result is the later of the two.
func (l *Ledger) chargePayment(p *Payment, decidedAt int64) (chargeTime int64) {
	b, w, intent, now := p.Business, p.Wallet, &p.Record.Intent, l.meta.Head.Time
	if chargeTime = decidedAt; decidedAt < now {
		//guard:effect I4 TestRecordsInAnyOrderKeepTheWindows
		chargeTime = max(decidedAt, w.Spending.GetLastTime())
	}
	if w.Spending.NeedsPayeeTotal(w.Policy, &intent.Payee, now) {
		total, key := l.store.LoadPayeeTotal(w, intent.Payee)
		//guard:effect I4 TestPayeeCapCountsEarlierPaymentsToManyPayees
		total.Add(intent.Amount, now)
		l.store.Set(l.store.CopyIndexKey(key), total.Append(nil))
	}
	if l.hasRule(rule.DistinctPayees) {
		//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
		w.Spending.ChargeDistinct(w.Policy, intent, chargeTime)
	} else {
		w.Spending.Charge(w.Policy, intent, chargeTime)
	}
	fee := policy.ConvertFee(p.Fee, w.ChainID)
	if p.Fee > 0 {
		//guard:effect I4 TestFeeCap
		w.Fees.Add(p.Fee, now)
		w.UpdateScopedFees(p.Record.GetScope(), state.FeeUpdate{Fee: fee, Time: now})
	}
	//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
	l.chargeCounters(b, p.Record.GetGroup(), p.Record.GetSharedAmount(), p.Record.GetScope().SelectFee(policy.ScopeSharedFees, fee))
	usage := w.GetUsage(l.loadAmountCounters(b, p.Record.GetGroup(), p.Record.GetPayeeWallet()))
	warnings := policy.ListCapWarnings(b.Policy, w.Policy, p.Record.GetGroup(), usage, intent.Amount, now)
	if p.Record.GetScope() != 0 {
		warnings = l.chargeScopedCaps(p, warnings)
	}
	if l.hasRule(rule.CapWarnings) {
		p.Record.SetCapWarnings(warnings)
	}
	l.markWalletDirty(w)
	return chargeTime
}

// ComputeObjectionDigest returns the digest that an operator signs to object to every evaluation of p. Its
// index is zero, so it equals no evaluation's digest.
func (l *Ledger) ComputeObjectionDigest(p *Payment) [32]byte {
	r := &p.Record
	approval := logformat.SigningStatement{
		ClusterID: l.store.ClusterID, Shard: l.store.Shard, Business: p.Business.ID, Wallet: r.Wallet, RequestID: r.RequestID, Intent: r.Intent, Time: r.CreatedAt,
	}
	return approval.ComputeDigest()
}

func (l *Ledger) applyAbort(abort *logformat.Abort) {
	digest := abort.Digest
	//guard:require I1 TestAbortWithTheObjectionDigestBindsEveryEvaluation only=ComputeObjectionDigest
	if open := l.index.getByID(abort.Payment); l.hasRule(rule.ObjectionDigests) && open != nil && digest == l.ComputeObjectionDigest(open) {
		digest = open.Evaluation.Digest
	}
	p := l.findSigningPayment(abort.Payment, digest)
	if p == nil || isObjectionIgnored(p, abort.Objector) {
		return
	}
	message := strings.ToValidUTF8(abort.Message[:min(len(abort.Message), maxAbortMessageSize)], "?")
	refusal := &policy.Refusal{Code: api.ReasonSignerDisagreement, Detail: fmt.Sprintf("operator %d: %s", abort.Objector, message)}
	if l.hasRule(rule.SignedAborts) {
		//guard:reject I1 TestAbortNeedsTheObjectorsSignature sim.TestLeaderCannotAbortInAnotherOperatorsName
		if !abort.IsAuthentic(l.store.Manifest) {
			return
		}
		refusal.Limit = uint64(abort.Objector)
	}
	//guard:require I4 TestAbortFailsAVoidedPaymentUnlessItIsForged TestVoidByFourLeavesAnOrdinaryReservation
	mayBeSigned := p.Pin.HoldsReservation() && !l.isForgedSeal(p)
	//guard:reject I4 TestAbortFailsAVoidedPaymentUnlessItIsForged
	if l.detachPayment(p); mayBeSigned {
		l.failVoidedPayment(p, refusal)
	} else {
		l.refusePayment(p, refusal)
	}
}

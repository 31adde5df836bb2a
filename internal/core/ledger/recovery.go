package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/scheme"
)

// A recovery's entry has a FreezeAll, which ends the reservations, and a Recovery, which decides the unrecorded seals.
// It has no timestamp, so it charges nothing: each request ID that another log may have signed is doubtful until the admins'
// reconciliation. journal/reconciliation-offsets.md has the design.

// unchargedFields are those of a dropped seal's payment.
var unchargedFields = codec.Fields("").WithUint(record.TagIsChargedLater, 1)

// mayHaveLostPayments reports whether b has been frozen ever since a recovery. Any of its unused request IDs may then have
// a signature that only a lost log held.
func (l *Ledger) mayHaveLostPayments(b *state.Business) bool {
	if !b.Policy.Frozen {
		return false
	}
	_, found := l.store.Get(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number))
	return found
}

// updateDataLoss takes a change of b's policy to next, before it is in force.
func (l *Ledger) updateDataLoss(b *state.Business, c *record.Change, next *api.BusinessPolicy) {
	l.updateLostChargeFields(b, c, next)
	l.updateOffsetState(b, next)
	if c.FreezeAll != nil && l.hasRule(rule.UnknownOutcomes) {
		l.store.Set(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number), nil)
		//guard:effect I3 TestEachRecoveryNeedsItsOwnReconciliation
		l.setBusinessField(b, record.TagIsReconciled, 0)
		//guard:effect I4 TestRecoveryEndsTheStepsOfAReconciliation
		l.setBusinessField(b, record.TagQueueMode, queueWaiting)
	} else if !next.Frozen && b.Policy != nil && l.mayHaveLostPayments(b) {
		l.store.Delete(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number))
		// These votes may belong to a lost withdrawal, so they must not count toward one that is signed.
		//guard:effect I3 TestVotesForALostWithdrawalEndWithTheFreeze
		l.removeProposals(b, api.DiscardRecovery, func(p *record.Proposal) bool {
			return p.Kind == api.ChangeWithdrawal || p.Kind == api.ChangeWalletBatch
		})
	}
}

func (l *Ledger) setBusinessField(b *state.Business, tag codec.FieldTag, value uint64) {
	b.Fields = b.Fields.WithUint(tag, value)
	l.markBusinessDirty(b)
}

// checkNoDataLoss returns a problem if a lost log may have signed requestID, which has no payment in this one.
func (l *Ledger) checkNoDataLoss(b *state.Business, requestID string) *api.Problem {
	//guard:reject I3 TestAgentsLeaveNoRecordUntilTheUnfreeze
	if l.hasRule(rule.Reconciliations) && l.mayHaveLostPayments(b) {
		return newReconciliationRequired(b, requestID)
	}
	//guard:reject I4 TestDroppedSealOfALostBusinessIsConsumedAtItsCreation
	if hasDoubtfulRequests(b) {
		return api.NewProblem(api.ProblemReconciliationRequired,
			"business %q was created after a loss of data, and its caps may lack lost payments: "+
				"repeat request ID %q once the admins have frozen, reconciled and unfrozen it", b.ID, requestID)
	}
	return nil
}

func newReconciliationRequired(b *state.Business, requestID string) *api.Problem {
	return api.NewProblem(api.ProblemReconciliationRequired,
		"business %q is frozen after a loss of data, and request ID %q may have been signed before it: "+
			"repeat it once the admins have lifted the freeze, and check the chain before you use another request ID", b.ID, requestID)
}

// resolveAfterRecovery returns the answer to every PUT of p's request ID, whatever its intent and bytes, or else the zero
// answer. The request may repeat what another log signed, so a conflict would wrongly deny it.
func (l *Ledger) resolveAfterRecovery(p *Payment) answer {
	switch {
	case p.Phase == record.PhaseHeld:
		return answer{problem: newReconciliationRequired(p.Business, p.Record.RequestID), isPermanent: true}
	case p.IsBeforeRecovery || p.Record.HasUnknownOutcome() && l.hasRule(rule.Reconciliations):
		return answer{payment: p}
	}
	return answer{}
}

// endReservations follows a FreezeAll. A lost log may have signed any reserved payment. The undecided ones are left to decideRounds.
func (l *Ledger) endReservations() {
	if !l.hasRule(rule.Reconciliations) {
		l.endReservationsAfterLoss()
		return
	}
	for _, p := range l.ListOpenPayments() {
		//guard:require I3 TestRecoveredVoteOpensOnlyIfItsSignatureIsListed only=IsUndecided
		if p.Phase.IsReserved() && !p.Pin.IsUndecided() {
			l.endReservation(p)
		}
	}
}

func (l *Ledger) endReservation(p *Payment) {
	p.Record.Fields = p.Record.Fields.WithUint(record.TagIsChargedLater, 1)
	l.endDoubtfulPayment(p)
}

// endDoubtfulPayment ends an open payment whose signature only another log can have.
func (l *Ledger) endDoubtfulPayment(p *Payment) {
	r := l.loadLostRequest(p.Business, p.Record.Wallet, p.Record.RequestID, p.Record.Intent.Payee, p.Record.Agent)
	if p.Record.UsesBudget() {
		r.Open, r.SealedAt = record.Cost{Amount: uint64(p.Record.Intent.Amount), Fee: p.Fee}, getChargeTime(p)
		if p.Phase.HasSeal() && l.hasRule(rule.MovedSeals) {
			r.SealCharge = newSealCharge(&p.Record)
		}
		if opensOnlyIfListed(p) { // The queue has its line.
			l.saveLostRequest(r)
		} else {
			//guard:effect I4 TestRecoveryEndsOpenPaymentsWithAnUnknownOutcome
			l.saveDoubtfulRequest(r, describeOpenPayment(p), 0)
		}
	}
	l.endWithUnknownOutcome(p)
}

// isSignedForThisEntry reports whether index is that of the entry being applied, and cluster.Threshold operators signed statement.
func (l *Ledger) isSignedForThisEntry(manifest *cluster.Manifest, index uint64, statement []byte, signatures *[cluster.OperatorCount][64]byte) bool {
	signerCount := 0
	for operator := range cluster.AllOperators.All() {
		if manifest.VerifyStatement(operator, statement, signatures[operator-1]) {
			signerCount++
		}
	}
	//guard:require I1 TestRecoveryNeedsThreeSignaturesAndItsIndex
	return index == l.meta.Head.Index && signerCount >= cluster.Threshold
}

func (l *Ledger) applyRecovery(recovery *logformat.Recovery) {
	if !l.isApprovedRecovery(recovery) {
		return
	}
	l.recordRecoveryHash(recovery)
	if !recovery.IsContinuation {
		l.beginRecovery(recovery)
		l.decideRounds(recovery)
	}
	for i := range recovery.DroppedSeals {
		//guard:effect I3 TestDroppedSealIsConsumedAndChargedWhateverTheAdminsSend
		l.applyDroppedSeal(&recovery.DroppedSeals[i])
	}
	//guard:effect I3 TestDroppedSealOfALostBusinessIsConsumedAtItsCreation
	l.saveSealsOfLostBusinesses(recovery.DroppedSeals)
}

// beginRecovery marks the earlier verdicts, and decides the unrecorded seals.
func (l *Ledger) beginRecovery(recovery *logformat.Recovery) {
	for number := range l.meta.BusinessCount {
		if b := l.store.LoadBusinessByNumber(number + 1); b != nil {
			l.setBusinessField(b, record.TagRecoveryIndex, recovery.Index)
			//guard:effect I3 TestRefusalBeforeARecoveryIsNoProof
			l.setBusinessField(b, record.TagEventCountAtRecovery, b.EventCount)
		}
	}
	l.requirePlatformConfirmation()
	isCommitted := make(map[api.Hash]bool)
	for _, id := range recovery.CommittedSeals {
		isCommitted[id] = true
	}
	for _, seal := range recovery.DroppedSeals {
		isCommitted[seal.ID] = true
	}
	for _, p := range l.ListOpenPayments() {
		switch {
		case p.Phase != record.PhaseSealed:
		//guard:require I3 TestUncommittedDirectSealOpensOnlyIfItsSignatureIsListed only=hasCommittedSeal
		//guard:reject I3 TestUncommittedDirectSealOpensOnlyIfItsSignatureIsListed
		case p.Pin != nil && !hasCommittedSeal(p, isCommitted):
			l.holdUntilListed(p)
		//guard:reject I3 TestUncommittedSealIsNeverOpened
		case !hasCommittedSeal(p, isCommitted):
			l.endDoubtfulPayment(p)
		//guard:reject I3 TestHeldSealOpensUnlessTheListNamesIt
		case recovery.HoldsSeals:
			l.releasePayment(p)
			l.enterPhase(p, record.PhaseHeld)
		}
	}
	l.meta.Losses = append(l.meta.Losses, record.DataLoss{StartTime: l.findLossTime(recovery.LossTime), SequenceOffset: l.meta.SequenceOffset})
}

func (l *Ledger) applyDroppedSeal(seal *logformat.DroppedSeal) {
	b := l.store.LoadBusiness(seal.Business)
	if b == nil {
		return
	}
	r := l.loadLostRequest(b, seal.Wallet, seal.RequestID, seal.Payee, seal.Agent)
	if seal.ID == (api.Hash{}) && l.hasRule(rule.DroppedRequests) {
		l.applyDroppedRequest(r, seal)
		return
	}
	if r.isOwnTransaction(seal.ID[:]) || slices.Contains(r.SealIDs, seal.ID) {
		return
	}
	if r.payment == nil {
		l.consumeRequestID(r, seal.Amount, unchargedFields)
	} else if r.payment.Phase != record.PhaseFinal {
		//guard:effect I3 TestSealOfARequestIDThatADroppedLogSealedIsNeverOpened
		l.endRivalPayment(r)
	}
	l.reserveLostBytes(r, seal.PayloadHash)
	previousAmount := r.ComputeUncharged().Amount
	r.Dropped, r.SealIDs = r.Dropped.Add(record.Cost{Amount: uint64(seal.Amount), Fee: seal.Fee}), appendWithinLimit(r.SealIDs, seal.ID)
	if l.hasRule(rule.ListedPayloads) && seal.PayloadHash != (api.Hash{}) {
		r.SealPayloadHashes = appendWithinLimit(r.SealPayloadHashes, seal.PayloadHash)
	}
	l.saveDoubtfulRequest(r, describeDroppedSeal(seal), previousAmount)
}

// getSealID returns the first 32 bytes of the signature that p's seal gives. A failed payment's record lacks them, so
// it has a hash of that record instead.
func getSealID(p *Payment) (id api.Hash) {
	switch {
	case p.Seal != nil:
		id = deriveSealID(scheme.GetByChain(p.Wallet.ChainID), p.Seal.R)
	case len(p.Record.Signature) > 0:
		copy(id[:], p.Record.Signature)
	default:
		id = hashSeal(p.Business.Number, p.Record)
	}
	return id
}

package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// awaitsReconciliation reports whether b's admins have sent no complete list since a recovery froze or lost it, or since outdateOffsets.
func (l *Ledger) awaitsReconciliation(b *state.Business) bool {
	return hasDoubtfulRequests(b) || b.Fields.GetUint(record.TagOffsetState) == offsetsOutdated || l.mayHaveLostPayments(b) && b.Fields.GetUint(record.TagIsReconciled) == 0
}

// hasDoubtfulRequests reports whether another log has, or may have, payments of b that no list has counted.
func hasDoubtfulRequests(b *state.Business) bool {
	return b.Fields.GetUint(record.TagDoubtfulCount) > 0 || b.Fields.GetUint(record.TagMayBeLost) != 0
}

// checkReconciled returns a problem if next lifts a recovery's freeze before the admins have listed the lost payments.
func (l *Ledger) checkReconciled(b *state.Business, next *api.BusinessPolicy) *api.Problem {
	if problem := checkSettled(b); problem != nil && !next.Frozen {
		return problem
	}
	//guard:reject I4 TestEditAfterAListNeedsAnotherList
	if !next.Frozen && (b.Fields.GetUint(record.TagOffsetState) == offsetsOutdated || outdatesOffsets(b, next)) {
		return api.NewProblem(api.ProblemReconciliationRequired, "business %q has an edit after its list of lost payments, which may change the caps that "+
			"they count against: make all edits while it is frozen, run `cuvane business reconcile` again, which needs no file, and then lift the freeze", b.ID)
	}
	//guard:reject I3 TestRecoveryRequiresReconciliationByTheQuorum
	if l.hasRule(rule.Reconciliations) && !next.Frozen && l.awaitsReconciliation(b) {
		return api.NewProblem(api.ProblemReconciliationRequired,
			"business %q is frozen after a loss of data, and lost payments can be paid twice: compare the agents' records "+
				"with the chain, then list those payments with `cuvane business reconcile` or POST /v1/businesses/%s/reconciliations", b.ID, b.ID)
	}
	return nil
}

func (l *Ledger) makeReconciliationKey(b *state.Business, changeID api.Hash) []byte {
	return append(l.store.MakeBusinessKey(state.PrefixReconciliation, b.Number), changeID[:]...)
}

func (l *Ledger) hasReconciliation(b *state.Business, changeID api.Hash) bool {
	_, found := l.store.Get(l.makeReconciliationKey(b, changeID))
	return found
}

func (l *Ledger) checkReconciliation(request *logformat.Request) state.ChangeCheck {
	b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	switch list := request.Reconciliation; {
	//guard:reject I3 TestEachRecoveryNeedsItsOwnReconciliation
	case list.PolicyVersion != b.Policy.Version:
		problem = api.NewProblem(api.ProblemVersionConflict, "policy_version is %d: expected %d, the current version", list.PolicyVersion, b.Policy.Version)
	case l.hasReconciliation(b, newChange(request).ID):
		problem = l.checkNotReplaced(b, list)
		return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: problem == nil}
	// A freeze makes each reservation be evaluated again, so none can exceed a cap that the list uses up.
	//guard:reject I4 TestLaterListNeedsAFreeze
	case !b.Policy.Frozen:
		problem = api.NewProblem(api.ProblemInvalidRequest, "business %q is not frozen: freeze it before you list lost payments", b.ID)
	//guard:reject I3 TestPartsOfAListTakeEffectInOrder
	case !l.hasSentPart(b, request.Key, list.Previous):
		problem = api.NewProblem(api.ProblemVersionConflict, "previous is %s: expected a part that is in effect or that key %s has sent", list.Previous, request.Key)
	default:
		if problem = l.checkListedWallets(b, list.Payments); problem == nil && l.hasRule(rule.Offsets) {
			problem = l.checkOffsets(b, list)
		}
	}
	return state.ChangeCheck{Problem: problem, Business: b}
}

// hasSentPart reports whether the part with changeID is in effect or has admin's vote. It holds for the zero ID. A quorum
// for the next part is therefore one for this part too.
func (l *Ledger) hasSentPart(b *state.Business, admin api.Key, changeID api.Hash) bool {
	if changeID == (api.Hash{}) || l.hasReconciliation(b, changeID) {
		return true
	}
	index := b.FindProposal(changeID, l.meta.Head.Time)
	return index >= 0 && b.Proposals[index].Kind == api.ChangeReconciliation && record.HasCaller(l.store.LoadProposal(b, changeID).Calls, admin)
}

func (l *Ledger) checkListedWallets(b *state.Business, payments []api.LostPayment) *api.Problem {
	for i, p := range payments {
		switch w := l.store.LoadWallet(b, p.Wallet); {
		// A reported payment's wallet may be lost for good.
		case p.IsDropped && p.Offsets != nil && !slices.ContainsFunc(p.Offsets, func(offset api.Offset) bool { return !offset.Counter.IsShared() }):
		// A mistyped wallet ID would leave the real wallet's request ID unused.
		//guard:reject I3 TestListWithAMissingWalletIsRejected
		case w == nil:
			return api.NewProblem(api.ProblemInvalidRequest, "payments[%d]: business %q has no wallet %q for request ID %q: correct the ID, or create the lost wallet again",
				i, b.ID, p.Wallet, p.RequestID)
		case w.ChainID != p.Payee.Chain:
			return api.NewProblem(api.ProblemInvalidRequest, "payments[%d]: payee %s of request ID %q is a %s address, but wallet %q is on %s",
				i, p.Payee, p.RequestID, p.Payee.Chain, p.Wallet, w.ChainID)
		case len(w.Policy.AgentLimits) > 0 && p.Agent == api.Key{} && p.Amount > 0 && !l.hasRule(rule.Offsets):
			return api.NewProblem(api.ProblemInvalidRequest,
				"payments[%d]: request ID %q lacks agent, and wallet %q has agent_limits: give the key that made the payment, or an admin's to charge no agent",
				i, p.RequestID, p.Wallet)
		//guard:reject I4 TestLineThatCouldReplaceSeveralTransactionsIsRejected
		case l.isAmbiguousLine(w, &p):
			return api.NewProblem(api.ProblemInvalidRequest,
				"payments[%d]: request ID %q has several listed transactions without transaction_id: give the bytes of the one that this line replaces", i, p.RequestID)
		}
	}
	return cmp.Or(l.checkHeldSeals(b, payments), l.checkListReads(b, payments))
}

// reconcileBusiness puts a list into effect.
func (l *Ledger) reconcileBusiness(b *state.Business, change *api.Change) {
	l.store.Set(l.makeReconciliationKey(b, change.ID), nil)
	list := change.Reconciliation
	l.saveLatestLines(b, list.Payments)
	for _, listed := range list.Payments {
		// A signature that exists already is not a second one, whatever the other lines say.
		r := l.loadLostRequest(b, listed.Wallet, listed.RequestID, listed.Payee, listed.Agent)
		isHeld := r.isOwnTransaction(listed.TransactionID) && r.payment.Phase == record.PhaseHeld
		// A dropped log's line may rest on one vote, and so does not show that the signature exists.
		//guard:require I3 TestDroppedSealOfTheSameRoundCountsOnce only=IsDropped
		if isHeld && (!listed.IsDropped || !opensOnlyIfListed(r.payment)) {
			l.releaseSeal(r.payment)
		}
	}
	for i := range list.Payments {
		l.applyLostPayment(b, &list.Payments[i], list.CountsOnlyListed)
	}
	if l.hasRule(rule.Offsets) {
		//guard:effect I4 TestListedPaymentsCountAgainstEveryCap
		l.replaceListedOffsets(b, list.Payments)
	}
	//guard:reject I3 TestPartsOfAListTakeEffectInOrder
	if list.HasMore {
		return
	}
	//guard:effect I3 TestListEndsARecoveredVoteThatItWaives
	l.endUnlistedSeals(b)
	switch {
	case l.hasRule(rule.Offsets):
		l.clearUnreconciled(b)
		l.setBusinessField(b, record.TagOffsetState, min(b.Fields.GetUint(record.TagOffsetState), offsetsCurrent))
	case l.hasRule(rule.ReplacingLists):
		l.startSettlement(b, list.CountsOnlyListed)
	default:
		l.chargeDoubtfulRequests(b, list.CountsOnlyListed)
	}
	l.setBusinessField(b, record.TagIsReconciled, 1)
	l.setBusinessField(b, record.TagMayBeLost, 0)
	for _, p := range l.ListOpenPayments() {
		//guard:require I3 TestReconciliationReleasesOnlyItsOwnSeals only=Number
		if p.Phase == record.PhaseHeld && p.Business.Number == b.Number {
			l.releaseSeal(p)
		}
	}
}

func (l *Ledger) applyLostPayment(b *state.Business, listed *api.LostPayment, countsOnlyListed bool) {
	r := l.loadLostRequest(b, listed.Wallet, listed.RequestID, listed.Payee, listed.Agent)
	if r.isOwnTransaction(listed.TransactionID) {
		return
	}
	switch {
	case r.payment == nil:
		//guard:effect I3 TestListedRequestIDsEndWithAnUnknownOutcome
		l.consumeRequestID(r, listed.Amount, "")
	// A seal that is not held may have been opened since the recovery, and its caller may have that signature.
	case r.payment.Phase == record.PhaseHeld || r.payment.Phase.IsReserved():
		//guard:effect I3 TestHeldSealOpensUnlessTheListNamesIt
		l.endRivalPayment(r)
	case isDecidedAfterRecovery(r.payment): // The earlier lists were incomplete, so no verdict since them excludes a lost signature.
		l.setBusinessField(b, record.TagRecoveryIndex, l.meta.Head.Index)
		//guard:effect I3 TestLaterListMarksWhatWasDecidedAfterTheRecovery
		l.setBusinessField(b, record.TagEventCountAtRecovery, b.EventCount)
	}
	if l.reserveLostBytes(r, listed.PayloadHash); !l.hasRule(rule.Offsets) {
		l.chargeLine(r, listed, countsOnlyListed)
	} else if r.OwnSealID != (api.Hash{}) {
		l.saveLostRequest(r)
	}
}

// isDecidedAfterRecovery reports whether p, which is sealed or final, reads as the only outcome of its request ID.
func isDecidedAfterRecovery(p *Payment) bool {
	if p.Record.Status == api.StatusRefused {
		return !p.IsBeforeRecovery
	}
	return !p.Record.HasUnknownOutcome() && p.Record.EvaluationIndex >= p.Business.Fields.GetUint(record.TagRecoveryIndex)
}

// releaseSeal lets a held seal open, as if this entry had made it.
func (l *Ledger) releaseSeal(p *Payment) {
	l.releasePayment(p)
	if p.SealIndex = l.meta.Head.Index; p.Pin != nil {
		p.Pin.OpensOnlyIfListed = false
	}
	l.enterPhase(p, record.PhaseSealed)
}

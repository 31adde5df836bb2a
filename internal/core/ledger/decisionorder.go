package ledger

import (
	"crypto/sha256"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// Calls arrive in any order and any number of times, so each decision is a compare-and-swap on the ID of its person's
// latest one. An ID never recurs, so a decision that has lost never takes effect. journal/compare-and-swap.md has the design.

// hashSignature returns the ID of a decision or of a repeated freeze. Only its sender can know it in advance, so no
// node can have a person sign the replacement of a future one.
func hashSignature(request *logformat.Request) api.Hash { return sha256.Sum256(request.Signature[:]) }

// acceptDecision reports whether a decision or a cancellation applies to p, which is reserved, and if so records it as
// its key's latest. Without a problem, one that is not accepted gets p unchanged.
func (l *Ledger) acceptDecision(p *Payment, request *logformat.Request) (isAccepted bool, problem *api.Problem) {
	//guard:reject I1 TestRejectedRequestNeverTakesEffect
	if problem := l.checkNotRejected(request); problem != nil {
		return false, problem
	}
	isApproval, hasApproved := request.Decision == api.DecisionApprove, p.FindApproval(request.Key) >= 0
	id, latestID, isFull := hashSignature(request), p.GetDecisionID(request.Key), p.GetDecisionCount() >= maxDecisionCount
	switch {
	case id == latestID || isApproval && p.Phase == record.PhaseSigning || p.HasLateStop:
		return false, nil
	case isApproval && hasApproved && request.ReplacesDecision(api.Hash{}) && !l.hasRule(rule.NamedRepeatedApprovals):
		return true, nil // An approver counts once, so this only counts the approvals again.
	//guard:reject I1 TestOldDecisionDoesNotUndoALaterOne TestOnlyTheSuccessorOfTheLatestDecisionTakesEffect only=ReplacesDecision
	case request.Kind == logformat.DecidePayment && !request.ReplacesDecision(latestID):
		return false, api.NewProblem(api.ProblemVersionConflict,
			"this decision does not name the latest one of key %s on payment %q: read the payment, and decide again with that key's entry of decision_ids in the query %s",
			request.Key, request.RequestID, api.PreviousDecisionParameter)
	case p.Phase == record.PhaseSigning:
		//guard:effect I1 TestStopDuringSigningPreventsAReturnToApproved
		p.HasLateStop = true
	//guard:reject I7 TestDecisionsOfAPaymentAreBounded
	case isFull && isApproval:
		return false, api.NewProblem(api.ProblemTooLarge, "payment %q has %d decisions: cancel it, and submit it under a new request ID", request.RequestID, maxDecisionCount)
	//guard:reject I7 TestDecisionsOfAPaymentAreBounded
	case isFull && request.Decision == api.DecisionRetract && !hasApproved:
		return false, nil
	case isApproval && !hasApproved:
		if problem := l.checkApprovalLimits(p, request); problem != nil {
			return false, problem
		}
		fallthrough
	default:
		//guard:effect I1 TestOldDecisionDoesNotUndoALaterOne
		p.SetDecisionID(id, p.Business.Policy.ListPersonsKeys(request.Key)...)
	}
	//guard:effect I1 TestOnlyTheSuccessorOfTheLatestDecisionTakesEffect
	l.recordExecution(request)
	l.markPaymentDirty(p)
	//guard:reject I3 TestApprovals TestRetractionReturnsAPaymentToPendingApproval
	isLate := p.Phase == record.PhaseSigning
	return !isLate, nil
}

// deriveDecisionIDs runs at the switch to rule.DecisionIDs. It gives each key that has decided an ID, which no earlier call names.
func (l *Ledger) deriveDecisionIDs() {
	for _, entry := range l.deadlines.entries {
		p, r := entry.payment, &entry.payment.Record
		calls := slices.Concat(r.Approvals, r.Retractions, r.RetractedApprovals)
		deciders := record.ListCallers(calls)
		for _, times := range p.Decisions {
			deciders = append(deciders, times.Approver)
		}
		for _, key := range deciders {
			p.SetDecisionID(l.meta.Head.Hash, key)
			l.markPaymentDirty(p)
		}
		p.Decisions = nil
		for _, call := range calls {
			if request, err := call.Parse(); err != nil {
				l.store.Fail(err)
			} else {
				l.recordExecution(request)
			}
		}
	}
}

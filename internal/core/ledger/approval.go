package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// resolveDecision returns the payment of an approver's decision or of a cancellation, or a problem.
func (l *Ledger) resolveDecision(request *logformat.Request) answer {
	allowed := state.RoleApprover
	if request.Kind == logformat.CancelPayment {
		allowed = state.RoleAdmin | state.RoleAgent
	}
	p, problem := l.authorizePayment(request.Key, allowed, request.Business, request.Wallet, request.RequestID, l.getRequestTime(request))
	switch {
	case problem != nil || request.Kind == logformat.CancelPayment:
	//guard:reject I1 TestNoSenderOfAPaymentCanApproveIt
	case request.Key == p.Record.Agent || request.Key == p.Record.Submitter:
		problem = api.NewProblem(api.ProblemForbidden,
			"key %s submitted payment %q, so it cannot decide on it", request.Key, request.RequestID)
	//guard:reject I1 TestApprovals
	case request.Intent != p.Record.Intent:
		problem = newIntentConflict(p)
	//guard:reject I1 TestVersion2LogsGiveTheirStates
	case p.Phase.IsAwaiting() && !l.hasRule(rule.DecisionOrder):
		problem = checkDecisionOrder(p, request)
	}
	return answer{problem: problem, payment: p}
}

func (l *Ledger) applyDecision(request *logformat.Request) answer {
	a := l.resolveDecision(request)
	if a.problem != nil {
		return a
	}
	p, r := a.payment, &a.payment.Record
	l.expireIfOverdue(p)
	isOrdered := l.hasRule(rule.DecisionOrder) && request.Kind == logformat.DecidePayment
	//guard:reject I3 TestApprovals only=IsAwaiting
	if !p.Phase.IsAwaiting() {
		if l.hasRule(rule.DecisionOrder) && p.Phase == record.PhaseSigning && l.checkNotRejected(request) == nil {
			l.recordLateDecision(p, request)
		}
		return a
	}
	//guard:reject I1 TestRejectedRequestNeverTakesEffect
	if problem := l.checkNotRejected(request); problem != nil {
		return answer{problem: problem}
	}
	defer l.updateDecisionSize(p)
	if isOrdered {
		if request.Decision == api.DecisionApprove && !record.HasCaller(r.Approvals, request.Key) {
			if problem := l.checkApprovalLimits(p, request); problem != nil {
				return answer{problem: problem}
			}
		}
		//guard:reject I1 TestOldDecisionDoesNotUndoALaterOne
		if problem := l.orderDecision(p, request); problem != nil {
			return answer{problem: problem}
		}
	}
	if request.Decision == api.DecisionRetract {
		l.retractApproval(p, request)
		return a
	}
	if request.Decision != api.DecisionApprove {
		refusal := &policy.Refusal{Code: api.ReasonApprovalRejected, Detail: request.Key.String()}
		if request.Kind == logformat.CancelPayment {
			refusal.Code = api.ReasonCanceled
		}
		r.Veto = []logformat.SignedCall{request.GetSignedCall()}
		l.detachPayment(p)
		l.refusePayment(p, refusal)
		return a
	}
	if !record.HasCaller(r.Approvals, request.Key) {
		addApproval(r, request.GetSignedCall())
	}
	l.markPaymentDirty(p)
	phase, status := record.PhasePendingApproval, api.StatusPendingApproval
	if p.RecountApprovals(p.Wallet.Policy.CountRequiredApprovals(r.Intent.Amount)) {
		phase, status = record.PhaseApproved, api.StatusApproved
	}
	if phase != p.Phase {
		if isOrdered && phase == record.PhaseApproved {
			p.ApprovalCount++
		}
		l.detachPayment(p)
		r.Status = status
		l.enterPhase(p, phase)
	} else if phase == record.PhaseApproved && l.store.Err == nil {
		l.observer.HandleEvent(p.Business.ID) // Reads may have reported it as pending since a policy change.
	}
	return a
}

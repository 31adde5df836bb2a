package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// resolveDecision returns the payment of an approver's decision or of a cancellation, or a problem.
func (l *Ledger) resolveDecision(request *logformat.Request) answer {
	allowed := roleApprover
	if request.Kind == logformat.CancelPayment {
		allowed = roleAdmin | roleAgent
	}
	p, problem := l.authorizePayment(request.Key, allowed, request.Business, request.Wallet, request.RequestID, l.getRequestTime(request))
	switch {
	case problem != nil || request.Kind == logformat.CancelPayment:
	//guard:reject I1 TestNoSenderOfAPaymentCanApproveIt
	case request.Key == p.record.Agent || request.Key == p.record.Submitter:
		problem = api.NewProblem(api.ProblemForbidden,
			"key %s submitted payment %q, so it cannot decide on it", request.Key, request.RequestID)
	//guard:reject I1 TestApprovals
	case request.Intent != p.record.Intent:
		problem = newIntentConflict(p)
	//guard:reject I1 TestVersion2LogsGiveTheirStates
	case p.Phase.isAwaiting() && !l.hasRule(rule.DecisionOrder):
		problem = p.checkDecisionOrder(request)
	}
	return answer{problem: problem, payment: p}
}

func (l *Ledger) applyDecision(request *logformat.Request) answer {
	a := l.resolveDecision(request)
	if a.problem != nil {
		return a
	}
	p, r := a.payment, &a.payment.record
	l.expireIfOverdue(p)
	isOrdered := l.hasRule(rule.DecisionOrder) && request.Kind == logformat.DecidePayment
	//guard:reject I3 TestApprovals only=isAwaiting
	if !p.Phase.isAwaiting() {
		if l.hasRule(rule.DecisionOrder) && p.Phase == PhaseSigning && l.checkNotRejected(request) == nil {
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
		if request.Decision == api.DecisionApprove && !hasCaller(r.Approvals, request.Key) {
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
	if !hasCaller(r.Approvals, request.Key) {
		r.addApproval(request.GetSignedCall())
	}
	l.markPaymentDirty(p)
	phase, status := PhasePendingApproval, api.StatusPendingApproval
	if p.recountApprovals(p.wallet.policy.CountRequiredApprovals(r.Intent.Amount)) {
		phase, status = PhaseApproved, api.StatusApproved
	}
	if phase != p.Phase {
		if isOrdered && phase == PhaseApproved {
			p.approvalCount++
		}
		l.detachPayment(p)
		r.Status = status
		l.enterPhase(p, phase)
	} else if phase == PhaseApproved && l.err == nil {
		l.observer.HandleEvent(p.business.id) // Reads may have reported it as pending since a policy change.
	}
	return a
}

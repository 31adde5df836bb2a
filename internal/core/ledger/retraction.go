package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// retractApproval removes the caller's approval, if any, from a payment that is awaiting.
func (l *Ledger) retractApproval(p *Payment, request *logformat.Request) {
	r := &p.Record
	for index := p.FindApproval(request.Key); index >= 0; index = p.FindApproval(request.Key) {
		r.RetractedApprovals = keepLatestCall(r.RetractedApprovals, r.Approvals[index])
		r.Approvals = slices.Delete(r.Approvals, index, index+1)
	}
	if l.hasRule(rule.RetractionDropsRemovedKeys) { // One may be the caller's former passkey, which an edit could restore.
		r.Approvals = slices.DeleteFunc(r.Approvals, func(call logformat.SignedCall) bool { return !p.Business.Policy.IsApprover(call.Key) })
	}
	r.Retractions = keepLatestCall(r.Retractions, request.GetSignedCall())
	if l.hasRule(rule.BoundedRetractions) {
		//guard:effect I7 TestRetractionsDoNotGrowAPaymentsRecord
		trimRetractions(r, request.Key)
		//guard:reject I7 TestDecisionsOfAShardAreBounded
		if !l.hasDecisionQuota(p.Business) {
			r.Retractions, r.RetractedApprovals = nil, nil
		}
	}
	l.markPaymentDirty(p)
	if p.Phase == record.PhaseApproved && !p.RecountApprovals(p.CountRequiredApprovals()) {
		l.detachPayment(p)
		r.Status = api.StatusPendingApproval
		l.enterPhase(p, record.PhasePendingApproval)
	}
}

// keepLatestCall adds call to calls, which holds only the latest call of each key.
func keepLatestCall(calls []logformat.SignedCall, call logformat.SignedCall) []logformat.SignedCall {
	index := slices.Index(record.ListCallers(calls), call.Key)
	if index < 0 {
		return append(calls, call)
	}
	if call.Timestamp > calls[index].Timestamp {
		calls[index] = call
	}
	return calls
}

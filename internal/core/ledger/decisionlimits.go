package ledger

import (
	"bytes"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// These limits bound a payment's record, and the number of events that repeat it, from entry version 3 on.
// None of them stops a retraction, a rejection or a cancellation.
const (
	// maxApprovalBodyBytes bounds the distinct bodies of a payment's approvals.
	maxApprovalBodyBytes = 64 << 10
	// maxApprovalCount bounds how often a payment becomes approved.
	maxApprovalCount = 100
	// maxRetractionBytes bounds the retractions and retracted approvals that a record keeps for auditors.
	maxRetractionBytes = 64 << 10
)

// checkApprovalLimits returns a problem if p has no room for request, an approval by a further key.
func (p *Payment) checkApprovalLimits(request *wire.Request) *api.Problem {
	body := request.GetSignedCall().Body
	isCounted, size := map[string]bool{}, 0
	for _, call := range p.record.Approvals {
		if !isCounted[string(call.Body)] {
			isCounted[string(call.Body)], size = true, size+len(call.Body)
		}
	}
	switch {
	//guard:reject I7 TestApprovalsOfAPaymentAreBounded
	case !isCounted[string(body)] && size+len(body) > maxApprovalBodyBytes:
		return api.NewProblem(api.ProblemTooLarge, "the distinct approval bodies of payment %q have %d of at most %d bytes, and this one has %d: "+
			"send it without white space, or have a padded approval retracted", request.RequestID, size, maxApprovalBodyBytes, len(body))
	//guard:reject I7 TestApprovalsOfAPaymentAreBounded
	case p.Phase == PhasePendingApproval && p.approvalCount >= maxApprovalCount:
		return api.NewProblem(api.ProblemTooLarge, "payment %q has lost its approval %d times: cancel it, and submit it under a new request ID",
			request.RequestID, maxApprovalCount)
	}
	return nil
}

// addApproval lets equal bodies share their memory, as they share their stored bytes.
func (r *PaymentRecord) addApproval(call wire.SignedCall) {
	if index := slices.IndexFunc(r.Approvals, func(c wire.SignedCall) bool { return bytes.Equal(c.Body, call.Body) }); index >= 0 {
		call.Body = r.Approvals[index].Body
	}
	r.Approvals = append(r.Approvals, call)
}

// trimRetractions drops the calls of the approvers that retracted first until the rest fit maxRetractionBytes.
// It keeps those of latestApprover.
func (r *PaymentRecord) trimRetractions(latestApprover api.Key) {
	sizes, total := map[api.Key]int{}, 0
	for _, call := range slices.Concat(r.Retractions, r.RetractedApprovals) {
		size := len(call.Key) + len(call.Signature) + len(call.Target) + len(call.Body)
		sizes[call.Key], total = sizes[call.Key]+size, total+size
	}
	for _, call := range r.Retractions {
		if total > maxRetractionBytes && call.Key != latestApprover {
			total -= sizes[call.Key]
			delete(sizes, call.Key)
		}
	}
	isDropped := func(call wire.SignedCall) bool { return sizes[call.Key] == 0 }
	r.Retractions, r.RetractedApprovals = slices.DeleteFunc(r.Retractions, isDropped), slices.DeleteFunc(r.RetractedApprovals, isDropped)
}

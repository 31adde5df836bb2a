package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// A policy change does not visit the payments that await approvers or their agents. The next decision or PUT
// counts their approvals again, and until then, reads do.

// withCurrentApprovals returns a copy of an awaiting payment's record, with the approvals and the status that it has
// under the current policies. Only a decision makes a payment approved, so a pending one requires at least one.
func (r *PaymentRecord) withCurrentApprovals(b *business, w *wallet) *PaymentRecord {
	p := &Payment{record: *r, business: b}
	current := &p.record
	current.Approvals = slices.Clone(r.Approvals)
	if !p.recountApprovals(w.policy.CountRequiredApprovals(r.Intent.Amount)) {
		current.Status = api.StatusPendingApproval
	}
	if current.Status == api.StatusPendingApproval {
		current.ApprovalsRequired = max(current.ApprovalsRequired, 1)
	}
	return current
}

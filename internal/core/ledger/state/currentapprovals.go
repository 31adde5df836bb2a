package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A policy change does not visit every payment that awaits approvers or its agent. The next decision or PUT
// counts their approvals again, and until then, reads do.

// WithCurrentApprovals returns a copy of an awaiting payment's record, with the approvals and the status that it has
// under the current policies. A pending payment needs at least one approval, even if no tier applies any more.
func WithCurrentApprovals(r *record.Payment, b *Business, w *Wallet) *record.Payment {
	p := &Payment{Record: *r, Business: b, Wallet: w}
	current := &p.Record
	current.Approvals = slices.Clone(r.Approvals)
	current.SetScope(p.predictScope())
	if !p.RecountApprovals(p.CountRequiredApprovals()) {
		current.Status = api.StatusPendingApproval
	} else if len(current.Approvals) > 0 {
		current.Status = api.StatusApproved
	}
	if current.Status == api.StatusPendingApproval {
		current.ApprovalsRequired = max(current.ApprovalsRequired, 1)
	}
	return current
}

// IsApproved reports whether a read shows p as approved.
func (p *Payment) IsApproved() bool {
	return p.Phase.IsAwaiting() && WithCurrentApprovals(&p.Record, p.Business, p.Wallet).Status == api.StatusApproved
}

// CountRequiredApprovals returns the number of approvers that the current policy requires. A withdrawal needs none.
func (p *Payment) CountRequiredApprovals() int {
	if p.Record.Withdrawal != nil {
		return 0
	}
	return p.Wallet.Policy.CountRequiredApprovals(p.Record.Intent.Amount, p.predictScope())
}

// predictScope returns the members of policy.ScopeUnlisted that p has under the current policies, if the cap has room.
func (p *Payment) predictScope() policy.Scope {
	switch r, wallet := &p.Record, p.Wallet.Policy; {
	case r.Withdrawal != nil || r.GetPayeeWallet() != "" || !wallet.IsUnlisted(p.Business.Policy, r.Intent.Payee):
		return 0
	case r.GetScope().Has(policy.ScopeUnlistedApprovals) || r.Intent.Amount > wallet.UnlistedPayees.PerPaymentLimit:
		return policy.ScopeUnlistedApprovals
	}
	return policy.ScopeUnlistedCap
}

// ListAwaitedApprovers returns api.Payment.AwaitedApprovers for a result of WithCurrentApprovals.
func ListAwaitedApprovers(r *record.Payment, b *Business, w *Wallet) (awaited []string) {
	if r.Status == api.StatusPendingApproval {
		_, awaited = policy.CheckNamedTiers(b.Policy, w.Policy, r.Intent.Amount, record.ListCallers(r.Approvals))
	}
	return awaited
}

// FindApproval returns the index of an approval by key, or of one that counts for key's person, or -1.
func (p *Payment) FindApproval(key api.Key) int {
	return slices.IndexFunc(p.Record.Approvals, func(call logformat.SignedCall) bool {
		return call.Key == key || p.Business.Policy.IsSamePerson(key, call.Key) && p.Business.Policy.IsApprover(call.Key)
	})
}

// RecountApprovals keeps one vote of each current approver, and reports whether they meet required and each tier that names its approvers.
func (p *Payment) RecountApprovals(required int) bool {
	r := &p.Record
	r.Approvals = r.SelectApprovals(r.Approvals, p.Business.Policy)
	if len(r.Approvals) > 0 {
		requiredByName, _ := policy.CheckNamedTiers(p.Business.Policy, p.Wallet.Policy, r.Intent.Amount, record.ListCallers(r.Approvals))
		//guard:effect I1 ledger.TestTierCountsOnlyTheApproversThatItNames
		required = max(required, requiredByName)
	}
	r.ApprovalsRequired = required
	//guard:require I1 ledger.TestApprovals
	return len(r.Approvals) >= required
}

// DescribeDecisionIDs returns those of b's current approvers, or nil if none has one.
func (b *Business) DescribeDecisionIDs(order *record.CallOrder) (ids map[api.Key]api.Hash) {
	for key, id := range order.ListDecisionIDs {
		if !b.Policy.IsApprover(key) {
			continue
		}
		if ids == nil {
			ids = map[api.Key]api.Hash{}
		}
		ids[key] = id
	}
	return ids
}

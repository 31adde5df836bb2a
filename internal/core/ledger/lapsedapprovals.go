package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.LapsedApprovals. An agent that waits by reading sends no PUT, so only the edit itself can write the event
// that tells approvers to decide again. Each such event follows a decision or an interruption, which bounds their number.

// handleApproverChange takes the previous policy of b, which is nil at its creation.
func (l *Ledger) handleApproverChange(b *state.Business, previous *policy.Business) {
	if b.AwaitingCount > 0 && (!slices.Equal(b.Policy.Approvers, previous.Approvers) || len(b.Policy.People)+len(previous.People) > 0) {
		l.recountApprovedPayments(func(p *Payment) bool { return p.Business == b })
	}
}

// handleTierChange takes the previous policy of w.
func (l *Ledger) handleTierChange(w *state.Wallet, previous *policy.Wallet) {
	isSameTier := func(a, b api.ApprovalTier) bool {
		return a.Above == b.Above && a.Required == b.Required && slices.Equal(a.Approvers, b.Approvers)
	}
	if w.AwaitingCount > 0 && (w.Policy.UnlistedPayees != nil || !slices.EqualFunc(w.Policy.Approvals, previous.Approvals, isSameTier)) {
		l.recountApprovedPayments(func(p *Payment) bool { return p.Wallet == w })
	}
}

// recountApprovedPayments returns the matching ones that lack approvals to record.PhasePendingApproval.
func (l *Ledger) recountApprovedPayments(matches func(*Payment) bool) {
	if !l.hasRule(rule.LapsedApprovals) {
		return
	}
	var lapsed []*Payment
	for _, entry := range l.deadlines.entries {
		if p := entry.payment; p.Phase == record.PhaseApproved && matches(p) && !p.IsApproved() {
			lapsed = append(lapsed, p)
		}
	}
	slices.SortFunc(lapsed, func(a, b *Payment) int { return cmp.Compare(a.ID, b.ID) }) // The order of the entries differs between replicas.
	for _, p := range lapsed {
		l.detachPayment(p)
		p.RecountApprovals(p.CountRequiredApprovals())
		p.Record.Fields = p.Record.Fields.WithUint(record.TagIsLapsed, 1) // Its agent may have seen it approved, and send fresh bytes.
		l.awaitApprovals(p)
	}
}

package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// This file has rule.LapsedApprovals. An agent that waits by reading sends no PUT, so only the edit itself can write the event
// that tells approvers to decide again. Each such event follows a decision or an interruption, which bounds their number.

// recountApprovedPayments follows a change of w, or of b if w is nil. It returns their approved payments that lack approvals to
// record.PhasePendingApproval. Approvers, people, tiers and payees all affect that, so it does not compare the policies.
func (l *Ledger) recountApprovedPayments(b *state.Business, w *state.Wallet) {
	if !l.hasRule(rule.LapsedApprovals) || b.AwaitingCount == 0 || w != nil && w.AwaitingCount == 0 {
		return
	}
	var lapsed []*Payment
	for _, entry := range l.deadlines.entries {
		if p := entry.payment; p.Phase == record.PhaseApproved && p.Business == b && (w == nil || p.Wallet == w) && !p.IsApproved() {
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

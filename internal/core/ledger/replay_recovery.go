package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds rule.UnknownOutcomes, which rule.Reconciliations replaces. It runs for entries before version 4, and for the
// reservations that such an entry has made overdue.

// deriveDataLosses runs at the switch to entry version 3, and puts the freezes of earlier recoveries under its rules.
func (l *Ledger) deriveDataLosses() {
	for number := range l.meta.BusinessCount {
		b := l.store.LoadBusinessByNumber(number + 1)
		if b == nil || !b.Policy.Frozen {
			continue
		}
		if freeze := l.findFirstRecoveryFreeze(b); freeze != nil {
			l.store.Set(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number), nil)
			l.scheduleSupersession(b, uint64(freeze.Time))
			l.meta.Losses = []record.DataLoss{{StartTime: uint64(l.meta.Head.Time)}} // Each such freeze gets its own time as LostSince.
		}
	}
	l.endReservationsAfterLoss()
}

// findFirstRecoveryFreeze returns the earliest freeze of a recovery since b was last unfrozen, or nil.
func (l *Ledger) findFirstRecoveryFreeze(b *state.Business) (freeze *record.Event) {
	for sequence := b.LastChangeByKind[slices.Index(record.ChangeKinds[:], api.ChangeBusinessPolicy)]; sequence != 0; {
		event, _ := l.store.LoadEvent(b, sequence)
		if event == nil {
			break
		}
		if change := l.store.DescribeChange(event.Change, event.Time); change == nil || !change.BusinessPolicy.Frozen {
			break
		}
		if sequence = event.Links.InSubset; event.Change.FreezeAll != nil {
			freeze = event
		}
	}
	return freeze
}

// endReservationsAfterLoss makes each reserved payment of a business with mayHaveLostPayments overdue, so that the next
// entry with a timestamp ends it before any command. A recovery's own entry has no timestamp, and would charge the payments
// to the day of the last surviving entry.
func (l *Ledger) endReservationsAfterLoss() {
	for _, entry := range l.deadlines.entries {
		if p := entry.payment; l.mayHaveLostPayments(p.Business) {
			p.Record.ExpiresAt, p.ApprovalDeadline = l.meta.Head.Time, l.meta.Head.Time
			l.markPaymentDirty(p)
		}
	}
	l.updateDeadlines(nil)
}

// markOutcomeUnknown treats a detached, unsealed payment as one whose signature is not known, so that no other
// request ID can have its bytes.
func (l *Ledger) markOutcomeUnknown(p *Payment) {
	r, w, now := &p.Record, p.Wallet, l.meta.Head.Time
	r.Status, r.Refusal = api.StatusFailed, &policy.Refusal{Code: api.ReasonOutcomeUnknown}
	r.PolicyVersion = state.GetPolicyVersion(p.Business, w)
	if p.ID == 0 { // No evaluation has reached its bytes.
		c := candidate{business: p.Business, wallet: w, intent: &r.Intent, requestID: r.RequestID, transaction: p.Transaction}
		transfer := w.MakeTransfer(&r.Intent)
		if r.Withdrawal != nil {
			transfer = chain.NewWithdrawalTransfer(w.Address, r.Withdrawal)
		}
		v := l.checkTransfer(c, transfer, chain.GetWidestLimits(now))
		if p.PayloadKey, p.TransactionTerms = v.payloadKey, v.TransactionTerms; p.PayloadKey != (state.IndexKey{}) {
			recordPayloadKey(&l.store, w)
		}
	}
}

// chargeUnknownOutcome counts a payment of markOutcomeUnknown in full against the caps of its wallet and its business,
// because the lost entries may have raised any limit.
func (l *Ledger) chargeUnknownOutcome(p *Payment) {
	if p.Record.UsesBudget() {
		//guard:effect I4 TestBusinessThatVersion3LeftFrozenIsReconciled
		l.chargePayment(p, l.meta.Head.Time)
	}
}

// failLostWithdrawal uses up the request ID of a withdrawal that is authorized while mayHaveLostPayments. It takes
// no transaction, because a client may be unable to build one once the lost transaction has moved the funds.
func (l *Ledger) failLostWithdrawal(b *state.Business, w *state.Wallet, change *api.Change) {
	request := &logformat.Request{Key: change.SentBy[len(change.SentBy)-1], RequestID: change.RequestID}
	l.applyVerdict(l.newWithdrawalPayment(b, w, change.Withdrawal, request), request, &verdict{})
}

// isLostWithdrawal reports whether failLostWithdrawal made p.
func isLostWithdrawal(p *Payment) bool {
	return p.Record.Status == api.StatusFailed && len(p.Transaction) == 0
}

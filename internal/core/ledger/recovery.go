package ledger

import (
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// awaitsReconciliation reports whether b's policy is the freeze of a recovery, which is the only
// policy without a sender.
func awaitsReconciliation(b *state.Business) bool { return b != nil && len(b.Senders) == 0 }

// checkReconciliation returns a problem if request must stay out of the log because a recovery may
// have lost payments of its business. Each payment of an agent that still runs would end with an unknown
// outcome, and a policy could lift the freeze without any admin knowing of the loss. The admins end this
// state by sending the frozen policy unchanged, as the next version.
//
// Apply does not make this check, so the verdict on a log entry does not depend on it.
func (l *Ledger) checkReconciliation(request *logformat.Request) *api.Problem {
	b := l.store.LoadBusiness(request.Business)
	switch {
	case !awaitsReconciliation(b):
		return nil
	case request.Kind == logformat.PutPayment || request.Kind == logformat.PutWithdrawal:
		return api.NewProblem(api.ProblemReconciliationRequired,
			"business %q is frozen after a loss of data, and request ID %q may have been signed before it: "+
				"check the chain before you send this payment again, under any request ID", b.ID, request.RequestID)
	case request.Kind == logformat.PutBusiness && !isReconciliation(b, request.BusinessPolicy):
		return api.NewProblem(api.ProblemReconciliationRequired,
			"business %q is frozen after a loss of data, and lost payments can be paid twice: compare the agents' records "+
				"with the chain, then run `cuvane business reconcile` or send the current policy unchanged as version %d",
			b.ID, b.Policy.Version+1)
	}
	return nil
}

func isReconciliation(b *state.Business, document *api.BusinessPolicy) bool {
	expected := *b.Policy.BusinessPolicy
	expected.Version++
	return policy.HashBusiness(document) == policy.HashBusiness(&expected)
}

// mayHaveLostPayments reports whether b has been frozen ever since a recovery. Any of its unsealed request IDs
// may then have a signature that only the lost entries held, so none is signed or refused.
func (l *Ledger) mayHaveLostPayments(b *state.Business) bool {
	if !b.Policy.Frozen {
		return false
	}
	_, found := l.store.Get(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number))
	return found
}

// updateDataLoss takes a change of b's policy to next, before it is in force.
func (l *Ledger) updateDataLoss(b *state.Business, c *record.Change, next *api.BusinessPolicy) {
	if c.FreezeAll != nil && l.hasRule(rule.UnknownOutcomes) {
		l.store.Set(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number), nil)
	} else if !next.Frozen && b.Policy != nil && l.mayHaveLostPayments(b) {
		l.store.Delete(l.store.MakeBusinessKey(state.PrefixDataLoss, b.Number))
		// These votes may belong to a lost withdrawal, so they must not count toward one that is signed.
		//guard:effect I3 TestVotesForALostWithdrawalEndWithTheFreeze
		l.removeProposals(b, func(p *record.Proposal) bool { return p.Kind == api.ChangeWithdrawal })
	}
}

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
// entry with a stamp ends it before any command. A recovery's own entry has no stamp, and would charge the payments
// to the day of the last surviving entry.
func (l *Ledger) endReservationsAfterLoss() {
	for _, entry := range l.deadlines {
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
		v := l.checkTransfer(c, transfer, getWidestLimits(now))
		if p.PayloadKey, p.TransactionTerms = v.payloadKey, v.TransactionTerms; p.PayloadKey != (state.IndexKey{}) {
			recordPayloadKey(&l.store, w)
		}
	}
}

// getWidestLimits accepts each transaction that any policy of the lost entries can have accepted at now.
func getWidestLimits(now int64) chain.Limits {
	return chain.Limits{MaxFeeLamports: math.MaxUint64, MaxFeeWei: math.MaxUint64, MaxValidity: math.MaxInt64, Now: now}
}

// chargeUnknownOutcome counts a payment of markOutcomeUnknown in full against the caps of its wallet and its business,
// because the lost entries may have raised any limit.
func (l *Ledger) chargeUnknownOutcome(p *Payment) {
	if p.Record.UsesBudget() {
		//guard:effect I4 TestRecoveryEndsOpenPaymentsWithAnUnknownOutcome
		l.chargePayment(p)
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

package ledger

import (
	"bytes"
	"cmp"
	"crypto/sha256"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A resolvedRequest is a PUT of a payment that needs an evaluation, with the objects that it refers to.
type resolvedRequest struct {
	business   *state.Business
	wallet     *state.Wallet
	requestKey state.IndexKey
	// approved is the payment that the PUT completes, or nil if the request ID is new.
	approved *Payment
	// withdrawal is what a SignWithdrawal may transfer, until withdrawalDeadline.
	withdrawal         *api.Withdrawal
	withdrawalDeadline int64
	// conflicting is the reserved payment whose bytes differ, or that is pending approval, if its ConflictTimestamp
	// does not cover the PUT yet.
	conflicting *Payment
}

// resolvePaymentRequest looks up the wallet and the request ID of a PUT. If that already decides the answer,
// as for a retry or a forbidden caller, it returns the answer and done. Otherwise it returns the
// resolvedRequest to evaluate. It changes no state, except that with mayExpire it first expires the payment if
// that is overdue.
func (l *Ledger) resolvePaymentRequest(request *logformat.Request, mayExpire bool) (s resolvedRequest, a answer, done bool) {
	b, w := l.loadWallet(request)
	if w == nil {
		return s, answer{problem: l.store.ExplainMissingWallet(request.Key, b, request.Business, request.Wallet)}, true
	}
	s = resolvedRequest{business: b, wallet: w, requestKey: l.makeRequestKey(w, request)}
	p := l.findPayment(b, w, s.requestKey)
	// A revoked agent may still retry its own payment, so that it can learn the outcome.
	isOwn := p != nil && p.IsOwnedBy(request.Key)
	//guard:reject I1 TestRetryReturnsWhatTheSealDescribed
	if !isOwn && !w.Policy.IsAgent(request.Key, l.getRequestTime(request)) {
		return s, answer{problem: state.NewForbidden(request.Key, request.Business)}, true
	}
	if p == nil {
		if problem := cmp.Or(l.checkNoDataLoss(b, request.RequestID), l.checkRestrictionsConfirmed(), l.checkNotAbandoned(w)); problem != nil {
			return s, answer{problem: problem}, true
		}
		problem := checkPayable(w, &request.Intent)
		return s, answer{problem: problem, isPermanent: true}, problem != nil
	}
	//guard:reject I1 TestLimitedAgentSeesOnlyItsOwnPayments
	if l.store.IsHiddenFrom(p, request.Key, 0) {
		return s, answer{problem: api.NewProblem(api.ProblemRequestIDConflict, "request ID %q belongs to another key's payment", request.RequestID)}, true
	}
	if a = l.resolveAfterRecovery(p); a != (answer{}) {
		return s, a, true
	}
	if mayExpire {
		l.expireIfOverdue(p)
	}
	// A lowered tier approves a pending payment. One that has lost its approval still takes fresh bytes.
	isLapsed := p.Phase == record.PhasePendingApproval && p.Record.Fields.GetUint(record.TagIsLapsed) != 0
	isApproved := p.Phase == record.PhaseApproved || isLapsed || l.hasRule(rule.CurrentApprovals) && p.IsApproved()
	switch {
	//guard:reject I1 TestApprovedPaymentKeepsItsIntent only=Intent
	case p.Record.RequestID != request.RequestID || p.Record.Intent != request.Intent:
		return s, answer{problem: newIntentConflict(p), isPermanent: true}, true
	//guard:reject I1 TestWithdrawalTakesFreshBytes
	case p.Phase == record.PhaseApproved && p.Record.Withdrawal != nil:
		return s, answer{isPermanent: true, problem: api.NewProblem(api.ProblemRequestIDConflict, "request ID %q belongs to a withdrawal", request.RequestID)}, true
	//guard:reject I3 TestRetryReturnsWhatTheSealDescribed
	case (!isApproved || request.Timestamp <= p.ConflictTimestamp) && !hasAcceptedBytes(p, request.Transaction):
		hasConflictTimestamp := l.hasRule(rule.ConflictTimestamps)
		if hasConflictTimestamp && p.Phase.IsReserved() && p.IsUnanswered(request) {
			s.conflicting = p
		}
		return s, answer{isPermanent: hasConflictTimestamp || !p.Phase.IsReserved(), problem: api.NewProblem(api.ProblemRequestIDConflict,
			"request ID %q has another transaction, and its status is %s; only an approved payment takes new bytes, with a later timestamp",
			request.RequestID, p.Record.Status)}, true
	//guard:reject I3 TestRetryReturnsWhatTheSealDescribed TestApprovals
	case !isApproved || !p.IsUnanswered(request):
		if l.hasRule(rule.ConflictTimestamps) && p.Phase == record.PhasePendingApproval && p.IsUnanswered(request) {
			//guard:effect I1 TestCopyOfARetryThatGot202CompletesNoPayment
			s.conflicting = p
		}
		return s, answer{payment: p}, true
	//guard:reject I1 TestApprovals
	case p.FindApproval(request.Key) >= 0:
		return s, answer{problem: api.NewProblem(api.ProblemForbidden,
			"key %s approved payment %q, so it cannot also submit it", request.Key, request.RequestID)}, true
	}
	if problem := l.checkNotAbandoned(w); problem != nil {
		return s, answer{problem: problem}, true
	}
	s.approved = p
	return s, answer{}, false
}

// hasAcceptedBytes reports whether a PUT with transaction repeats one that p has accepted, and has not replaced since.
func hasAcceptedBytes(p *Payment, transaction []byte) bool {
	deferredHash := p.Record.Fields.Get(record.TagDeferredBytes)
	return bytes.Equal(p.Transaction, transaction) || len(deferredHash) == sha256.Size && [sha256.Size]byte(deferredHash) == sha256.Sum256(transaction)
}

// checkPayable returns a problem if intent is not one that w can be asked to pay.
func checkPayable(w *state.Wallet, intent *api.Intent) *api.Problem {
	switch {
	case !w.IsReady():
		return newWalletUnavailable(w)
	case intent.Payee.Chain != w.ChainID:
		return api.NewProblem(api.ProblemInvalidRequest, "intent.payee %s is a %s address, but wallet %q is on %s",
			intent.Payee, intent.Payee.Chain, w.ID, w.ChainID)
	}
	return nil
}

func newIntentConflict(p *Payment) *api.Problem {
	intent := &p.Record.Intent
	return api.NewProblem(api.ProblemRequestIDConflict, "request ID %q has another intent: %s to %s with description %.80q",
		p.Record.RequestID, intent.Amount, intent.Payee, intent.Description)
}

func (s *resolvedRequest) makeCandidate(request *logformat.Request) candidate {
	c := candidate{business: s.business, wallet: s.wallet, intent: &request.Intent, requestID: request.RequestID, transaction: request.Transaction, agent: request.Key}
	if c.payeeWallet = request.PayeeWallet; s.approved != nil {
		c.payeeWallet = s.approved.Record.GetPayeeWallet()
	}
	return c
}

func (l *Ledger) precheckPayment(request *logformat.Request) (answer, bool) {
	s, a, done := l.resolvePaymentRequest(request, false)
	if done {
		return a, s.conflicting == nil && !l.mayHaveExpired(s.wallet, request)
	}
	now := l.getRequestTime(request)
	if !l.hasRefusalQuota(s.wallet, now) {
		if problem := l.checkReplaceableBytes(&s, request, now).problem; problem != nil {
			return answer{problem: problem}, true // It is not permanent, because log time may stay behind now.
		}
	}
	if l.prepared != nil {
		l.prepared.ResumesPayment = s.approved != nil
		l.prepared.MayBePinned = s.approved == nil && request.PayeeWallet == "" && !hasAgentExpiry(s.wallet, request.Key) && s.wallet.Policy.CountRequiredApprovals(request.Intent.Amount, 0) == 0
	}
	if s.approved != nil || l.hasAllQuotas(s.business, s.wallet, now) {
		return answer{}, false
	}
	v := l.evaluate(s.makeCandidate(request), now)
	problem := l.checkQuotas(s.business, s.wallet, &v, now)
	return answer{problem: problem}, problem != nil
}

// applyPayment executes a PUT. compactTransaction is nil if the entry did not have that form.
func (l *Ledger) applyPayment(request *logformat.Request, compactTransaction []byte) answer {
	s, a, done := l.resolvePaymentRequest(request, true)
	if p := s.conflicting; p != nil {
		//guard:effect I1 TestResumingAWaitingPaymentUsesNoQuota
		p.ConflictTimestamp = request.Timestamp
		l.markPaymentDirty(p)
	}
	if done {
		return a
	}
	//guard:reject I1 TestRejectedRequestNeverTakesEffect
	if problem := l.explainEarlierRejection(request); problem != nil {
		return answer{problem: problem}
	}
	if p := s.approved; p != nil {
		if a := l.rejectReplaceableBytes(&s, request); a.problem != nil {
			return a
		}
		if expiry := l.findPastExpiry(s.wallet, request); expiry != 0 {
			return answer{isPermanent: true, problem: api.NewProblem(api.ProblemInvalidRequest,
				"the transaction expired %d ms ago by the cluster's clock; payment %q stays approved, so send fresh bytes with the same request ID",
				l.meta.Head.Time-expiry, request.RequestID)}
		}
		if p.IsApproved() {
			if problem := l.checkLaggingRate(&s, request); problem != nil {
				return answer{problem: problem}
			}
		}
		l.resumePayment(p, request, compactTransaction)
		return answer{payment: p}
	}
	b, w, now := s.business, s.wallet, l.meta.Head.Time
	v := l.evaluate(s.makeCandidate(request), now)
	if v.refusal != nil || l.isLate(request, now) {
		// The bytes come before the policy, so that no copy of a rejected request can be refused.
		if a := l.rejectReplaceableBytes(&s, request); a.problem != nil {
			return a
		}
	}
	if v.refusal != nil && !l.mayHaveLostPayments(b) {
		if a := l.rejectExpiredBytes(w, request); a.problem != nil {
			return a
		}
	}
	if problem := l.checkQuotas(b, w, &v, now); problem != nil {
		return answer{problem: problem}
	}
	if v.refusal != nil && v.refusal.Code == api.ReasonRateLimitExceeded {
		if problem := l.checkLaggingRate(&s, request); problem != nil {
			return answer{problem: problem}
		}
	}
	if v.refusal != nil && !l.mayHaveLostPayments(b) {
		w.RefusalCount.Add(1, now)
	}
	p := &Payment{Business: b, Wallet: w, RequestKey: s.requestKey, Record: record.Payment{
		Wallet: w.ID, RequestID: request.RequestID, Intent: request.Intent, Agent: request.Key, CreatedAt: now,
	}}
	if request.PayeeWallet != "" {
		p.Record.Fields = p.Record.Fields.With(record.TagPayeeWallet, []byte(request.PayeeWallet))
	}
	l.setRequest(p, request, compactTransaction)
	l.applyVerdict(p, request, &v)
	l.noteCreatedPayment(p)
	//guard:require I1 TestEntryListsOnlyItsRefusals
	if p.Record.Status == api.StatusRefused {
		l.refusals = append(l.refusals, p)
	}
	return answer{payment: p}
}

// resumePayment evaluates an awaiting payment with the bytes of request. One that lacks approvals under the current policies
// is not refused, because its agent only polls. It then keeps its bytes, and the hash of any others in request.
func (l *Ledger) resumePayment(p *Payment, request *logformat.Request, compactTransaction []byte) {
	isPending := l.hasRule(rule.CurrentApprovals) && !p.IsApproved()
	l.detachPayment(p)
	p.Record.Fields = p.Record.Fields.WithUint(record.TagIsLapsed, 0)
	if isPending && l.evaluate(makeOpenCandidate(p, request.Transaction, request.Key), l.meta.Head.Time).refusal != nil {
		//guard:effect I1 TestFreezeRefusesNoPaymentThatReadsPending
		p.ConflictTimestamp = request.Timestamp
		if !bytes.Equal(p.Transaction, request.Transaction) {
			deferredHash := sha256.Sum256(request.Transaction)
			p.Record.Fields = p.Record.Fields.With(record.TagDeferredBytes, deferredHash[:])
		}
		p.RecountApprovals(p.CountRequiredApprovals())
		l.awaitApprovals(p)
		return
	}
	p.Record.Fields = p.Record.Fields.With(record.TagDeferredBytes, nil)
	l.setRequest(p, request, compactTransaction)
	l.reevaluatePayment(p, request)
}

// rejectExpiredBytes returns an answer with a problem if a new request ID of w must not be refused, because its bytes have expired.
// From rule.AllExpiredBytes on, that counts as a refusal, so that the quota bounds its entries.
func (l *Ledger) rejectExpiredBytes(w *state.Wallet, request *logformat.Request) answer {
	switch expiry, now := l.findPastExpiry(w, request), l.meta.Head.Time; {
	case expiry != 0 && l.hasRule(rule.AllExpiredBytes):
		w.RefusalCount.Add(1, now)
		l.markWalletDirty(w)
		fallthrough
	case expiry > request.Timestamp:
		return answer{isPermanent: true, problem: api.NewProblem(api.ProblemInvalidRequest,
			"the transaction expired at %d, which is not after the cluster's time %d; send fresh bytes with the same request ID", expiry, now)}
	}
	return answer{}
}

// findPastExpiry returns the time at which the transaction of request expired, if that is its only fault, and
// otherwise zero. An outage can cause that fault, so it costs neither an approval nor a new request ID.
func (l *Ledger) findPastExpiry(w *state.Wallet, request *logformat.Request) int64 {
	if !l.hasRule(rule.ReplaceableExpiredBytes) {
		return 0
	}
	limits := w.Policy.GetChainLimits(0)
	limits.MaxValidity = time.Duration(l.meta.Head.Time) * time.Millisecond
	accepted, reason := w.Chain.Check(request.Transaction, w.MakeTransfer(&request.Intent), limits)
	if reason != nil {
		return 0
	}
	return accepted.ValidUntil
}

func (l *Ledger) setRequest(p *Payment, request *logformat.Request, compactTransaction []byte) {
	r, w := &p.Record, p.Wallet
	if !bytes.Equal(p.Transaction, request.Transaction) {
		p.SetInterruptionTime(0)
	}
	p.Transaction, r.Submitter, r.RequestIndex = request.Transaction, request.Key, l.meta.Head.Index
	if compactTransaction != nil {
		r.CompactTransaction = p.CopyBytes(compactTransaction, nil)
	} else {
		r.CompactTransaction = w.Chain.Compact(nil, request.Transaction, w.MakeTransfer(&r.Intent), r.RequestID)
	}
}

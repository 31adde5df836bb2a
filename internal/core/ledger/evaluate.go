package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// SigningTimeout is the number of milliseconds from an evaluation in which a payment must be sealed.
const SigningTimeout = 30_000

// The limits beyond which a new payment gets 429 and leaves no record.
const (
	// MaxRefusalsPerDay bounds the payments that one wallet has refused at once in a UTC day.
	MaxRefusalsPerDay = 100_000
	// These bound the payments that are pending approval or approved.
	MaxAwaitingPerWallet   = 10_000
	MaxAwaitingPerBusiness = 25_000
	MaxAwaitingPerShard    = 100_000
	// MaxSigningPerShard bounds the payments that are signing or sealed.
	MaxSigningPerShard = 100_000
)

// A verdict is the result of evaluating a payment under its policies. If refusal is set, the other fields
// are zero.
type verdict struct {
	refusal *policy.Refusal
	record.TransactionTerms
	payload           []byte
	payloadKey        state.IndexKey
	approvalsRequired int
	scope             policy.Scope
}

// A candidate is a payment under evaluation. Its own reservation, if any, must be detached.
type candidate struct {
	business *state.Business
	wallet   *state.Wallet
	intent   *api.Intent
	// payeeWallet is empty unless the candidate is an internal transfer.
	payeeWallet string
	// requestID is empty in a dry run.
	requestID string
	// transaction is ignored if skipsTransaction is set, which only a dry run does.
	transaction      []byte
	skipsTransaction bool
	// agent made the payment, or calls the dry run.
	agent api.Key
	// previousScope is that of the payment's last evaluation, if any.
	previousScope policy.Scope
	// agents must all still be agents of the wallet.
	agents []api.Key
	// isMemoChecked says that an open payment has these bytes, so the payment that their memo names has others.
	isMemoChecked bool
}

// evaluate checks a candidate's transaction against its intent, and its intent against the policies and
// budgets at now. It changes no state.
func (l *Ledger) evaluate(c candidate, now int64) (v verdict) {
	b, w := c.business, c.wallet
	//guard:reject I5 TestStaleSealEvaluatesAgain
	if refusal := policy.CheckFrozen(b.Policy, w.Policy); refusal != nil {
		return verdict{refusal: refusal}
	}
	//guard:reject I5 TestDeniedPayeeGetsOnlyWithdrawals
	if refusal := l.store.CheckRestrictions(b, w, c.intent, l.prepared.findPayeeAccount(c.intent.Payee)); refusal != nil {
		return verdict{refusal: refusal}
	}
	//guard:reject I5 TestRemovedAgentsApprovedPaymentIsRefusedInEntryVersion1
	if refusal := policy.CheckAgents(w.Policy, now, c.agents...); refusal != nil {
		return verdict{refusal: refusal}
	}
	if !c.skipsTransaction {
		if v = l.checkTransaction(c, now); v.refusal != nil {
			return v
		}
	}
	//guard:reject I1 TestRefusalsAreFinal
	if refusal := l.store.CheckPayee(b, w, c.intent.Payee, c.payeeWallet); refusal != nil {
		return verdict{refusal: refusal}
	}
	usage := w.GetUsage(l.loadAmountCounters(b, w.Policy.Group, c.payeeWallet))
	usage.MergesPayees, usage.BoundsUncappedTotal = !l.hasRule(rule.DistinctPayees), !l.hasRule(rule.SaturatingTotals)
	if w.Spending.NeedsPayeeTotal(w.Policy, &c.intent.Payee, now) {
		total, _ := l.store.LoadPayeeTotal(w, c.intent.Payee)
		usage.PayeeTotal = total.Get(now)
	}
	//guard:reject I4 TestEveryCapCountsSignedAndReservedAmounts
	if refusal := policy.CheckLimits(b.Policy, w.Policy, c.intent, usage, now); refusal != nil {
		return verdict{refusal: refusal}
	}
	if policy.SetsScopedCaps(&w.Policy.WalletPolicy) {
		if v.scope, v.refusal = l.checkScopedCaps(&c, v.Fee, now); v.refusal != nil {
			return verdict{refusal: v.refusal}
		}
	}
	if v.Fee > 0 {
		//guard:reject I4 TestFeeCap
		if fees := w.ComputeFeeBudget(b, now); v.Fee > fees.Remaining {
			return verdict{refusal: &policy.Refusal{Code: api.ReasonFeeCapExceeded, Limit: fees.DailyCap, Remaining: fees.Remaining}}
		}
		v.scope |= l.selectFeeScope(&c, v.scope, v.Fee)
		//guard:reject I4 TestAgentCapsBoundFees
		if refusal := l.checkScopedFee(&c, v.scope&policy.ScopeFees, v.Fee, now); refusal != nil {
			return verdict{refusal: refusal}
		}
	}
	v.approvalsRequired = w.Policy.CountRequiredApprovals(c.intent.Amount, v.scope)
	return v
}

func (l *Ledger) checkTransaction(c candidate, now int64) verdict {
	limits := getChainLimits(c.wallet.Policy, now, l.meta.Version)
	if check := l.prepared.findCheck(&c, limits); check != nil {
		return l.checkAccepted(c, limits, check.accepted, check.reasonCode)
	}
	return l.checkTransfer(c, c.wallet.MakeTransfer(c.intent), limits)
}

// checkTransfer accepts c's transaction if it makes transfer within limits, and no other payment has it.
func (l *Ledger) checkTransfer(c candidate, transfer chain.Transfer, limits chain.Limits) verdict {
	accepted, reasonCode := checkChain(c.wallet.Chain, c.transaction, transfer, limits)
	return l.checkAccepted(c, limits, accepted, reasonCode)
}

// checkChain is chain.Chain.Check with only the code of the reason, which is empty if there is none.
func checkChain(walletChain chain.Chain, transaction []byte, transfer chain.Transfer, limits chain.Limits) (chain.Accepted, api.ReasonCode) {
	accepted, reason := walletChain.Check(transaction, transfer, limits)
	if reason != nil {
		return accepted, reason.Code
	}
	return accepted, ""
}

// checkAccepted is checkTransfer, given the results of checkChain.
func (l *Ledger) checkAccepted(c candidate, limits chain.Limits, accepted chain.Accepted, reasonCode api.ReasonCode) verdict {
	//guard:reject I1 TestRefusalsAreFinal
	if reasonCode != "" {
		return verdict{refusal: &policy.Refusal{Code: reasonCode, ChainLimits: limits}}
	}
	duplicate, key := l.findDuplicate(&c, &accepted)
	//guard:reject I3 TestRefusalsAreFinal
	if duplicate != nil && duplicate.Record.RequestID != c.requestID { // An approved payment may repeat its own bytes.
		//guard:reject I1 TestLimitedAgentSeesOnlyItsOwnPayments
		if l.store.IsHiddenFrom(duplicate, c.agent, 0) {
			return verdict{refusal: &policy.Refusal{Code: api.ReasonDuplicateTransaction}}
		}
		return verdict{refusal: &policy.Refusal{Code: api.ReasonDuplicateTransaction, Detail: duplicate.Record.RequestID}}
	}
	//guard:reject I3 TestListedBytesAreNotSignedUnderAnotherRequestID
	if requestID := l.findLostDuplicate(&c, &accepted); requestID != "" {
		return verdict{refusal: &policy.Refusal{Code: api.ReasonDuplicateTransaction, Detail: requestID}}
	}
	v := verdict{payload: accepted.Payload, payloadKey: key}
	if l.hasRule(rule.TransactionTerms) {
		v.TransactionTerms = record.TransactionTerms{Fee: accepted.Fee, ValidUntil: accepted.ValidUntil, HasOwnMemo: key == state.IndexKey{}}
	}
	return v
}

func (l *Ledger) hasRefusalQuota(w *state.Wallet, now int64) bool {
	return w.RefusalCount.Get(now) < MaxRefusalsPerDay
}

func (l *Ledger) hasAwaitingQuota(b *state.Business, w *state.Wallet) bool {
	hasRoomInShard := l.awaitingCount < MaxAwaitingPerShard
	if l.hasRule(rule.FairAwaitingQuota) {
		hasRoomInShard = hasFairShare(b.AwaitingCount, l.awaitingCount, MaxAwaitingPerShard)
	}
	//guard:require I7 TestQuotasGive429AndLeaveNoRecord TestBusinessAndShardBoundPendingPayments
	return w.AwaitingCount < MaxAwaitingPerWallet && b.AwaitingCount < MaxAwaitingPerBusiness && hasRoomInShard
}

// CountSigningPayments returns the number of payments that are signing or sealed.
func (l *Ledger) CountSigningPayments() int { return l.index.byID.Len() - l.awaitingCount }

func (l *Ledger) hasSigningQuota() bool { return l.CountSigningPayments() < MaxSigningPerShard }

// hasAllQuotas reports whether checkQuotas accepts every verdict.
func (l *Ledger) hasAllQuotas(b *state.Business, w *state.Wallet, now int64) bool {
	return l.hasRefusalQuota(w, now) && l.hasAwaitingQuota(b, w) && l.hasSigningQuota()
}

// checkQuotas returns a problem if the ledger may not record a new payment that has verdict v.
func (l *Ledger) checkQuotas(b *state.Business, w *state.Wallet, v *verdict, now int64) *api.Problem {
	switch {
	//guard:reject I7 TestQuotasGive429AndLeaveNoRecord
	case v.refusal != nil && !l.hasRefusalQuota(w, now) && !l.mayHaveLostPayments(b):
		return newQuotaExceeded(policy.GetNextMidnight(now)-now,
			"wallet %q has used its %d refusals for this UTC day, so this payment was not recorded; it is not allowed now: %s",
			w.ID, MaxRefusalsPerDay, v.refusal.Code)
	case v.refusal == nil && v.approvalsRequired > 0 && !l.hasAwaitingQuota(b, w):
		return newQuotaExceeded(decisionPollInterval,
			"too many payments wait for approval: the limits are %d a wallet, %d a business, and a fair share of %d a shard",
			MaxAwaitingPerWallet, MaxAwaitingPerBusiness, MaxAwaitingPerShard)
	//guard:reject I7 TestShardBoundsSigningPayments
	case v.refusal == nil && v.approvalsRequired == 0 && !l.hasSigningQuota():
		return api.NewProblem(api.ProblemOverloaded, "%d payments of this shard are being signed", MaxSigningPerShard)
	}
	return nil
}

func makeOpenCandidate(p *Payment, transaction []byte, submitter api.Key) candidate {
	return candidate{
		business: p.Business, wallet: p.Wallet, intent: &p.Record.Intent, requestID: p.Record.RequestID, transaction: transaction,
		agents: []api.Key{p.Record.Agent, submitter}, agent: p.Record.Agent, previousScope: p.Record.GetScope(), payeeWallet: p.Record.GetPayeeWallet(),
	}
}

// reevaluatePayment evaluates a detached payment again, for request: an approved one's next PUT, or a signing one's own.
func (l *Ledger) reevaluatePayment(p *Payment, request *logformat.Request) {
	//guard:reject I5 TestFreezeCancelsAnUnsealedWithdrawal
	if p.Record.Withdrawal != nil { // Its authorization held only under the earlier policies.
		l.applyVerdict(p, request, &verdict{refusal: &policy.Refusal{Code: api.ReasonCanceled}})
		return
	}
	c := makeOpenCandidate(p, p.Transaction, p.Record.Submitter)
	c.isMemoChecked = p.Phase == record.PhaseSigning && l.hasRule(rule.HistorySegments)
	v := l.evaluate(c, l.meta.Head.Time)
	if p.Phase == record.PhaseSigning && v.refusal.IsReplaceable() && l.hasRule(rule.ReplaceableBytes) {
		p.SetInterruptionTime(0) // A copy of request would only be refused.
		l.awaitFreshBytes(p)
		return
	}
	l.applyVerdict(p, request, &v)
}

// applyVerdict puts the result of an evaluation into effect for a detached payment. It refuses the
// payment, or reserves its amount and moves it to PhaseSigning or, if it lacks approvals, to
// PhasePendingApproval.
func (l *Ledger) applyVerdict(p *Payment, request *logformat.Request, v *verdict) {
	r, now := &p.Record, l.meta.Head.Time
	r.PolicyVersion, r.EvaluationIndex, r.EvaluatedAt = state.GetPolicyVersion(p.Business, p.Wallet), l.meta.Head.Index, now
	//guard:reject I3 TestLostRequestIDsEndWithAnUnknownOutcome only=mayHaveLost
	if v.refusal != nil || l.mayHaveLostPayments(p.Business) {
		l.refusePayment(p, v.refusal)
		return
	}
	if p.ID == 0 {
		l.meta.LastPayment++
		p.ID = l.meta.LastPayment
	}
	r.SetScope(v.scope)
	if r.UsesBudget() {
		//guard:effect I4 TestWalletChangesItsGroupWithOpenPayments
		r.SetGroup(p.Wallet.Policy.Group)
	}
	if p.PayloadKey, p.TransactionTerms = v.payloadKey, v.TransactionTerms; !p.HasOwnMemo {
		recordPayloadKey(&l.store, p.Wallet)
	}
	//guard:effect I3 TestBytesAreNotSealedFromValidUntil
	p.ValidUntil = selectEarlier(p.ValidUntil, l.getValidUntil(request))
	if l.prepared.hasDigests(p, request, l.meta.Version) {
		p.SetEvaluation(request, v.payload, l.prepared.check.digests)
	} else {
		l.store.SetEvaluation(p, request, v.payload, l.hasRule(rule.RequestDigests))
	}
	if p.RecountApprovals(v.approvalsRequired) {
		r.Status, r.ExpiresAt = api.StatusSigning, now+SigningTimeout
		l.enterPhase(p, record.PhaseSigning)
		return
	}
	//guard:reject I1 TestStopDuringSigningPreventsAReturnToPendingApproval
	if p.HasLateStop { // It is set only from entry version 3 on.
		l.refuseAsExpired(p)
		return
	}
	l.awaitApprovals(p)
}

// awaitApprovals moves a detached payment to PhasePendingApproval.
func (l *Ledger) awaitApprovals(p *Payment) {
	r, now := &p.Record, l.meta.Head.Time
	p.SetInterruptionTime(0)
	if p.ApprovalDeadline == 0 {
		p.ApprovalDeadline = now + p.Wallet.Policy.GetApprovalTimeout()
	}
	r.Status, r.ExpiresAt = api.StatusPendingApproval, p.ApprovalDeadline
	l.enterPhase(p, record.PhasePendingApproval)
	l.expireIfOverdue(p)
}

// enterPhase attaches a detached payment in phase, and reports that to the hash chain and the Observer.
func (l *Ledger) enterPhase(p *Payment, phase record.Phase) {
	l.attachPayment(p, phase)
	if phase.IsAwaiting() {
		l.appendEvent(p.Business, record.Event{Payment: &p.Record})
	}
	l.verdicts = append(append(l.verdicts, verdictPhase, byte(phase)), p.Evaluation.Digest[:]...)
	l.markPaymentDirty(p)
	l.reportPayment(p)
}

func (l *Ledger) reportPayment(p *Payment) {
	if l.store.Err == nil {
		l.observer.HandlePayment(p)
	}
}

// refusePayment makes a detached, unsealed payment final.
func (l *Ledger) refusePayment(p *Payment, refusal *policy.Refusal) {
	r := &p.Record
	r.Status, r.Refusal, r.ExpiresAt, r.DecidedAt = api.StatusRefused, refusal, 0, l.meta.Head.Time
	//guard:reject I3 TestBusinessThatVersion3LeftFrozenIsReconciled
	if l.mayHaveLostPayments(p.Business) {
		l.markOutcomeUnknown(p)
		l.chargeUnknownOutcome(p)
	}
	l.finishPayment(p)
}

// finishPayment stores a detached payment whose record has its final status.
func (l *Ledger) finishPayment(p *Payment) {
	b, w := p.Business, p.Wallet
	if p.Phase = record.PhaseFinal; p.Pin != nil {
		l.setPinState(p, record.PinNone)
	}
	links, sequence := record.EventLinks{InWallet: w.LastPayment}, b.EventCount+1
	w.LastPayment = sequence
	if p.Record.Status != api.StatusSigned {
		links.InBusiness, links.InSubset = b.LastUnsigned, w.LastUnsigned
		b.LastUnsigned, w.LastUnsigned = sequence, sequence
	}
	l.markWalletDirty(w)
	l.deleteOpenRecord(p)
	if p.RequestKey != (state.IndexKey{}) { // The key of a superseded refusal is stored already.
		l.store.AddFinalKey(p.RequestKey, sequence)
	}
	if p.Record.Status != api.StatusRefused && p.PayloadKey != (state.IndexKey{}) {
		l.store.AddFinalKey(p.PayloadKey, sequence)
	}
	l.countUsage(b, &p.Record)
	l.appendEvent(b, record.Event{Payment: &p.Record, Links: links})
	if p.ID != 0 {
		l.reportPayment(p)
	}
}

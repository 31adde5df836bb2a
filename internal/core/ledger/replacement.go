package ledger

import (
	"bytes"
	"cmp"
	"fmt"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.ReplaceableBytes: neither an outage nor bytes that the caller can replace use up a
// request ID. journal/replaceable-bytes.md has the design.

// These times are in milliseconds.
const (
	// A payment waits for fresh bytes in steps, each of which starts at the entry that ends the previous one. An entry
	// needs a quorum, so an outage of any length takes only one step.
	replacementStep      = 5000
	replacementStepCount = 6
	// An entry that ends a step more than maxStepDelay late shows an outage, because a leader proposes expiries every
	// 250 ms. It restarts all steps, until maxReplacementWait after the payment's evaluation.
	maxStepDelay       = 500
	maxReplacementWait = 24 * 60 * 60 * 1000
	// maxRepetitionAge ends the repetitions of Solana bytes whatever their ValidUntil.
	maxRepetitionAge = 45_000
)

// getValidUntil returns zero if request sets no end for its bytes.
func (l *Ledger) getValidUntil(request *logformat.Request) int64 {
	if !l.hasRule(rule.ReplaceableBytes) {
		return 0
	}
	return request.ValidUntil
}

func (l *Ledger) isLate(request *logformat.Request, now int64) bool {
	return l.getValidUntil(request) != 0 && request.ValidUntil <= now
}

// checkReplaceableBytes returns an answer with a problem if the caller must send other bytes. It changes no state.
func (l *Ledger) checkReplaceableBytes(s *resolvedRequest, request *logformat.Request, now int64) answer {
	reason := l.checkBlockhashAge(s.approved, request, now)
	if l.getValidUntil(request) == 0 {
		if reason == nil {
			return answer{}
		}
		return answer{problem: api.NewProblem(api.ProblemInvalidRequest, "%s; send fresh bytes with the same request ID", reason.Message)}
	}
	w := s.wallet
	var refusal *policy.Refusal
	var limits chain.Limits
	if s.withdrawal == nil {
		refusal, limits = l.checkTransaction(s.makeCandidate(request), now).refusal, w.Policy.GetChainLimits(now)
	} else {
		limits = l.getWithdrawalLimits(s.withdrawal, now)
		refusal = l.checkTransfer(s.makeCandidate(request), s.makeTransfer(request), limits).refusal
	}
	isPermanent := l.isLate(request, now)
	if refusal != nil {
		reason = refusal.Describe(w.Chain, request.Transaction, s.makeTransfer(request))
		isPermanent = isPermanent || reason.Code == api.ReasonTransactionInvalid || reason.Code == api.ReasonTransactionMismatch
	} else if isPermanent {
		reason = &api.Reason{Code: api.ReasonTransactionInvalid, Message: fmt.Sprintf("%s %d has passed", api.ValidUntilParameter, request.ValidUntil)}
	}
	if reason == nil {
		return answer{}
	}
	problem := api.NewProblem(api.ProblemTransactionRejected, "%s: %s; send other bytes with the same request ID", reason.Code, reason.Message)
	problem.Reason, problem.ClusterTime, problem.Limits = reason, now, &api.TransactionLimits{
		MaxFeeLamports: limits.MaxFeeLamports, MaxFeeWei: limits.MaxFeeWei, MaxAuthorizationSeconds: uint32(limits.MaxValidity / time.Second),
	}
	return answer{problem: problem, isPermanent: isPermanent}
}

func (s *resolvedRequest) makeTransfer(request *logformat.Request) chain.Transfer {
	if s.withdrawal != nil {
		return chain.NewWithdrawalTransfer(s.wallet.Address, s.withdrawal)
	}
	return s.wallet.MakeTransfer(&request.Intent)
}

// explainEarlierRejection is checkNotRejected with the reason and the limits, if the bytes of request are still
// invalid. The caller needs those to replace them, and may not have got the first answer.
func (l *Ledger) explainEarlierRejection(request *logformat.Request) *api.Problem {
	problem := l.checkNotRejected(request)
	if problem == nil || problem.Code != api.ProblemTransactionRejected {
		return problem
	}
	var s resolvedRequest
	var a answer
	switch request.Kind {
	case logformat.PutPayment:
		s, a, _ = l.resolvePaymentRequest(request, false)
	case logformat.SignWithdrawal:
		s, a = l.resolveWithdrawal(request)
	default:
		return problem
	}
	if a.problem != nil || a.payment != nil {
		return problem
	}
	return cmp.Or(l.checkReplaceableBytes(&s, request, l.getRequestTime(request)).problem, problem)
}

// checkBlockhashAge returns a reason if request repeats Solana bytes that p has had for too long. p may be nil.
// The ledger cannot see the chain, so it follows ValidUntil, and without one lets no repetition extend the first signing.
func (l *Ledger) checkBlockhashAge(p *Payment, request *logformat.Request, now int64) *api.Reason {
	if p == nil || p.GetInterruptionTime() == 0 || p.Wallet.ChainID != api.ChainSolana {
		return nil
	}
	maxAge := int64(maxRepetitionAge)
	if l.hasRule(rule.ShortBlockhashes) && request.ValidUntil == 0 {
		maxAge = SigningTimeout
	}
	//guard:reject I3 TestCopyRestartsTheSigningWhileItsBlockhashIsValid
	if age := now - p.GetInterruptionTime(); age >= maxAge && bytes.Equal(p.Transaction, request.Transaction) {
		return &api.Reason{Code: api.ReasonTransactionInvalid, Message: fmt.Sprintf("the transaction's blockhash is at least %d ms old", age)}
	}
	return nil
}

// rejectReplaceableBytes is checkReplaceableBytes in Apply. A rejection counts as a refusal, so that the quota bounds its entries.
func (l *Ledger) rejectReplaceableBytes(s *resolvedRequest, request *logformat.Request) answer {
	a := l.checkReplaceableBytes(s, request, l.meta.Head.Time)
	if a.problem != nil {
		//guard:effect I7 TestRejectedBytesBeyondTheRefusalQuotaStayOutOfTheLog
		s.wallet.RefusalCount.Add(1, l.meta.Head.Time)
		l.markWalletDirty(s.wallet)
	}
	return a
}

// awaitFreshBytes makes a detached, signing payment wait for its next PUT, or expires it if it may not.
// No round of its evaluation can be sealed any more.
func (l *Ledger) awaitFreshBytes(p *Payment) {
	r := &p.Record
	// A withdrawal from before this rule has no deadline.
	hasApprovalDeadline := p.ApprovalDeadline != 0 || r.Withdrawal != nil
	switch {
	//guard:reject I1 TestStopDuringSigningPreventsAReturnToApproved only=HasLateStop
	case p.HasLateStop || hasApprovalDeadline && p.ApprovalDeadline <= l.meta.Head.Time:
		l.refuseAsExpired(p)
	case !p.RecountApprovals(p.CountRequiredApprovals()):
		l.awaitApprovals(p)
	default:
		if r.Status, r.ExpiresAt = api.StatusApproved, p.ApprovalDeadline; !hasApprovalDeadline {
			l.setReplacementSteps(p, replacementStepCount)
		}
		l.enterPhase(p, record.PhaseApproved)
		l.expireIfOverdue(p)
	}
}

func (l *Ledger) setReplacementSteps(p *Payment, count int64) {
	r := &p.Record
	r.Fields, r.ExpiresAt = r.Fields.WithUint(record.TagReplacementSteps, uint64(count)), l.meta.Head.Time+count*replacementStep
}

// getReplacementSteps returns the number of steps that p still waits, with the current one.
func getReplacementSteps(p *Payment) int64 {
	if !p.Phase.IsAwaiting() || p.ApprovalDeadline != 0 {
		return 0
	}
	return int64(p.Record.Fields.GetUint(record.TagReplacementSteps))
}

// countLaterReplacementSteps returns the number of steps that p waits after the current one.
func countLaterReplacementSteps(p *Payment) int64 { return max(getReplacementSteps(p)-1, 0) }

// countRemainingReplacementSteps returns the number of steps that an overdue payment waits from this entry on.
func (l *Ledger) countRemainingReplacementSteps(p *Payment) int64 {
	now := l.meta.Head.Time
	if l.hasRule(rule.RestartedReplacementWait) && getReplacementSteps(p) > 0 && now > p.Deadline+maxStepDelay && now < p.Record.EvaluatedAt+maxReplacementWait {
		return replacementStepCount
	}
	return countLaterReplacementSteps(p)
}

package ledger

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

func (l *Ledger) listEquivalentWithdrawals(request *logformat.Request) []*api.Withdrawal {
	if !l.hasRule(rule.EquivalentWithdrawals) {
		return []*api.Withdrawal{request.Withdrawal}
	}
	return policy.ListEquivalentWithdrawals(request.Withdrawal)
}

// selectChange returns the change that request votes for. A withdrawal joins an equivalent one that is pending.
func (l *Ledger) selectChange(b *state.Business, request *logformat.Request) *record.Change {
	if request.Kind == logformat.PutWithdrawal {
		for _, withdrawal := range l.listEquivalentWithdrawals(request) {
			if c := record.NewWithdrawalChange(b.ID, request.Wallet, request.RequestID, withdrawal); b.FindProposal(c.ID, l.meta.Head.Time) >= 0 {
				return c
			}
		}
	}
	return newChange(request)
}

func (l *Ledger) getWithdrawalLimits(withdrawal *api.Withdrawal, now int64) chain.Limits {
	limits := policy.GetWithdrawalLimits(withdrawal, now)
	limits.AllowsUnexecutableSOL = !l.hasRule(rule.ExecutableSOLTransfers)
	limits.HasUSDCGasFloor = l.hasRule(rule.USDCGasFloor)
	return limits
}

func (l *Ledger) grantWithdrawal(b *state.Business, w *state.Wallet, change *api.Change) {
	//guard:reject I3 TestAuthorizationAloneEndsALostWithdrawal
	if l.mayHaveLostPayments(b) {
		l.failLostWithdrawal(b, w, change)
		return
	}
	grant := record.WithdrawalGrant{
		Withdrawal: change.Withdrawal, PolicyVersion: state.GetPolicyVersion(b, w), ExpiresAt: l.meta.Head.Time + api.WithdrawalLifetime.Milliseconds(),
	}
	l.store.Set(l.store.CopyIndexKey(state.MakeWalletIndexKey(state.PrefixWithdrawalGrant, w.WalletKey, change.RequestID)), grant.Append(nil))
}

// findGrantedWithdrawal returns the withdrawal that may be signed under requestID until expiresAt, or nil.
func (l *Ledger) findGrantedWithdrawal(b *state.Business, w *state.Wallet, requestID string, now int64) (_ *api.Withdrawal, expiresAt int64) {
	var grant record.WithdrawalGrant
	l.store.Decode(l.store.CopyIndexKey(state.MakeWalletIndexKey(state.PrefixWithdrawalGrant, w.WalletKey, requestID)), grant.Read)
	//guard:reject I5 TestWithdrawalAuthorizationEnds
	if grant.PolicyVersion != state.GetPolicyVersion(b, w) || now >= grant.ExpiresAt {
		return nil, 0
	}
	return grant.Withdrawal, grant.ExpiresAt
}

func (l *Ledger) checkWithdrawal(request *logformat.Request) state.ChangeCheck {
	b, w, problem := l.store.AuthorizeWallet(request.Key, state.RoleAdmin, request.Business, request.Wallet, l.meta.Head.Time)
	if problem == nil {
		problem = checkWithdrawable(w, request.Withdrawal)
	}
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	existing, _ := l.findGrantedWithdrawal(b, w, request.RequestID, l.getRequestTime(request))
	p := l.findPayment(b, w, state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID))
	if p != nil && p.Record.IsLost() { // Its transaction gets that payment.
		return state.ChangeCheck{Business: b, IsInEffect: true}
	}
	if p != nil {
		existing = p.Record.Withdrawal
	} else if problem := l.checkNoDataLoss(b, request.RequestID); problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	isSame := existing != nil && slices.ContainsFunc(l.listEquivalentWithdrawals(request), func(equivalent *api.Withdrawal) bool {
		return bytes.Equal(policy.AppendWithdrawal(nil, existing), policy.AppendWithdrawal(nil, equivalent))
	})
	if !isSame && (p != nil || existing != nil) {
		return state.ChangeCheck{Problem: api.NewProblem(api.ProblemRequestIDConflict,
			"request ID %q belongs to a payment or to another withdrawal of wallet %q", request.RequestID, w.ID)}
	}
	//guard:reject I5 TestDelayedVotesDoNotReviveAFrozenWithdrawal only=isDiscardedByFreeze
	if !isSame && l.isDiscardedByFreeze(b, request) {
		return state.ChangeCheck{Problem: api.NewProblem(api.ProblemRequestIDConflict,
			"an admin's freeze stopped withdrawal %q of wallet %q before its authorization: ask the other admins, and use a new request ID to withdraw", request.RequestID, w.ID)}
	}
	if !isSame {
		problem = cmp.Or(l.checkNotAbandoned(w), l.checkFreezeCount(b, w, request))
	}
	return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: isSame}
}

// checkFreezeCount returns a problem if the sender of a vote may not have seen the admins' latest freeze. A vote without a count
// is known to be later only if its timestamp is one that no accepted clock showed at that freeze.
func (l *Ledger) checkFreezeCount(b *state.Business, w *state.Wallet, request *logformat.Request) *api.Problem {
	count, freezeTime := w.CountFreezes(b)
	switch sent := request.ListQueryValues(api.FreezeCountParameter); {
	case !l.hasRule(rule.FreezeCounts):
	//guard:reject I5 TestVoteFromBeforeAFreezeAuthorizesNothing
	case len(sent) > 0 && sent[0] != strconv.FormatUint(count, 10):
		return api.NewProblem(api.ProblemVersionConflict, "%s is %.20q, but that of wallet %q is %d: an admin has frozen it or its business, "+
			"so ask the other admins before you vote again", api.FreezeCountParameter, sent[0], w.ID, count)
	//guard:reject I5 TestVoteFromBeforeAFreezeAuthorizesNothing
	case len(sent) == 0 && count > 0 && request.Timestamp <= freezeTime+api.MaxClockSkew.Milliseconds():
		return api.NewProblem(api.ProblemVersionConflict, "this vote may predate an admin's freeze of wallet %q or its business: ask the other admins, "+
			"then vote with the query %s=%d, or %s after that freeze", w.ID, api.FreezeCountParameter, count, api.MaxClockSkew)
	}
	return nil
}

// isDiscardedByFreeze reports whether a freeze has ended the withdrawal that request votes for. Votes that were signed before that
// freeze can still arrive, and could make a quorum.
func (l *Ledger) isDiscardedByFreeze(b *state.Business, request *logformat.Request) bool {
	return l.hasRule(rule.FrozenWithdrawalVotes) && slices.ContainsFunc(l.listEquivalentWithdrawals(request), func(equivalent *api.Withdrawal) bool {
		return l.getDiscardReason(b, record.NewWithdrawalChange(b.ID, request.Wallet, request.RequestID, equivalent).ID) == api.DiscardFreeze
	})
}

func checkWithdrawable(w *state.Wallet, withdrawal *api.Withdrawal) *api.Problem {
	usdc := w.Chain.GetUSDCAddress()
	switch payee, token := withdrawal.Payee, withdrawal.GetToken(); {
	// USDC must not be named by its token address: the withdrawal would then have no amount in dollars for the
	// operators' deny rules to compare.
	//guard:reject I1 TestInvalidWithdrawalsAreRejected
	case token == usdc:
		return api.NewProblem(api.ProblemInvalidRequest, "asset %s is USDC: expected %q", token, api.AssetUSDC)
	case payee == w.Address || payee == token || payee == usdc || payee.Bytes == [32]byte{}:
		return api.NewProblem(api.ProblemInvalidRequest, "payee %s is the wallet itself, a token or the zero address", payee)
	}
	return checkPayable(w, new(withdrawal.GetIntent()))
}

// resolveWithdrawal returns a resolvedRequest with the authorized withdrawal whose bytes request has, or else the
// answer. It changes no state.
func (l *Ledger) resolveWithdrawal(request *logformat.Request) (resolvedRequest, answer) {
	b, w, problem := l.store.AuthorizeWallet(request.Key, state.RoleAdmin, request.Business, request.Wallet, l.meta.Head.Time)
	if problem != nil {
		return resolvedRequest{}, answer{problem: problem}
	}
	s := resolvedRequest{business: b, wallet: w, requestKey: state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID)}
	if p := l.findPayment(b, w, s.requestKey); p != nil {
		if a := l.resolveAfterRecovery(p); a != (answer{}) {
			return s, a
		}
		if p.Record.Withdrawal != nil && p.Phase == record.PhaseApproved && p.IsUnanswered(request) {
			s.approved, s.withdrawal = p, p.Record.Withdrawal
			return s, answer{}
		}
		//guard:reject I3 TestWithdrawalIsSignedOnce TestWithdrawalAndPaymentShareRequestIDs
		if p.Record.Withdrawal == nil || !isLostWithdrawal(p) && !bytes.Equal(p.Transaction, request.Transaction) {
			mayTakeFreshBytes := p.Phase.IsReserved() && l.hasRule(rule.ReplaceableBytes)
			return s, answer{isPermanent: !mayTakeFreshBytes, problem: api.NewProblem(api.ProblemRequestIDConflict,
				"request ID %q has another transaction, and its status is %s", request.RequestID, p.Record.Status)}
		}
		return s, answer{payment: p}
	}
	if s.withdrawal, s.withdrawalDeadline = l.findGrantedWithdrawal(b, w, request.RequestID, l.getRequestTime(request)); s.withdrawal != nil {
		return s, answer{}
	}
	if problem := l.checkNoDataLoss(b, request.RequestID); problem != nil {
		return s, answer{problem: problem}
	}
	return s, answer{problem: api.NewProblem(api.ProblemForbidden,
		"withdrawal %q of wallet %q is not authorized: the admin quorum has not sent it, or a policy has changed or %s have passed since",
		request.RequestID, w.ID, api.WithdrawalLifetime)}
}

// evaluateWithdrawal is like evaluate, for the bytes of s.withdrawal.
func (l *Ledger) evaluateWithdrawal(s *resolvedRequest, request *logformat.Request, now int64) verdict {
	//guard:reject I5 TestInterruptedWithdrawalEndsWithItsAuthorization
	if s.approved != nil && !l.IsCurrent(s.approved) {
		return verdict{refusal: &policy.Refusal{Code: api.ReasonCanceled}}
	}
	return l.checkTransfer(s.makeCandidate(request), chain.NewWithdrawalTransfer(s.wallet.Address, s.withdrawal), l.getWithdrawalLimits(s.withdrawal, now))
}

// CheckWithdrawalTransaction tells an admin whether a logformat.SignWithdrawal with request's fields would be
// refused, and changes nothing. A withdrawal that is signing or final is not evaluated again: it keeps that verdict.
func (l *Ledger) CheckWithdrawalTransaction(request *logformat.Request, now int64) (*DryRun, error) {
	now = l.startRead(now)
	defer l.startCheck(&PreparedRequest{Request: request}, now)()
	s, a := l.resolveWithdrawal(request)
	if err := l.store.CheckRead(a.problem); err != nil {
		return nil, err
	}
	result := &DryRun{CheckResult: api.CheckResult{Allowed: true, PolicyVersion: state.GetPolicyVersion(s.business, s.wallet)}}
	if s.withdrawal != nil {
		result.Intent = new(s.withdrawal.GetIntent())
		if v := l.evaluateWithdrawal(&s, request, now); v.refusal != nil {
			transfer := chain.NewWithdrawalTransfer(s.wallet.Address, s.withdrawal)
			result.Allowed, result.Reason = false, v.refusal.Describe(s.wallet.Chain, request.Transaction, transfer)
		}
	} else if a.payment.Record.Refusal != nil {
		result.Allowed, result.Reason = false, a.payment.Describe().Reason
	}
	return result, l.store.Err
}

// applyWithdrawalTransaction executes a logformat.SignWithdrawal whose signature is valid.
func (l *Ledger) applyWithdrawalTransaction(request *logformat.Request) answer {
	s, a := l.resolveWithdrawal(request)
	if s.withdrawal == nil {
		return a
	}
	b, w, now := s.business, s.wallet, l.meta.Head.Time
	//guard:reject I1 TestRejectedWithdrawalTransactionNeverTakesEffect
	if problem := cmp.Or(l.explainEarlierRejection(request), l.checkNotAbandoned(w), l.checkQuotas(b, w, &verdict{}, now)); problem != nil {
		return answer{problem: problem}
	}
	if a := l.rejectReplaceableBytes(&s, request); a.problem != nil {
		return a
	}
	v, p := l.evaluateWithdrawal(&s, request, now), s.approved
	if p != nil {
		l.detachPayment(p)
		l.setRequest(p, request, nil)
	} else {
		l.store.Delete(l.store.CopyIndexKey(state.MakeWalletIndexKey(state.PrefixWithdrawalGrant, w.WalletKey, request.RequestID)))
		if p = l.newWithdrawalPayment(b, w, s.withdrawal, request); l.hasRule(rule.ReplaceableBytes) {
			p.ApprovalDeadline = s.withdrawalDeadline
		}
	}
	l.applyVerdict(p, request, &v)
	return answer{payment: p}
}

func (l *Ledger) newWithdrawalPayment(b *state.Business, w *state.Wallet, withdrawal *api.Withdrawal, request *logformat.Request) *Payment {
	p := &Payment{Business: b, Wallet: w, RequestKey: state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID), Record: record.Payment{
		Wallet: w.ID, RequestID: request.RequestID, Intent: withdrawal.GetIntent(), Withdrawal: withdrawal, Agent: request.Key, CreatedAt: l.meta.Head.Time,
	}}
	l.setRequest(p, request, nil)
	return p
}

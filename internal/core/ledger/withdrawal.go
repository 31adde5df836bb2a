package ledger

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A withdrawal has two steps, because a blockhash expires while admins decide. The quorum first authorizes
// the transfer, as an admin change. One admin then sends the bytes, which become the one payment of that
// request ID. journal/withdrawals.md has the design.

// A withdrawalGrant is an authorized withdrawal that has no payment yet. It ends at expiresAt, or as soon
// as either policy has another version, so a freeze or a change of admins cancels it.
type withdrawalGrant struct {
	withdrawal    *api.Withdrawal
	policyVersion api.PolicyVersion
	expiresAt     int64
}

func (g *withdrawalGrant) read(d *codec.Decoder) {
	*g = withdrawalGrant{policy.ReadWithdrawal(d), api.PolicyVersion{Business: d.ReadUvarint(), Wallet: d.ReadUvarint()}, int64(d.ReadUvarint())}
}

func newWithdrawalChange(businessID, walletID, requestID string, withdrawal *api.Withdrawal) *ChangeRecord {
	return newChangeRecord(api.ChangeWithdrawal, businessID, walletID, policy.AppendWithdrawal(codec.AppendBytes(nil, requestID), withdrawal))
}

func (l *Ledger) listEquivalentWithdrawals(request *logformat.Request) []*api.Withdrawal {
	if !l.hasRule(rule.EquivalentWithdrawals) {
		return []*api.Withdrawal{request.Withdrawal}
	}
	return policy.ListEquivalentWithdrawals(request.Withdrawal)
}

// selectChange returns the change that request votes for. A withdrawal joins an equivalent one that is pending.
func (l *Ledger) selectChange(b *business, request *logformat.Request) *ChangeRecord {
	if request.Kind == logformat.PutWithdrawal {
		for _, withdrawal := range l.listEquivalentWithdrawals(request) {
			if c := newWithdrawalChange(b.id, request.Wallet, request.RequestID, withdrawal); b.findProposal(c.ID, l.head.Time) >= 0 {
				return c
			}
		}
	}
	return newChange(request)
}

func (l *Ledger) getWithdrawalLimits(withdrawal *api.Withdrawal, now int64) chain.Limits {
	limits := policy.GetWithdrawalLimits(withdrawal, now)
	limits.AllowsUnexecutableSOL = !l.hasRule(rule.ExecutableSOLTransfers)
	return limits
}

func (l *Ledger) grantWithdrawal(b *business, w *wallet, change *api.Change) {
	//guard:reject I3 TestAuthorizationAloneEndsALostWithdrawal
	if l.mayHaveLostPayments(b) {
		l.failLostWithdrawal(b, w, change)
		return
	}
	data := codec.AppendUvarints(policy.AppendWithdrawal(nil, change.Withdrawal),
		b.policy.Version, w.policy.Version, uint64(l.head.Time+api.WithdrawalLifetime.Milliseconds()))
	l.set(l.copyIndexKey(makeWalletIndexKey(prefixWithdrawalGrant, w.walletKey, change.RequestID)), data)
}

// findGrantedWithdrawal returns the withdrawal that may be signed under request's ID, or nil.
func (l *Ledger) findGrantedWithdrawal(b *business, w *wallet, request *logformat.Request) *api.Withdrawal {
	var grant withdrawalGrant
	l.decode(l.copyIndexKey(makeWalletIndexKey(prefixWithdrawalGrant, w.walletKey, request.RequestID)), grant.read)
	//guard:reject I5 TestWithdrawalAuthorizationEnds
	if grant.policyVersion != getPolicyVersion(b, w) || l.getRequestTime(request) >= grant.expiresAt {
		return nil
	}
	return grant.withdrawal
}

func (l *Ledger) checkWithdrawal(request *logformat.Request) changeCheck {
	b, w, problem := l.authorizeWallet(request.Key, roleAdmin, request.Business, request.Wallet, l.head.Time)
	if problem == nil {
		problem = checkWithdrawable(w, request.Withdrawal)
	}
	if problem != nil {
		return changeCheck{problem: problem}
	}
	existing := l.findGrantedWithdrawal(b, w, request)
	p := l.findPayment(b, w, makeWalletIndexKey(prefixRequestID, w.walletKey, request.RequestID))
	if p != nil {
		existing = p.record.Withdrawal
	}
	isSame := existing != nil && slices.ContainsFunc(l.listEquivalentWithdrawals(request), func(equivalent *api.Withdrawal) bool {
		return bytes.Equal(policy.AppendWithdrawal(nil, existing), policy.AppendWithdrawal(nil, equivalent))
	})
	if !isSame && (p != nil || existing != nil) {
		return changeCheck{problem: api.NewProblem(api.ProblemRequestIDConflict,
			"request ID %q belongs to a payment or to another withdrawal of wallet %q", request.RequestID, w.id)}
	}
	return changeCheck{business: b, isInEffect: isSame}
}

func checkWithdrawable(w *wallet, withdrawal *api.Withdrawal) *api.Problem {
	usdc := w.chain.GetUSDCAddress()
	switch payee, token := withdrawal.Payee, withdrawal.GetToken(); {
	// USDC must not be named by its token address: the withdrawal would then have no amount in dollars for the
	// operators' deny rules to compare.
	//guard:reject I1 TestInvalidWithdrawalsAreRejected
	case token == usdc:
		return api.NewProblem(api.ProblemInvalidRequest, "asset %s is USDC: expected %q", token, api.AssetUSDC)
	case payee == w.address || payee == token || payee == usdc || payee.Bytes == [32]byte{}:
		return api.NewProblem(api.ProblemInvalidRequest, "payee %s is the wallet itself, a token or the zero address", payee)
	}
	return checkPayable(w, new(withdrawal.GetIntent()))
}

// resolveWithdrawal returns the authorized withdrawal whose bytes request has, or else the answer. It
// changes no state.
func (l *Ledger) resolveWithdrawal(request *logformat.Request) (resolvedRequest, *api.Withdrawal, answer) {
	b, w, problem := l.authorizeWallet(request.Key, roleAdmin, request.Business, request.Wallet, l.head.Time)
	if problem != nil {
		return resolvedRequest{}, nil, answer{problem: problem}
	}
	s := resolvedRequest{business: b, wallet: w, requestKey: makeWalletIndexKey(prefixRequestID, w.walletKey, request.RequestID)}
	if p := l.findPayment(b, w, s.requestKey); p != nil {
		//guard:reject I3 TestWithdrawalIsSignedOnce TestWithdrawalAndPaymentShareRequestIDs
		if p.record.Withdrawal == nil || !p.isLostWithdrawal() && !bytes.Equal(p.transaction, request.Transaction) {
			return s, nil, answer{isPermanent: true, problem: api.NewProblem(api.ProblemRequestIDConflict,
				"request ID %q has another transaction, and its status is %s", request.RequestID, p.record.Status)}
		}
		return s, nil, answer{payment: p}
	}
	if withdrawal := l.findGrantedWithdrawal(b, w, request); withdrawal != nil {
		return s, withdrawal, answer{}
	}
	return s, nil, answer{problem: api.NewProblem(api.ProblemForbidden,
		"withdrawal %q of wallet %q is not authorized: the admin quorum has not sent it, or a policy has changed or %s have passed since",
		request.RequestID, w.id, api.WithdrawalLifetime)}
}

// CheckWithdrawalTransaction tells an admin whether a logformat.SignWithdrawal with request's fields would be
// refused, and changes nothing. A withdrawal that has a payment is not evaluated again: it keeps that verdict.
func (l *Ledger) CheckWithdrawalTransaction(request *logformat.Request, now int64) (*api.CheckResult, error) {
	now = l.startRead(now)
	defer l.useClusterTime(now)()
	s, withdrawal, a := l.resolveWithdrawal(request)
	if err := l.checkRead(a.problem); err != nil {
		return nil, err
	}
	result := &api.CheckResult{Allowed: true, PolicyVersion: getPolicyVersion(s.business, s.wallet)}
	if withdrawal != nil {
		transfer := chain.NewWithdrawalTransfer(s.wallet.address, withdrawal)
		if v := l.checkTransfer(s.makeCandidate(request), transfer, l.getWithdrawalLimits(withdrawal, now)); v.refusal != nil {
			result.Allowed, result.Reason = false, v.refusal.Describe(s.wallet.chain, request.Transaction, transfer)
		}
	} else if a.payment.record.Refusal != nil {
		result.Allowed, result.Reason = false, a.payment.Describe().Reason
	}
	return result, l.err
}

// applyWithdrawalTransaction executes a logformat.SignWithdrawal whose signature is valid.
func (l *Ledger) applyWithdrawalTransaction(request *logformat.Request) answer {
	s, withdrawal, a := l.resolveWithdrawal(request)
	if withdrawal == nil {
		return a
	}
	b, w, now := s.business, s.wallet, l.head.Time
	//guard:reject I1 TestRejectedWithdrawalTransactionNeverTakesEffect
	if problem := cmp.Or(l.checkNotRejected(request), l.checkQuotas(b, w, &verdict{}, now)); problem != nil {
		return answer{problem: problem}
	}
	l.delete(l.copyIndexKey(makeWalletIndexKey(prefixWithdrawalGrant, w.walletKey, request.RequestID)))
	v := l.checkTransfer(s.makeCandidate(request), chain.NewWithdrawalTransfer(w.address, withdrawal), l.getWithdrawalLimits(withdrawal, now))
	p := l.newWithdrawalPayment(b, w, withdrawal, request)
	l.applyVerdict(p, request, &v)
	return answer{payment: p}
}

func (l *Ledger) newWithdrawalPayment(b *business, w *wallet, withdrawal *api.Withdrawal, request *logformat.Request) *Payment {
	p := &Payment{business: b, wallet: w, requestKey: makeWalletIndexKey(prefixRequestID, w.walletKey, request.RequestID), record: PaymentRecord{
		Wallet: w.id, RequestID: request.RequestID, Intent: withdrawal.GetIntent(), Withdrawal: withdrawal, Agent: request.Key, CreatedAt: l.head.Time,
	}}
	l.setRequest(p, request, nil)
	return p
}

// usesBudget reports whether the payment counts against the caps, which bound only what agents spend.
func (r *PaymentRecord) usesBudget() bool { return r.Withdrawal == nil }

package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// The reads below check the caller's role, and answer as of the head. now is the cluster's Unix time
// in milliseconds, which may be ahead of log time in an idle shard. An error is an *api.Problem
// unless the disk failed. A result is immutable and may be used on any goroutine.

// startRead returns the time as of which a read answers.
func (l *Ledger) startRead(now int64) int64 {
	l.TrimCaches()
	return max(now, l.head.Time)
}

// checkRead returns the error of a read. A disk error wins, because it makes objects look missing.
func (s *store) checkRead(problem *api.Problem) error {
	if s.err != nil || problem == nil {
		return s.err
	}
	return problem
}

// GetBusiness returns a business's policy to its admins.
func (l *Ledger) GetBusiness(caller api.Key, businessID string, now int64) (*api.BusinessPolicy, error) {
	l.startRead(now)
	b, problem := l.authorizeBusiness(caller, roleAdmin, businessID)
	if err := l.checkRead(problem); err != nil {
		return nil, err
	}
	return b.policy.BusinessPolicy, nil
}

// GetBusinessBudget returns the use of a business's daily cap to its admins.
func (l *Ledger) GetBusinessBudget(caller api.Key, businessID string, now int64) (*api.Budget, error) {
	now = l.startRead(now)
	b, problem := l.authorizeBusiness(caller, roleAdmin, businessID)
	if err := l.checkRead(problem); err != nil {
		return nil, err
	}
	return &api.Budget{
		Day: policy.FormatDay(now), DailyCap: b.policy.DailyCap, Signed: b.signed.Get(now), Reserved: b.reserved, IsBusinessFrozen: b.policy.Frozen,
	}, nil
}

// GetWallet returns a wallet to its agents and the admins.
func (l *Ledger) GetWallet(caller api.Key, businessID, walletID string, now int64) (*api.Wallet, error) {
	now = l.startRead(now)
	b, w, problem := l.authorizeWallet(caller, roleAdmin|roleAgent, businessID, walletID, now)
	if problem == nil && !w.isReady() {
		problem = newWalletUnavailable(w)
	}
	if err := l.checkRead(problem); err != nil {
		return nil, err
	}
	description := l.describeWallet(b, w, now)
	return &description, l.err
}

// GetPayment returns a payment, as the log records it, to its wallet's agents, the approvers and the admins.
func (l *Ledger) GetPayment(caller api.Key, businessID, walletID, requestID string, now int64) (*api.Payment, error) {
	outcome, err := l.GetPaymentOutcome(caller, businessID, walletID, requestID, now)
	return outcome.Payment, err
}

// GetPaymentOutcome is GetPayment with the verifier of the payment's signature.
func (l *Ledger) GetPaymentOutcome(caller api.Key, businessID, walletID, requestID string, now int64) (Outcome, error) {
	p, problem := l.authorizePayment(caller, roleAdmin|roleApprover|roleAgent, businessID, walletID, requestID, l.startRead(now))
	if err := l.checkRead(problem); err != nil {
		return Outcome{}, err
	}
	return p.describeOutcome(), nil
}

// CheckPayment tells a wallet's agents and the admins what a new payment would get, and reserves
// nothing. If request has no transaction, the rules about its bytes are skipped.
func (l *Ledger) CheckPayment(
	caller api.Key, businessID, walletID string, request api.PaymentRequest, now int64,
) (*api.CheckResult, error) {
	now = l.startRead(now)
	b, w, problem := l.authorizeWallet(caller, roleAdmin|roleAgent, businessID, walletID, now)
	if problem == nil {
		problem = checkPayable(w, &request.Intent)
	}
	if err := l.checkRead(problem); err != nil {
		return nil, err
	}
	v := l.evaluate(candidate{
		business: b, wallet: w, intent: &request.Intent,
		transaction: request.Transaction, skipsTransaction: request.Transaction == nil,
	}, now)
	result := &api.CheckResult{Allowed: v.refusal == nil, ApprovalsRequired: v.approvalsRequired, PolicyVersion: getPolicyVersion(b, w)}
	if v.refusal != nil {
		result.Reason = v.refusal.Describe(w.chain, request.Transaction, w.makeTransfer(&request.Intent))
	}
	return result, l.err
}

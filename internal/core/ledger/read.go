package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/query"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// The reads below check the caller's role, and answer as of the head. now is the cluster's Unix time
// in milliseconds, which may be ahead of log time in an idle shard. An error is an *api.Problem
// or a disk.PendingRead, unless the disk failed. A result is immutable and may be used on any goroutine.

// startRead returns the time as of which a read answers.
func (l *Ledger) startRead(now int64) int64 {
	l.TrimCaches()
	return max(now, l.meta.Head.Time)
}

// GetBusiness returns a business's policy to its admins and readers.
func (l *Ledger) GetBusiness(caller api.Key, businessID string, now int64) (*api.BusinessPolicy, error) {
	l.startRead(now)
	b, problem := l.store.AuthorizeBusiness(caller, state.FullReadRoles, businessID)
	if err := l.store.CheckRead(problem); err != nil {
		return nil, err
	}
	description := l.store.DescribeBusinessPolicy(b)
	return description, l.store.Err
}

// GetBusinessBudget returns the use of the caps of a business and of its groups to its admins and readers.
func (l *Ledger) GetBusinessBudget(caller api.Key, businessID string, now int64) (*api.Budget, error) {
	now = l.startRead(now)
	b, problem := l.store.AuthorizeBusiness(caller, state.FullReadRoles, businessID)
	if err := l.store.CheckRead(problem); err != nil {
		return nil, err
	}
	budget := l.store.DescribeBusinessBudget(b, now)
	if budget.WalletEditCount = b.Fields.GetUint(record.TagWalletEditCount); l.awaitsReconciliation(b) {
		budget.Unreconciled, budget.UnreconciledHash = new(api.Amount(b.Fields.GetUint(record.TagDoubtfulAmount))), getUnreconciledHash(b)
	}
	return budget, l.store.Err
}

// GetWallet returns a wallet to its agents and the admins.
func (l *Ledger) GetWallet(caller api.Key, businessID, walletID string, now int64) (*api.Wallet, error) {
	now = l.startRead(now)
	b, w, problem := l.store.AuthorizeWallet(caller, state.FullReadRoles|state.RoleAgent, businessID, walletID, now)
	if problem == nil && !w.IsReady() {
		problem = newWalletUnavailable(w)
	}
	if err := l.store.CheckRead(problem); err != nil {
		return nil, err
	}
	description := l.store.DescribeWalletTo(caller, b, w, now)
	return &description, l.store.Err
}

// GetPayment returns a payment, as the log records it, to its wallet's agents, the approvers and the admins.
func (l *Ledger) GetPayment(caller api.Key, businessID, walletID, requestID string, now int64) (*api.Payment, error) {
	outcome, err := l.GetPaymentOutcome(caller, businessID, walletID, requestID, now)
	return outcome.Payment, err
}

// GetPaymentOutcome is GetPayment with the verifier of the payment's signature.
func (l *Ledger) GetPaymentOutcome(caller api.Key, businessID, walletID, requestID string, now int64) (Outcome, error) {
	defer l.store.ClearPendingRead()
	p, problem := l.authorizePayment(caller, state.FullReadRoles|state.RoleApprover|state.RoleAgent, businessID, walletID, requestID, l.startRead(now))
	if err := l.store.CheckRead(problem); err != nil {
		return Outcome{}, err
	}
	return l.describeOutcome(p), nil
}

// NewPaymentRead is NewDiskRead for GetPreparedPayment. r.Request needs only its Key and its IDs.
func (l *Ledger) NewPaymentRead(r *PreparedRequest) func() {
	preparer, request := l.preparer, r.Request
	if r.preparer != nil || l.HasVerdictInMemory(&peerproto.VerdictKey{Business: request.Business, Wallet: request.Wallet, RequestID: request.RequestID}) {
		return nil
	}
	return func() { preparer.preparePaymentRead(r) }
}

func (p *Preparer) preparePaymentRead(r *PreparedRequest) {
	p.PrepareRequests(r)
	p.loadFinalRecords(r)
}

// GetPreparedPayment is GetPaymentOutcome without the reads that r holds.
func (l *Ledger) GetPreparedPayment(r *PreparedRequest, now int64) (Outcome, error) {
	defer l.startCheck(r, 0)()
	return l.GetPaymentOutcome(r.Request.Key, r.Request.Business, r.Request.Wallet, r.Request.RequestID, now)
}

// DryRun is the policy's verdict on a payment, before the operators' deny rules.
type DryRun struct {
	api.CheckResult
	// Intent is what those rules would be applied to. It is nil if the payment is past that step.
	Intent *api.Intent
}

// CheckPayment tells a wallet's agents and the admins what a new payment would get, and reserves
// nothing. If request has no transaction, the rules about its bytes are skipped.
func (l *Ledger) CheckPayment(
	caller api.Key, businessID, walletID string, request api.PaymentRequest, now int64,
) (*DryRun, error) {
	defer l.store.ClearPendingRead()
	now = l.startRead(now)
	b, w, problem := l.store.AuthorizeWallet(caller, state.FullReadRoles|state.RoleAgent, businessID, walletID, now)
	if problem == nil {
		problem = cmp.Or(checkPayable(w, &request.Intent), l.checkRestrictionsConfirmed(), l.checkNotAbandoned(w))
	}
	if err := l.store.CheckRead(problem); err != nil {
		return nil, err
	}
	v := l.evaluate(candidate{
		business: b, wallet: w, intent: &request.Intent, payeeWallet: request.PayeeWallet, agent: caller,
		transaction: request.Transaction, skipsTransaction: request.Transaction == nil,
	}, now)
	result := api.CheckResult{Allowed: v.refusal == nil, ApprovalsRequired: v.approvalsRequired, PolicyVersion: state.GetPolicyVersion(b, w)}
	if v.refusal != nil {
		result.Reason = v.refusal.Describe(w.Chain, request.Transaction, w.MakeTransfer(&request.Intent))
	}
	return &DryRun{result, &request.Intent}, l.store.Err
}

// GetAuditHead returns the head of a business's history, or the zero value if the business does not
// exist. It checks no role.
func (l *Ledger) GetAuditHead(businessID string) api.AuditHead {
	if b := l.store.LoadBusiness(businessID); b != nil {
		return b.GetAuditHead()
	}
	return api.AuditHead{}
}

// CheckAnyRole returns the error that every list gives a caller without a role in the business, or in
// the wallet if walletID is set. Anyone can make a key, so it must precede OpenLister, which is costly.
// An empty businessID stands for the list of businesses.
func (l *Ledger) CheckAnyRole(caller api.Key, businessID, walletID string, now int64) error {
	if businessID == "" {
		return l.store.CheckRead(l.store.AuthorizePlatform(caller))
	}
	_, _, problem := l.store.Authorize(caller, state.FullReadRoles|state.RoleApprover|state.RoleAgent, businessID, walletID, l.startRead(now))
	return l.store.CheckRead(problem)
}

// OpenLister flushes, and returns a Lister of the state at the head. The caller must close it.
func (l *Ledger) OpenLister(caller api.Key, businessID string, now int64) (*query.Lister, error) {
	if err := l.Flush(); err != nil {
		return nil, err
	}
	return query.NewLister(l.state.NewSnapshot(), l.store.Environment, l.meta, caller, businessID, now), nil
}

func newWalletUnavailable(w *state.Wallet) *api.Problem {
	return api.NewProblem(api.ProblemUnavailable, "the key of wallet %q is still being generated", w.ID)
}

func (l *Ledger) authorizePayment(
	caller api.Key, allowed state.RoleSet, businessID, walletID, requestID string, now int64,
) (*Payment, *api.Problem) {
	b, w, problem := l.store.AuthorizeWallet(caller, allowed, businessID, walletID, now)
	if problem != nil {
		return nil, problem
	}
	p := l.findPayment(b, w, state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, requestID))
	//guard:reject I1 TestLimitedAgentSeesOnlyItsOwnPayments only=IsHiddenFrom
	if p == nil || p.Record.RequestID != requestID || l.store.IsHiddenFrom(p, caller, allowed) {
		return nil, api.NewProblem(api.ProblemNotFound, "wallet %q has no payment with request ID %q", walletID, requestID)
	}
	return p, nil
}

package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A Query is a quick read that another goroutine asks of a Ledger's. Each calls the method that its comment names, and
// has that method's result.
type Query interface {
	execute(l *Ledger, now int64) (any, error)
}

// Execute runs query. now is the cluster's Unix time in milliseconds.
func (l *Ledger) Execute(query Query, now int64) (any, error) { return query.execute(l, now) }

// Target names a caller and what it reads. Wallet may be empty.
type Target struct {
	Caller           api.Key
	Business, Wallet string
}

type (
	// BusinessQuery is GetBusiness.
	BusinessQuery Target
	// BudgetQuery is GetBusinessBudget.
	BudgetQuery Target
	// WalletQuery is GetWallet.
	WalletQuery Target
	// DirectoryQuery is GetDirectory.
	DirectoryQuery Target
	// SuspensionQuery is GetSuspension.
	SuspensionQuery Target
	// RoleQuery is CheckAnyRole.
	RoleQuery Target
	// FullReadQuery has only the error of GetBusiness.
	FullReadQuery Target
	// ListerQuery is OpenLister after CheckAnyRole.
	ListerQuery Target
	// ChangeSenderQuery has the string that names whose share of a node's resources Caller's changes use. It is empty unless
	// CheckChangeSender succeeds.
	ChangeSenderQuery Target
	// PasskeyQuery is FindPasskey.
	PasskeyQuery struct {
		Business     string
		CredentialID []byte
	}
	// DryRunQuery is CheckPayment.
	DryRunQuery struct {
		Target
		Request api.PaymentRequest
	}
	// WithdrawalQuery is CheckWithdrawalTransaction.
	WithdrawalQuery struct{ Request *logformat.Request }
	// ExecutionQuery is HasExecuted.
	ExecutionQuery struct{ Request *logformat.Request }
	// PaymentQuery is GetPreparedPayment, unless its result is a DiskRead.
	PaymentQuery struct{ Request *PreparedRequest }
	// A DiskRead runs on the caller's goroutine, which then repeats its query.
	DiskRead func()
	// EndangeredWalletsQuery is AddEndangeredWallets.
	EndangeredWalletsQuery struct {
		Found      *api.EndangeredWallets
		Continuing cluster.OperatorSet
		After      logformat.KeyBatchID
	}
	// ChangeCostQuery has a ChangeCost of at most MaxCost.
	ChangeCostQuery struct {
		Change  *logformat.Request
		MaxCost int
	}
	// ChangeCost describes an admin change before its precheck.
	ChangeCost struct {
		// IsAllowed says that the sender is an admin of the business.
		IsAllowed bool
		// Cost has the unit of EstimateRotationCost. It is zero if the size of the body accounts for the work.
		Cost int
	}
)

func (q BusinessQuery) execute(l *Ledger, now int64) (any, error) {
	return l.GetBusiness(q.Caller, q.Business, now)
}

func (q BudgetQuery) execute(l *Ledger, now int64) (any, error) {
	return l.GetBusinessBudget(q.Caller, q.Business, now)
}

func (q WalletQuery) execute(l *Ledger, now int64) (any, error) {
	return l.GetWallet(q.Caller, q.Business, q.Wallet, now)
}

func (q DirectoryQuery) execute(l *Ledger, now int64) (any, error) {
	return l.GetDirectory(q.Caller, q.Business, now)
}

func (q SuspensionQuery) execute(l *Ledger, now int64) (any, error) {
	return l.GetSuspension(q.Caller, q.Business, now)
}

func (q RoleQuery) execute(l *Ledger, now int64) (any, error) { //nolint:unparam // Query fixes the results.
	return nil, l.CheckAnyRole(q.Caller, q.Business, q.Wallet, now)
}

func (q FullReadQuery) execute(l *Ledger, now int64) (any, error) { //nolint:unparam // Query fixes the results.
	_, err := l.GetBusiness(q.Caller, q.Business, now)
	return nil, err
}

func (q ListerQuery) execute(l *Ledger, now int64) (any, error) {
	if _, err := RoleQuery(q).execute(l, now); err != nil {
		return nil, err
	}
	return l.OpenLister(q.Caller, q.Business, now)
}

func (q ChangeSenderQuery) execute(l *Ledger, _ int64) (any, error) { //nolint:unparam // Query fixes the results.
	switch isSender := l.CheckChangeSender(q.Caller, q.Business) == nil; {
	case !isSender:
		return "", nil
	case l.store.LoadBusiness(q.Business).HasRole(q.Caller, state.RoleAdmin):
		return q.Business, nil
	}
	return "/" + q.Caller.String(), nil // No business ID has a slash.
}

func (q PasskeyQuery) execute(l *Ledger, now int64) (any, error) {
	return l.FindPasskey(q.Business, q.CredentialID, now)
}

func (q DryRunQuery) execute(l *Ledger, now int64) (any, error) {
	return l.CheckPayment(q.Caller, q.Business, q.Wallet, q.Request, now)
}

func (q WithdrawalQuery) execute(l *Ledger, now int64) (any, error) {
	return l.CheckWithdrawalTransaction(q.Request, now)
}

func (q ExecutionQuery) execute(l *Ledger, _ int64) (any, error) { return l.HasExecuted(q.Request) }

func (q PaymentQuery) execute(l *Ledger, now int64) (any, error) {
	if read := l.NewPaymentRead(q.Request); read != nil {
		return DiskRead(read), nil
	}
	return l.GetPreparedPayment(q.Request, now)
}

func (q EndangeredWalletsQuery) execute(l *Ledger, _ int64) (any, error) {
	return l.AddEndangeredWallets(q.Found, q.Continuing, q.After)
}

func (q ChangeCostQuery) execute(l *Ledger, _ int64) (any, error) { //nolint:unparam // Query fixes the results.
	const bodyBytesPerCostUnit = 2 << 10
	change, cost := q.Change, l.EstimateVoteCost(q.Change)
	if change.Rotation != nil {
		cost += l.EstimateRotationCost(change.Key, change.Business, change.Rotation.Wallets, q.MaxCost)
	} else if change.Batch != nil {
		cost += l.EstimateRotationCost(change.Key, change.Business, change.Batch.ListWallets(), q.MaxCost)
	} else if change.Reconciliation != nil {
		cost += len(change.Reconciliation.Payments)
	} else if cost > 0 {
		cost += len(change.GetSignedCall().Body) / bodyBytesPerCostUnit
	}
	return ChangeCost{l.store.LoadBusiness(change.Business).HasRole(change.Key, state.RoleAdmin), min(cost, q.MaxCost)}, nil
}

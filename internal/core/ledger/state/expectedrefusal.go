package state

import (
	"cmp"
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// PredictRefusal returns why the current policies would refuse an awaiting payment, or nil. It leaves out the caps,
// whose verdict depends on the time of the signing.
func (s *Store) PredictRefusal(r *record.Payment, b *Business, w *Wallet) *api.Reason {
	refusal := cmp.Or(
		policy.CheckFrozen(b.Policy, w.Policy), s.CheckRestrictions(b, w, &r.Intent, chain.Account{}), s.CheckPayee(b, w, r.Intent.Payee, r.GetPayeeWallet()),
		policy.CheckPaymentLimit(w.Policy, r.Intent.Amount))
	if limits := w.Policy.UnlistedPayees; refusal == nil && r.GetPayeeWallet() == "" && w.Policy.IsUnlisted(b.Policy, r.Intent.Payee) && limits.RequiredApprovals == 0 {
		refusal = policy.CheckUnlistedLimits(limits, r.Intent.Amount, math.MaxUint64)
	}
	if refusal == nil || r.Withdrawal != nil {
		return nil
	}
	return refusal.Describe(w.Chain, nil, w.MakeTransfer(&r.Intent))
}

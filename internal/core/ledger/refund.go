package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// refundCharge removes refund, a part of charge, from the totals that still have it. w is nil if charge.IsBusinessOnly.
func (l *Ledger) refundCharge(b *state.Business, w *state.Wallet, charge *record.Charge, refund record.Cost) {
	amount := api.Amount(refund.Amount)
	if charge.IsBusinessOnly {
		l.refundCounters(b, charge, amount, 0)
		return
	}
	fee := convertFeeRefund(charge, refund, w.ChainID)
	l.refundCounters(b, charge, amount, charge.Scope.SelectFee(policy.ScopeSharedFees, fee))
	l.refundWalletTotals(w, charge, refund)
	l.refundScopedCaps(w, charge, amount, fee)
	l.markWalletDirty(w)
}

// convertFeeRefund returns the difference that refund makes to the converted fee of charge, which is rounded up.
func convertFeeRefund(charge *record.Charge, refund record.Cost, chainID api.Chain) api.Amount {
	return policy.ConvertFee(charge.Fee, chainID) - policy.ConvertFee(charge.Fee-refund.Fee, chainID)
}

// refundWalletTotals is the part of refundCharge that no scope selects. The caller marks w as dirty.
func (l *Ledger) refundWalletTotals(w *state.Wallet, charge *record.Charge, refund record.Cost) {
	amount := api.Amount(refund.Amount)
	if charge.HasPayeeTotal {
		total, key := l.store.LoadPayeeTotal(w, charge.Payee)
		total.Refund(amount, charge.Time)
		l.store.SetShared(key[:], total.Append(nil))
	}
	w.Spending.Refund(&api.Intent{Payee: charge.Payee, Amount: amount}, charge.Time, charge.HasPayeeTotal)
	w.Fees.Refund(refund.Fee, charge.Time)
}

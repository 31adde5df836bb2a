package ledger

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.SharedCaps: the policy.Counters of a business and its groups. journal/shared-caps.md has the design.

// loadAmountCounters returns the counters whose caps bound a payment's amount. An internal transfer has none.
func (l *Ledger) loadAmountCounters(b *state.Business, group, payeeWallet string) policy.Counters {
	//guard:reject I4 TestInternalTransferCountsOnlyForItsWallet
	if payeeWallet != "" {
		return policy.Counters{}
	}
	return l.store.LoadCounters(b, group)
}

// chargeCounters charges b and group, which may be empty. fee is that of policy.Counter.
func (l *Ledger) chargeCounters(b *state.Business, group string, amount, fee api.Amount) {
	l.store.EditCounters(b, group).Charge(amount, fee, l.meta.Head.Time)
	if l.markBusinessDirty(b); !l.hasRule(rule.SharedCaps) {
		b.Signed.EarlierDays, b.Fees.EarlierDays = 0, 0
	}
}

// refundCounters removes amount and fee, which are a part of charge.
func (l *Ledger) refundCounters(b *state.Business, charge *record.Charge, amount, fee api.Amount) {
	if l.markBusinessDirty(b); charge.IsInternal {
		//guard:effect I4 TestRefundOfAnInternalTransferLeavesTheSharedTotals
		amount = 0
	}
	// deriveMonthTotals has found only the amounts of wallets.
	if uint64(charge.Time) <= l.meta.Fields.GetUint(record.TagMonthCountStart) {
		b.Fees.Day.Refund(fee, charge.Time)
		if fee = 0; charge.IsBusinessOnly {
			b.Signed.Day.Refund(amount, charge.Time)
			return
		}
	}
	l.store.EditCounters(b, charge.Group).Refund(amount, fee, charge.Time)
}

// deriveMonthTotals runs at the switch to rule.SharedCaps. It gives each business the earlier days of its wallets' months.
func (l *Ledger) deriveMonthTotals() {
	if l.meta.BusinessCount == 0 {
		return
	}
	l.meta.Fields = l.meta.Fields.WithUint(record.TagMonthCountStart, uint64(l.meta.Head.Time))
	unflushed := make(map[uint32]map[string]*state.Wallet)
	for _, w := range l.dirtyWallets {
		if unflushed[w.BusinessNumber] == nil {
			unflushed[w.BusinessNumber] = make(map[string]*state.Wallet)
		}
		unflushed[w.BusinessNumber][w.ID] = w
	}
	for number := range l.meta.BusinessCount {
		b := l.store.LoadBusinessByNumber(number + 1)
		if b == nil || !policy.IsSameMonth(b.Signed.Day.GetStart(), l.meta.Head.Time) {
			continue
		}
		addWallet := func(w *state.Wallet) {
			b.Signed.EarlierDays = w.Spending.SumEarlierDays(b.Signed.EarlierDays, b.Signed.Day.GetStart())
		}
		l.store.ScanWalletCounters(b.Number, func(w *state.Wallet) {
			//guard:require I4 TestMonthlyCapCountsPaymentsFromBeforeTheUpgrade
			if unflushed[b.Number][w.ID] == nil {
				addWallet(w)
			}
		})
		for _, w := range unflushed[b.Number] {
			//guard:effect I4 TestMonthlyCapCountsPaymentsFromBeforeTheUpgrade
			addWallet(w)
		}
		l.markBusinessDirty(b)
	}
}

// countGroupMember adds delta to the number of wallets in group, which may be empty.
func (l *Ledger) countGroupMember(b *state.Business, group string, delta int) {
	if group != "" {
		l.store.EditGroup(b, group).WalletCount += uint64(delta)
		l.markBusinessDirty(b)
	}
}

// checkGroupsKept returns a problem if next lacks a group that a wallet's policy names.
func (l *Ledger) checkGroupsKept(b *state.Business, next *api.BusinessPolicy) *api.Problem {
	for _, name := range slices.Sorted(maps.Keys(b.Policy.Groups)) {
		if _, isKept := next.Groups[name]; isKept {
			continue
		}
		//guard:reject I4 TestGroupMustExistWhileAWalletNamesIt
		if count := l.store.LoadGroup(b, name).WalletCount; count > 0 {
			return api.NewProblem(api.ProblemInvalidRequest, "groups lacks %q, which %d wallets use; remove its caps, or edit those wallets first", name, count)
		}
	}
	return nil
}

// namesSharedCaps reports whether request has a key that rule.SharedCaps adds to a policy.
func namesSharedCaps(request *logformat.Request) bool {
	if request.BusinessPolicy != nil {
		return request.HasBodyKey("monthly_cap") || request.HasBodyKey("groups")
	}
	return hasWalletPolicy(request, func(document *api.WalletPolicy) bool { return document.Group != "" })
}

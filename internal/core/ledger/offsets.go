package ledger

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file has rule.Offsets. The admins state what each request ID adds to which counter, and a list replaces those offsets.
// Package reconcile computes them. journal/reconciliation-offsets.md has the design.

// maxOffsetsPerRequest bounds the sum of a request ID's stored and listed offsets.
const maxOffsetsPerRequest = 1024

// The values of record.TagOffsetState.
const (
	offsetsNone = iota
	offsetsCurrent
	// offsetsOutdated says that a later edit may have changed the counters of the offsets.
	offsetsOutdated
)

// usesOffsets reports whether request has a key that rule.Offsets adds.
func usesOffsets(request *logformat.Request) bool {
	list := request.Reconciliation
	return list != nil && (list.UnreconciledHash != nil || request.HasBodyKey("wallet_edit_count") ||
		slices.ContainsFunc(list.Payments, func(line api.LostPayment) bool { return line.UsesOffsets() }))
}

// checkOffsets takes a list whose wallets have been checked.
func (l *Ledger) checkOffsets(b *state.Business, list *api.Reconciliation) *api.Problem {
	const advice = "upgrade the client, or use `cuvane business reconcile`"
	if list.CountsOnlyListed {
		return api.NewProblem(api.ProblemInvalidRequest, "count_only_listed is true, but only offsets count: %s", advice)
	}
	//guard:reject I4 TestEditAfterAListNeedsAnotherList
	if expected := b.Fields.GetUint(record.TagWalletEditCount); list.WalletEditCount != expected {
		return api.NewProblem(api.ProblemVersionConflict, "wallet_edit_count is %d: expected %d, so compute the offsets again, as `cuvane business reconcile` does", list.WalletEditCount, expected)
	}
	offsetCounts := make(map[state.IndexKey]int)
	for i, line := range list.Payments {
		stored, key := l.store.LoadListedRequest(state.WalletKey{BusinessNumber: b.Number, ID: line.Wallet}, line.RequestID)
		switch offsetCounts[key] += len(line.Offsets); {
		//guard:reject I4 TestListWithoutOffsetsIsRejected
		case line.Offsets == nil:
			return api.NewProblem(api.ProblemInvalidRequest, "payments[%d]: request ID %q lacks offsets, so it would count against no cap: %s", i, line.RequestID, advice)
		//guard:reject I7 TestRequestIDHasABoundedNumberOfOffsets
		case offsetCounts[key]+len(stored.Offsets) > maxOffsetsPerRequest:
			return api.NewProblem(api.ProblemInvalidRequest, "payments[%d]: request ID %q has over %d offsets, with its earlier ones", i, line.RequestID, maxOffsetsPerRequest)
		}
	}
	//guard:reject I4 TestLastPartMustNameTheUnreconciledPayments
	if expected := getUnreconciledHash(b); !list.HasMore && *cmp.Or(list.UnreconciledHash, new(api.Hash)) != expected {
		return api.NewProblem(api.ProblemInvalidRequest, "unreconciled_hash is not %s, so the list may omit payments that were open or reported at the recovery: %s", expected, advice)
	}
	return nil
}

// replaceListedOffsets follows the consumption of the request IDs of lines.
func (l *Ledger) replaceListedOffsets(b *state.Business, lines []api.LostPayment) {
	for group := range api.GroupByRequest(lines) {
		l.replaceOffsets(l.loadLostRequest(b, group[0].Wallet, group[0].RequestID, group[0].Payee, group[0].Agent), group)
	}
	if len(lines) > 0 && b.Fields.GetUint(record.TagOffsetState) == offsetsNone {
		l.setBusinessField(b, record.TagOffsetState, offsetsCurrent)
	}
}

// replaceOffsets makes each counter have the sum of the offsets of lines for r. An increase counts from now on, and ignores all
// limits: the other log may have signed at any time before the recovery, and under any policy.
func (l *Ledger) replaceOffsets(r *lostRequest, lines []api.LostPayment) {
	stored, key := l.store.LoadListedRequest(state.WalletKey{BusinessNumber: r.business.Number, ID: r.walletID}, r.requestID)
	stored.Offsets, stored.TransactionIDs = append(stored.Offsets, l.convertSealToOffsets(r, lines)...), nil
	hasSealOffsets := slices.ContainsFunc(stored.Offsets, func(offset record.Offset) bool { return offset.IsSealed })
	var counters []record.Counter
	missing := make(map[record.Counter]record.Cost)
	for _, line := range lines {
		isOwn := r.isOwnTransaction(line.TransactionID)
		if len(line.TransactionID) > 0 && !isOwn {
			stored.TransactionIDs = appendWithinLimit(stored.TransactionIDs, line.TransactionID)
		}
		//guard:reject I4 TestListedTransactionOfThisLogCountsOnce
		if !hasSealOffsets && (isOwn || l.hasOwnBytes(r.payment, &line)) { // The totals have its seal.
			continue
		}
		for _, offset := range line.Offsets {
			counter := record.NewCounter(&line, &offset)
			counters, missing[counter] = append(counters, counter), missing[counter].Add(record.GetOffsetCost(&offset))
		}
	}
	// A decrease takes from the oldest offsets, so it frees no budget of a period that another line may belong to.
	for _, isSealed := range [...]bool{true, false} {
		for i := range slices.Backward(stored.Offsets) {
			if offset := &stored.Offsets[i]; offset.IsSealed == isSealed {
				kept := offset.Min(missing[offset.Counter])
				if missing[offset.Counter] = missing[offset.Counter].Subtract(kept); !isSealed {
					//guard:effect I4 TestListedPaymentsCountAgainstEveryCap
					l.refundOffset(r, offset, offset.Subtract(kept))
				}
			}
		}
	}
	stored.Offsets = slices.DeleteFunc(stored.Offsets, func(offset record.Offset) bool { return offset.Cost == record.Cost{} })
	for _, counter := range counters {
		if cost := missing[counter]; cost != (record.Cost{}) {
			stored.Offsets = append(stored.Offsets, l.chargeOffset(r, counter, cost))
			delete(missing, counter)
		}
	}
	l.store.SetShared(key[:], stored.Append(nil))
}

// convertSealToOffsets returns the charge of r's uncommitted seal, once. Another log may have sealed the payment later, so that
// charge moves to the current time. Offsets that all have another payee describe other payments, and leave it as it is.
func (l *Ledger) convertSealToOffsets(r *lostRequest, lines []api.LostPayment) (offsets []record.Offset) {
	if r.SealedAt == 0 || r.wallet == nil {
		return nil
	}
	seal, isToday := *r.getSealCharge(), policy.GetNextMidnight(r.SealedAt) > l.meta.Head.Time
	counted := slices.DeleteFunc(slices.Clone(lines), func(line api.LostPayment) bool { return len(line.Offsets) == 0 })
	if len(counted) > 0 && !slices.ContainsFunc(counted, func(line api.LostPayment) bool { return line.Payee == seal.Payee }) {
		return nil
	}
	line := api.LostPayment{Payee: seal.Payee, Agent: seal.Agent}
	addOffset := func(isCharged bool, offset api.Offset) {
		if !isCharged {
			return
		}
		added := record.Offset{Counter: record.NewCounter(&line, &offset), Cost: r.Open, Time: r.SealedAt}
		if seal.IsInternal && offset.Counter.IsShared() {
			added.Amount = 0
		}
		if !isToday {
			//guard:effect I4 TestDiscardedSealCountsOnTheDayOfItsReconciliation
			added = l.chargeOffset(r, added.Counter, added.Cost)
		}
		// The rotations between both versions have passed on only the first charge, and keep it.
		added.IsSealed, seal.WalletVersion = true, max(seal.WalletVersion, added.WalletVersion)
		offsets = append(offsets, added)
	}
	addOffset(true, api.Offset{Counter: api.CounterWallet})
	addOffset(true, api.Offset{Counter: api.CounterBusiness})
	addOffset(seal.Group != "", api.Offset{Counter: api.CounterGroup, Group: seal.Group})
	addOffset(seal.Scope.Has(policy.ScopeUnlistedCap), api.Offset{Counter: api.CounterUnlisted})
	addOffset(seal.Scope.Has(policy.ScopeAgentCaps), api.Offset{Counter: api.CounterAgent})
	if seal.Cost, seal.Time = r.Open, r.SealedAt; isToday {
		l.chargeSealInWindows(r)
	} else {
		l.refundCharge(r.business, r.wallet, &seal, seal.Cost)
	}
	r.SealedAt, r.SealCharge = 0, nil
	l.saveLostRequest(r)
	return offsets
}

// chargeOffset adds cost to counter. r.wallet may be nil for a shared counter.
func (l *Ledger) chargeOffset(r *lostRequest, counter record.Counter, cost record.Cost) record.Offset {
	b, w, now := r.business, r.wallet, l.meta.Head.Time
	offset := record.Offset{Counter: counter, Cost: cost, Time: now}
	amount, fee := api.Amount(cost.Amount), policy.ConvertFee(cost.Fee, counter.Payee.Chain)
	switch counter.Kind {
	case api.CounterBusiness, api.CounterGroup:
		//guard:effect I4 TestListedPaymentsCountAgainstEveryCap
		l.editSharedCounter(b, counter).Charge(amount, fee, now)
		return offset
	case api.CounterWallet:
		if offset.HasPayeeTotal = w.Spending.NeedsPayeeTotal(w.Policy, &counter.Payee, now); offset.HasPayeeTotal {
			total, key := l.store.LoadPayeeTotal(w, counter.Payee)
			total.Add(amount, now)
			l.store.SetShared(key[:], total.Append(nil))
		}
		//guard:effect I4 TestListedPaymentsCountAgainstEveryCap
		w.Spending.ChargeDistinct(w.Policy, &api.Intent{Payee: counter.Payee, Amount: amount}, now)
		if cost.Fee > 0 {
			w.Fees.Add(cost.Fee, now)
			w.UpdateScopedFees(policy.ScopeMonthFees, state.FeeUpdate{Fee: fee, Time: now})
		}
	case api.CounterUnlisted:
		total := w.GetUnlistedTotal()
		total.Add(amount, now)
		//guard:effect I4 TestLostPaymentsCountInScopedCaps
		w.SetUnlistedTotal(total)
		if cost.Fee > 0 {
			w.UpdateScopedFees(policy.ScopeUnlistedFees, state.FeeUpdate{Fee: fee, Time: now})
		}
	default:
		if offset.WalletVersion = w.Policy.Version; counter.Kind == api.CounterAgent {
			//guard:effect I4 TestLostPaymentCountsForItsKeyAndAllSuccessors
			offset.WalletVersion = l.findLostChargeVersion(b, w, counter.Agent)
		}
		//guard:effect I4 TestLostPaymentsCountInScopedCaps
		l.adjustAgentTotals(w, &record.Charge{Agent: counter.Agent, WalletVersion: offset.WalletVersion}, func(totals *policy.AgentTotals) { totals.Add(amount, fee, now) })
	}
	l.markWalletDirty(w)
	return offset
}

// refundOffset removes refund from offset, and from the totals that still have it.
func (l *Ledger) refundOffset(r *lostRequest, offset *record.Offset, refund record.Cost) {
	if refund == (record.Cost{}) {
		return
	}
	charge := record.Charge{Cost: offset.Cost, Payee: offset.Payee, Agent: offset.Agent, Time: offset.Time, WalletVersion: offset.WalletVersion, HasPayeeTotal: offset.HasPayeeTotal}
	amount, fee := api.Amount(refund.Amount), convertFeeRefund(&charge, refund, offset.Payee.Chain)
	switch offset.Cost = offset.Subtract(refund); offset.Kind {
	case api.CounterBusiness, api.CounterGroup:
		l.editSharedCounter(r.business, offset.Counter).Refund(amount, fee, offset.Time)
		return
	case api.CounterWallet:
		l.refundWalletTotals(r.wallet, &charge, refund)
		charge.Scope = policy.ScopeMonthFees
	case api.CounterUnlisted:
		charge.Scope = policy.ScopeUnlistedCap | policy.ScopeUnlistedFees
	default:
		charge.Scope = policy.ScopeAgentCaps | policy.ScopeAgentFees
	}
	l.refundScopedCaps(r.wallet, &charge, amount, fee)
	l.markWalletDirty(r.wallet)
}

// editSharedCounter returns only the policy.Counter that counter names.
func (l *Ledger) editSharedCounter(b *state.Business, counter record.Counter) policy.Counters {
	counters := l.store.EditCounters(b, counter.Group)
	if l.markBusinessDirty(b); counter.Kind == api.CounterGroup {
		counters[policy.OwnerBusiness] = nil
	}
	return counters
}

// countWalletEdit follows a change that has created or edited wallets.
func (l *Ledger) countWalletEdit(b *state.Business) {
	if b.Policy.Frozen && l.hasRule(rule.Offsets) {
		l.setBusinessField(b, record.TagWalletEditCount, b.Fields.GetUint(record.TagWalletEditCount)+1)
		l.outdateOffsets(b)
	}
}

// updateOffsetState takes b's next policy, before it is in force.
func (l *Ledger) updateOffsetState(b *state.Business, next *api.BusinessPolicy) {
	if !next.Frozen {
		b.Fields = b.Fields.WithUint(record.TagOffsetState, offsetsNone).WithUint(record.TagWalletEditCount, 0)
	} else if outdatesOffsets(b, next) {
		//guard:effect I4 TestEditAfterAListNeedsAnotherList
		l.outdateOffsets(b)
	}
}

// outdateOffsets follows an edit that can change the counters of a lost payment. The admins may be repeating an edit under which the
// lost log has signed, so the unfreeze needs another list.
func (l *Ledger) outdateOffsets(b *state.Business) {
	if b.Fields.GetUint(record.TagOffsetState) == offsetsCurrent {
		l.setBusinessField(b, record.TagOffsetState, offsetsOutdated)
	}
}

// outdatesOffsets reports whether next has other payee lists or groups than b, whose freeze has offsets.
func outdatesOffsets(b *state.Business, next *api.BusinessPolicy) bool {
	return b.Fields.GetUint(record.TagOffsetState) != offsetsNone &&
		(!maps.EqualFunc(b.Policy.PayeeLists, next.PayeeLists, slices.Equal) || !maps.EqualFunc(b.Policy.Groups, next.Groups, func(_, _ api.GroupLimits) bool { return true }))
}

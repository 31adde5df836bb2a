package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds rule.LostPolicyEdits, which rule.Offsets replaces. It runs for a business that has a record.TagPayeeBaseline from entry version 5.
//
// A lost payment was signed under the surviving policy or under any lost one, and the
// admins repeat the lost edits before or after their list. Both orders must give the same totals, and none that is too low.

// statesPayeeClass reports whether a line of list, which may be nil, has the key unlisted_payee.
func statesPayeeClass(list *api.Reconciliation) bool {
	return list != nil && slices.ContainsFunc(list.Payments, func(line api.LostPayment) bool { return line.IsUnlistedPayee != nil })
}

// updateLostChargeFields takes a change of b's policy to next, before it is in force.
func (l *Ledger) updateLostChargeFields(b *state.Business, c *record.Change, next *api.BusinessPolicy) {
	if c.FreezeAll != nil && l.hasRule(rule.LostPolicyEdits) && !l.hasRule(rule.Offsets) && (!l.mayHaveLostPayments(b) || b.Fields.GetUint(record.TagPayeeBaseline) == 0) {
		l.setBusinessField(b, record.TagPayeeBaseline, l.meta.Head.Index)
	}
	if !next.Frozen && b.Fields.GetUint(record.TagFirstLostCharge) != 0 {
		l.setBusinessField(b, record.TagFirstLostCharge, 0)
	}
}

// recordListEdit takes b's next policy, before it is in force.
func (l *Ledger) recordListEdit(b *state.Business, next *api.BusinessPolicy) {
	if b.Fields.GetUint(record.TagPayeeBaseline) == 0 {
		return
	}
	recordList := func(name string) {
		recordListings(l, b, b.Policy.PayeeLists[name], next.PayeeLists[name], func(payee api.Address) state.PayeeListing {
			return state.PayeeListing{List: name, Payee: payee}
		})
	}
	for name := range next.PayeeLists {
		recordList(name)
	}
	for name := range b.Policy.PayeeLists {
		if _, isKept := next.PayeeLists[name]; !isKept {
			recordList(name)
		}
	}
}

// recordPayeeEdit follows the replacement of w's policy previous.
func (l *Ledger) recordPayeeEdit(b *state.Business, w *state.Wallet, previous *policy.Wallet) {
	if b.Fields.GetUint(record.TagPayeeBaseline) == 0 {
		return
	}
	recordListings(l, b, previous.Payees, w.Policy.Payees, func(payee api.Address) state.PayeeListing { return state.PayeeListing{Wallet: w.ID, Payee: payee} })
	recordListings(l, b, previous.PayeeLists, w.Policy.PayeeLists, func(name string) state.PayeeListing { return state.PayeeListing{Wallet: w.ID, List: name} })
}

// recordWalletCreation takes a new wallet. It may repeat a lost one, under any of that wallet's policies.
func (l *Ledger) recordWalletCreation(b *state.Business, walletID string) {
	if b.Fields.GetUint(record.TagPayeeBaseline) != 0 {
		//guard:effect I4 TestVersion5LogsGiveTheirStates
		l.recordListing(b, state.PayeeListing{Wallet: walletID})
	}
}

func (l *Ledger) recordListing(b *state.Business, listing state.PayeeListing) {
	l.store.SetShared(l.store.MakePayeeListingKey(b, listing), binary.AppendUvarint(nil, l.meta.Head.Index))
}

// recordListings stores the current log index for each item that only next has, and deletes that of each that only previous has.
func recordListings[T comparable](l *Ledger, b *state.Business, previous, next []T, makeListing func(T) state.PayeeListing) {
	if slices.Equal(previous, next) {
		return
	}
	isKept := make(map[T]bool, len(previous))
	for _, item := range previous {
		isKept[item] = false
	}
	for _, item := range next {
		if _, isKnown := isKept[item]; isKnown {
			isKept[item] = true
		} else {
			//guard:effect I4 TestLostPaymentCountsAsUnlistedInEitherOrder
			l.recordListing(b, makeListing(item))
		}
	}
	for _, item := range previous {
		if !isKept[item] {
			l.store.Delete(l.store.MakePayeeListingKey(b, makeListing(item)))
		}
	}
}

// classifyLostCharge reports whether charge counts for unlisted_payees now, and adds it to w's record.LostChargeSums.
func (l *Ledger) classifyLostCharge(b *state.Business, w *state.Wallet, charge *record.Charge) (isUnlisted bool) {
	if !l.hasRule(rule.LostPolicyEdits) {
		return !w.Policy.ListsPayee(b.Policy, charge.Payee)
	}
	if b.Fields.GetUint(record.TagPayeeBaseline) == 0 { // No recovery has frozen b under this rule.
		l.setBusinessField(b, record.TagPayeeBaseline, l.meta.Head.Index)
	}
	if b.Fields.GetUint(record.TagFirstLostCharge) == 0 {
		l.setBusinessField(b, record.TagFirstLostCharge, l.meta.Head.Index)
	}
	sums := l.store.LoadLostChargeSums(b, w, charge.Time)
	if charge.Agent == (api.Key{}) {
		sums.AgentlessAmount = record.Cost{Amount: sums.AgentlessAmount}.Add(charge.Cost).Amount
	}
	baseline := b.Fields.GetUint(record.TagPayeeBaseline)
	charge.IsProvisional = charge.PayeeClass == api.PayeeUnstated && l.store.HasListedSince(b, w, charge.Payee, baseline) &&
		sums.AddProvisional(record.PayeeCost{Payee: charge.Payee, Baseline: baseline, Cost: convertCost(charge.Cost, w)})
	l.store.SaveLostChargeSums(w, &sums)
	return charge.PayeeClass != api.PayeeListed && !charge.IsProvisional
}

// convertCost returns cost with its fee in micro-dollars.
func convertCost(cost record.Cost, w *state.Wallet) record.Cost {
	return record.Cost{Amount: cost.Amount, Fee: uint64(policy.ConvertFee(cost.Fee, w.ChainID))}
}

// refundLostChargeSums removes refund, a part of charge, from the sums that still have it.
func (l *Ledger) refundLostChargeSums(b *state.Business, w *state.Wallet, charge *record.Charge, refund record.Cost) {
	if charge.IsBusinessOnly || b.Fields.GetUint(record.TagPayeeBaseline) == 0 {
		return
	}
	now := l.meta.Head.Time
	sums := l.store.LoadLostChargeSums(b, w, now)
	if charge.Agent == (api.Key{}) && charge.Time >= sums.AgentlessTime {
		sums.AgentlessAmount -= min(sums.AgentlessAmount, refund.Amount)
	}
	if sum := sums.FindProvisional(charge.Payee); sum != nil && charge.IsProvisional && policy.GetNextMidnight(charge.Time) > now {
		*sum = sum.Subtract(convertCost(charge.Cost, w).Subtract(convertCost(charge.Subtract(refund), w)))
	}
	l.store.SaveLostChargeSums(w, &sums)
}

// checkLostAgentsKnown returns a problem if next may repeat a lost edit that added agent_limits, whose totals would lack a lost payment.
func (l *Ledger) checkLostAgentsKnown(b *state.Business, w *state.Wallet, next *api.WalletPolicy) *api.Problem {
	if len(next.AgentLimits) == 0 || len(w.Policy.AgentLimits) > 0 {
		return nil
	}
	//guard:reject I4 TestAgentLimitsWaitForTheAgentsOfLostPayments
	if amount := l.store.LoadLostChargeSums(b, w, l.meta.Head.Time).AgentlessAmount; amount > 0 {
		return api.NewProblem(api.ProblemInvalidRequest, "wallet %q has lost payments of $%s without agent, which agent_limits would not count: "+
			"first reconcile again with the key that made each payment, or an admin's to charge no agent", w.ID, api.Amount(amount))
	}
	return nil
}

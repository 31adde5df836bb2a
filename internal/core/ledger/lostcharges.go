package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds rule.ReplacingLists: the totals follow from the latest line of each transaction, whatever came before.

// replaceLine puts line into effect.
func (l *Ledger) replaceLine(r *lostRequest, line *api.LostPayment, countsOnlyListed bool) {
	isSealed := r.payment != nil && r.payment.Record.Signers != 0
	if rest := r.ComputeUnrefundable(); r.payment != nil && !isSealed && rest != (record.Cost{}) {
		// rule.Reconciliations stored no charge of a missing wallet. Its time is unknown, so the business gets no refund.
		r.Charges = append(r.Charges, record.Charge{Cost: rest, Payee: r.payment.Record.Intent.Payee, Agent: r.payment.Record.Agent, IsBusinessOnly: true})
	}
	listSequence := r.business.GetLastChange(api.ChangeReconciliation)
	known := r.findListed(line)
	isFirstInList := known == nil || known.ListSequence != listSequence
	var knownAgent api.Key
	var knownClass api.PayeeClass
	if known != nil {
		if knownAgent = known.Agent; known.Payee == line.Payee || !isFirstInList {
			knownClass = known.PayeeClass
		}
	}
	l.addLine(r, line)
	// The first line of a transaction in a list has its largest amount. A line without an agent or a payee class leaves the known one.
	if listed := r.findListed(line); listed != nil && isFirstInList {
		listed.Payee, listed.Agent, listed.PayeeClass = line.Payee, cmp.Or(line.Agent, knownAgent), cmp.Or(line.GetPayeeClass(), knownClass)
	} else if listed != nil {
		listed.Agent, listed.PayeeClass = cmp.Or(knownAgent, line.Agent), cmp.Or(knownClass, line.GetPayeeClass())
	}
	if !line.IsDropped {
		r.ReplaceDroppedSeals(line, listSequence, countsOnlyListed)
		if !isSealed {
			r.Open = record.Cost{}
		}
	}
	l.settleLostRequest(r)
}

// settleLostRequest stores r, after it has made the totals count exactly r.ComputeCost. A new charge has the current time
// and ignores all limits, because the other log may have signed at any time before the recovery, and under any policy.
func (l *Ledger) settleLostRequest(r *lostRequest) {
	l.chargeSealInWindows(r)
	l.moveSealToCurrentDay(r)
	plan := r.PlanCharges(r.payee, r.agent, r.wallet != nil)
	for i, kept := range plan.Kept {
		l.refundLostCharge(r, &r.Charges[i], r.Charges[i].Subtract(kept))
	}
	r.Charges = slices.DeleteFunc(r.Charges, func(charge record.Charge) bool { return charge.Cost == record.Cost{} })
	for _, added := range plan.Added {
		r.payee, r.agent, r.payeeClass = added.Payee, added.Agent, added.PayeeClass
		r.Charges, r.Charged = append(r.Charges, l.addLostCharge(r, added.Cost)), r.Charged.Add(added.Cost)
	}
	r.SealedAt, r.SealCharge = 0, nil
	l.saveLostRequest(r)
}

// chargeSealInWindows handles an uncommitted seal of the current day, which only the sliding windows lack.
func (l *Ledger) chargeSealInWindows(r *lostRequest) {
	if w, now := r.wallet, l.meta.Head.Time; r.SealedAt != 0 && policy.GetNextMidnight(r.SealedAt) > now && w != nil {
		//guard:effect I4 TestDiscardedSealCountsInTheRollingCapFromTheReconciliationOn
		w.Spending.ChargeWindows(w.Policy, api.Amount(r.Open.Amount), now)
		l.markWalletDirty(w)
		r.Charged = r.Open
	}
}

// moveSealToCurrentDay charges an uncommitted seal of an earlier day again, and refunds its first charge in the totals that then have
// both. A line with another payee or agent describes another payment, which PlanCharges adds to the seal.
func (l *Ledger) moveSealToCurrentDay(r *lostRequest) {
	if r.SealedAt == 0 || policy.GetNextMidnight(r.SealedAt) > l.meta.Head.Time || r.wallet == nil || r.Open == (record.Cost{}) {
		return
	}
	seal := r.getSealCharge()
	isOtherOwner := func(payee api.Address, agent api.Key) bool {
		return payee != seal.Payee || cmp.Or(agent, seal.Agent) != seal.Agent
	}
	if isOtherOwner(r.payee, r.agent) || slices.ContainsFunc(r.Listed, func(listed record.ListedTransaction) bool { return isOtherOwner(listed.Payee, listed.Agent) }) {
		return
	}
	if r.agent = seal.Agent; len(r.Listed) > 0 {
		r.payeeClass = r.Listed[0].PayeeClass
	}
	added := l.addLostCharge(r, r.Open)
	l.refundCharge(r.business, r.wallet, &record.Charge{
		Cost: r.Open, Payee: r.payee, Agent: r.agent, Time: r.SealedAt, Group: seal.Group, IsInternal: seal.IsInternal,
		Scope: added.Scope & seal.Scope, WalletVersion: max(added.WalletVersion, seal.WalletVersion),
	}, r.Open)
	r.Charged = r.Open
}

func newSealCharge(sealed *record.Payment) *record.Charge {
	return &record.Charge{
		Payee: sealed.Intent.Payee, Agent: sealed.Agent, Scope: sealed.GetScope(), WalletVersion: sealed.PolicyVersion.Wallet,
		Group: sealed.GetGroup(), IsInternal: sealed.GetPayeeWallet() != "",
	}
}

// getSealCharge requires SealedAt. Entry version 4 stored no SealCharge, and a step of a settlement reads no payment. The scope
// is then empty, which selects only the totals that have every seal.
func (r *lostRequest) getSealCharge() *record.Charge {
	switch {
	case r.SealCharge != nil:
		return r.SealCharge
	case r.payment != nil:
		return newSealCharge(&r.payment.Record)
	}
	return &record.Charge{Payee: r.payee, Agent: r.agent}
}

// addLostCharge adds cost to the totals of r's business, wallet, groups, payee and agent.
func (l *Ledger) addLostCharge(r *lostRequest, cost record.Cost) record.Charge {
	b, w, now := r.business, r.wallet, l.meta.Head.Time
	charge := record.Charge{Cost: cost, Payee: r.payee, Agent: r.agent, Time: now, IsBusinessOnly: w == nil, PayeeClass: r.payeeClass}
	if w == nil {
		//guard:effect I4 TestDroppedSealOfAMissingWalletCountsAndStaysConsumed
		l.chargeCounters(b, "", api.Amount(cost.Amount), 0)
		return charge
	}
	p := &Payment{Business: b, Wallet: w}
	p.Record.Intent, p.Fee = api.Intent{Payee: r.payee, Amount: api.Amount(cost.Amount)}, cost.Fee
	charge.HasPayeeTotal = w.Spending.NeedsPayeeTotal(w.Policy, &r.payee, now)
	//guard:effect I4 TestLostPaymentsCountInScopedCaps
	charge.Scope = l.findLostScope(r, cost, l.classifyLostCharge(b, w, &charge))
	if p.Record.SetScope(charge.Scope &^ policy.ScopeAgentCaps); charge.Scope.Has(policy.ScopeAgentCaps) {
		//guard:effect I4 TestLostPaymentCountsForItsKeyAndAllSuccessors
		l.addLostAgentCharge(b, w, &charge)
	}
	//guard:effect I4 TestListedPaymentsCountAgainstEveryCap
	l.chargePayment(p, now)
	//guard:effect I4 TestLostPaymentCountsInEachGroupOfItsWallet
	l.chargeLostGroups(b, w, &charge)
	return charge
}

func (l *Ledger) refundLostCharge(r *lostRequest, charge *record.Charge, refund record.Cost) {
	if refund != (record.Cost{}) {
		l.refundCharge(r.business, r.wallet, charge, refund)
		l.refundLostChargeSums(r.business, r.wallet, charge, refund)
		charge.Cost, r.Charged = charge.Subtract(refund), r.Charged.Subtract(refund)
	}
}

// refundCharge removes refund, a part of charge, from the totals that still have it.
func (l *Ledger) refundCharge(b *state.Business, w *state.Wallet, charge *record.Charge, refund record.Cost) {
	amount := api.Amount(refund.Amount)
	if charge.IsBusinessOnly {
		l.refundCounters(b, w, charge, amount, 0)
		return
	}
	// ConvertFee rounds up, so the refund of a part is the difference that it makes.
	fee := policy.ConvertFee(charge.Fee, w.ChainID) - policy.ConvertFee(charge.Fee-refund.Fee, w.ChainID)
	l.refundCounters(b, w, charge, amount, charge.Scope.SelectFee(policy.ScopeSharedFees, fee))
	if charge.HasPayeeTotal {
		total, key := l.store.LoadPayeeTotal(w, charge.Payee)
		total.Refund(amount, charge.Time)
		l.store.SetShared(key[:], total.Append(nil))
	}
	w.Spending.Refund(&api.Intent{Payee: charge.Payee, Amount: amount}, charge.Time, charge.HasPayeeTotal)
	l.refundScopedCaps(w, charge, amount, fee)
	w.Fees.Refund(refund.Fee, charge.Time)
	l.markWalletDirty(w)
}

// findListed returns the transaction that line names, or nil. Without an ID, a line names none that has another payload.
func (r *lostRequest) findListed(line *api.LostPayment) *record.ListedTransaction {
	for i := range r.Listed {
		listed := &r.Listed[i]
		if listed.HasID(line.TransactionID) && (len(line.TransactionID) > 0 || listed.IsDropped == line.IsDropped && !listed.HasOtherPayload(line.PayloadHash)) {
			return listed
		}
	}
	return nil
}

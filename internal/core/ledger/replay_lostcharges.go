package ledger

import (
	"cmp"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds the charges of entry version 5, which rule.Offsets replaces. The totals follow from the latest line of each transaction, whatever came before.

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

// addLostCharge adds cost to the totals of r's business, wallet, groups, payee and agent.
func (l *Ledger) addLostCharge(r *lostRequest, cost record.Cost) record.Charge {
	b, w, now := r.business, r.wallet, l.meta.Head.Time
	charge := record.Charge{Cost: cost, Payee: r.payee, Agent: r.agent, Time: now, IsBusinessOnly: w == nil, PayeeClass: r.payeeClass}
	if w == nil {
		//guard:effect I4 TestVersion5LogsGiveTheirStates
		l.chargeCounters(b, "", api.Amount(cost.Amount), 0)
		return charge
	}
	p := &Payment{Business: b, Wallet: w}
	p.Record.Intent, p.Fee = api.Intent{Payee: r.payee, Amount: api.Amount(cost.Amount)}, cost.Fee
	charge.HasPayeeTotal = w.Spending.NeedsPayeeTotal(w.Policy, &r.payee, now)
	//guard:effect I4 TestVersion5LogsGiveTheirStates
	charge.Scope = l.findLostScope(r, cost, l.classifyLostCharge(b, w, &charge))
	if p.Record.SetScope(charge.Scope &^ policy.ScopeAgentCaps); charge.Scope.Has(policy.ScopeAgentCaps) {
		//guard:effect I4 TestVersion5LogsGiveTheirStates
		l.addLostAgentCharge(b, w, &charge)
	}
	//guard:effect I4 TestVersion5LogsGiveTheirStates
	l.chargePayment(p, now)
	return charge
}

func (l *Ledger) refundLostCharge(r *lostRequest, charge *record.Charge, refund record.Cost) {
	if refund != (record.Cost{}) {
		l.refundCharge(r.business, r.wallet, charge, refund)
		l.refundLostChargeSums(r.business, r.wallet, charge, refund)
		charge.Cost, r.Charged = charge.Subtract(refund), r.Charged.Subtract(refund)
	}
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

// addLine keeps each transaction's first payee, its longest ID, and its largest cost in the latest list that names it.
func (l *Ledger) addLine(r *lostRequest, line *api.LostPayment) {
	added := record.ListedTransaction{
		ID: line.TransactionID, Payee: line.Payee, ListSequence: r.business.GetLastChange(api.ChangeReconciliation), IsDropped: line.IsDropped,
	}
	if !l.hasOwnBytes(r.payment, line) {
		added.Cost = record.GetLineCost(line)
	}
	// The dropped requests of a request ID have no seal's ID, and count as one payment whatever their payloads are.
	if l.hasRule(rule.ListedPayloads) && (!line.IsDropped || len(line.TransactionID) > 0) {
		added.PayloadHash = line.PayloadHash
	}
	switch known := r.findListed(line); {
	case known != nil:
		if known.ListSequence == added.ListSequence {
			added.Cost = added.Max(known.Cost)
		}
		if len(known.ID) > len(added.ID) {
			added.ID = known.ID
		}
		added.Payee, added.IsDropped = known.Payee, added.IsDropped || known.IsDropped
		added.PayloadHash = cmp.Or(added.PayloadHash, known.PayloadHash)
		*known, r.payee = added, added.Payee
	case len(r.Listed) < maxIDsPerLostRequest:
		r.Listed = append(r.Listed, added)
	default:
		r.Overflow = r.Overflow.Add(added.Cost)
	}
}

// findLostScope returns the scope of r's charge of cost. It does not depend on the presence of the limits, because the lost log
// may have added them, nor on an explicit fee cap, which it may have removed.
func (l *Ledger) findLostScope(r *lostRequest, cost record.Cost, isUnlisted bool) (scope policy.Scope) {
	if isUnlisted {
		scope = policy.ScopeUnlistedCap
	}
	if r.agent != (api.Key{}) {
		scope |= policy.ScopeAgentCaps
	}
	if cost.Fee > 0 && l.hasRule(rule.ScopedFeeCaps) {
		scope |= policy.SelectFeeScope(r.wallet.Policy, scope)
		if l.hasRule(rule.LostFeeScopes) {
			//guard:effect I4 TestVersion5LogsGiveTheirStates
			scope |= policy.ScopeMonthFees | policy.ScopeSharedFees
		}
	}
	return scope
}

// addLostAgentCharge adds charge to the totals of its agent and of the keys that may have inherited it, and sets its WalletVersion.
func (l *Ledger) addLostAgentCharge(b *state.Business, w *state.Wallet, charge *record.Charge) {
	amount, fee := api.Amount(charge.Amount), charge.Scope.SelectFee(policy.ScopeAgentFees, policy.ConvertFee(charge.Fee, w.ChainID))
	if !l.hasRule(rule.RotationOverlap) {
		l.chargeSuccessors(w, charge)
		return
	}
	charge.WalletVersion = l.findLostChargeVersion(b, w, charge.Agent)
	l.adjustAgentTotals(w, charge, func(totals *policy.AgentTotals) { totals.Add(amount, fee, charge.Time) })
}

func (l *Ledger) isAmbiguousLine(w *state.Wallet, line *api.LostPayment) bool {
	if !l.hasRule(rule.ListedPayloads) || l.hasRule(rule.Offsets) {
		return false
	}
	earlier, _ := l.store.LoadLostRequest(w.WalletKey, line.RequestID)
	return earlier.IsAmbiguous(line)
}

// chargeLine follows the consumption of line's request ID.
func (l *Ledger) chargeLine(r *lostRequest, line *api.LostPayment, countsOnlyListed bool) {
	if l.hasRule(rule.ReplacingLists) {
		l.replaceLine(r, line, countsOnlyListed)
	} else {
		l.addLineIncrementally(r, line)
	}
}

package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// This file holds the charges of entry version 4, which rule.ReplacingLists and rule.RotationOverlap replace.

// addLineIncrementally charges or refunds only the difference that line makes.
func (l *Ledger) addLineIncrementally(r *lostRequest, line *api.LostPayment) {
	previousCost := r.ComputeCost()
	l.addLine(r, line)
	excess := previousCost.Subtract(r.ComputeCost())
	for i, charge := range slices.Backward(r.Charges) {
		if refund := excess.Min(charge.Cost); charge.Payee == r.payee {
			l.refundLostCharge(r, &r.Charges[i], refund)
			excess = excess.Subtract(refund)
		}
	}
	r.Charges = slices.DeleteFunc(r.Charges, func(charge record.Charge) bool { return charge.Cost == record.Cost{} })
	l.chargeLostRequest(r)
}

// chargeDoubtfulRequests empties b's queue. With countsOnlyListed, it discards what no reconciliation has listed.
func (l *Ledger) chargeDoubtfulRequests(b *state.Business, countsOnlyListed bool) {
	for serial := range b.Fields.GetUint(record.TagDoubtfulCount) {
		walletID, requestID, payee, agent := l.loadDoubtfulRequest(b, serial)
		if l.store.Err != nil {
			return
		}
		l.store.Delete(l.store.MakeSerialKey(state.PrefixDoubtfulRequest, b.Number, serial))
		r := l.loadLostRequest(b, walletID, requestID, payee, agent)
		if countsOnlyListed {
			r.Open, r.Dropped = record.Cost{}, record.Cost{}
		}
		l.chargeLostRequest(r)
	}
	l.setBusinessField(b, record.TagDoubtfulCount, 0)
	l.setBusinessField(b, record.TagDoubtfulAmount, 0)
}

// chargeLostRequest stores r, after it has added what the totals lack of it.
func (l *Ledger) chargeLostRequest(r *lostRequest) {
	l.chargeSealInWindows(r)
	if cost := r.ComputeUncharged(); cost != (record.Cost{}) {
		if charge := l.addLostCharge(r, cost); !charge.IsBusinessOnly {
			r.Charges = appendWithinLimit(r.Charges, charge)
		}
	}
	r.Charged, r.SealedAt = r.Charged.Add(r.ComputeUncharged()), 0
	l.saveLostRequest(r)
}

// chargeSuccessors adds a lost payment to the totals of its agent and of a bounded chain of successors, which then ends.
func (l *Ledger) chargeSuccessors(w *state.Wallet, charge *record.Charge) {
	keys := append(l.store.NewAgentLoader(w).ListChain(charge.Agent), api.Key{})
	for index, successor := range keys[1:] {
		spending := l.store.LoadAgentSpending(w, keys[index])
		spending.Charge(api.Amount(charge.Amount), 0, charge.Time)
		spending.Successor = successor
		l.store.SaveAgentSpending(w, keys[index], spending)
	}
}

func (l *Ledger) refundSuccessors(w *state.Wallet, charge *record.Charge, amount api.Amount) {
	for _, key := range l.store.NewAgentLoader(w).ListChain(charge.Agent) {
		spending := l.store.LoadAgentSpending(w, key)
		spending.Subtract(amount, charge.Time)
		l.store.SaveAgentSpending(w, key, spending)
	}
}

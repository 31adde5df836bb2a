package ledger

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// maxExpiriesPerEntry is the number of overdue payments that an entry ends before entry version 3. The rest
// stay reserved until later entries, or until a command refers to them.
const maxExpiriesPerEntry = 1000

// A reservation is what one or more unsealed payments add to the sums of a wallet and to its counters.
type reservation struct {
	counters policy.Counters
	wallet   *state.Wallet
	intent   *api.Intent
	agent    *api.Key
	scope    policy.Scope
	fee      uint64
	// convertedFee is the result of policy.ConvertFee.
	convertedFee api.Amount
	// sharedAmount is the result of record.Payment.GetSharedAmount.
	sharedAmount api.Amount
}

func (l *Ledger) makeReservation(p *Payment) reservation {
	r := &p.Record
	return reservation{l.store.LoadCounters(p.Business, r.GetGroup()), p.Wallet, &r.Intent, &r.Agent, r.GetScope(), p.Fee, policy.ConvertFee(p.Fee, p.Wallet.ChainID), r.GetSharedAmount()}
}

func (r reservation) add() {
	sums := &r.wallet.Reservations
	//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
	sums.Add(r.intent)
	//guard:effect I4 TestFeeCap
	sums.Fees += r.fee
	//guard:effect I4 TestAgentCapsBoundFees
	sums.AddScopedFee(r.scope, *r.agent, r.convertedFee)
	//guard:effect I4 TestEveryCapCountsSignedAndReservedAmounts
	r.counters.Reserve(r.sharedAmount, r.scope.SelectFee(policy.ScopeSharedFees, r.convertedFee))
	if r.scope != 0 {
		//guard:effect I4 TestUnlistedCapCountsSignedAndReservedAmounts
		sums.AddScoped(r.scope, *r.agent, r.intent.Amount)
	}
}

// remove undoes add.
func (r reservation) remove() {
	sums := &r.wallet.Reservations
	sums.Remove(r.intent)
	sums.Fees -= r.fee
	sums.AddScopedFee(r.scope, *r.agent, -r.convertedFee)
	if r.counters.Reserve(-r.sharedAmount, -r.scope.SelectFee(policy.ScopeSharedFees, r.convertedFee)); r.scope != 0 {
		sums.RemoveScoped(r.scope, *r.agent, r.intent.Amount)
	}
}

// attachPayment adds p to the index of open payments and, as phase requires, to the counts, the reserved
// sums and the deadlines. A payment that is in none of those is called detached, and p must be. No
// other function adds a payment to them, so they always agree.
func (l *Ledger) attachPayment(p *Payment, phase record.Phase) {
	p.Phase = phase
	if phase == record.PhaseSealed || p.Pin != nil {
		p.PublishSeal()
	}
	if !p.IsIndexed {
		l.index.addOpen(p)
		p.IsIndexed = true
	}
	l.countPayment(p, 1)
	l.updateDecisionSize(p)
	if phase.IsReserved() && p.Record.UsesBudget() {
		l.makeReservation(p).add()
	}
	if hasDeadline(p) {
		p.Deadline = l.computeDeadline(p)
		l.deadlines.add(p)
	}
}

// detachPayment undoes attachPayment. The caller then attaches p again or finishes it.
func (l *Ledger) detachPayment(p *Payment) {
	l.index.removeOpen(p)
	p.IsIndexed = false
	l.releasePayment(p)
}

// releasePayment is like detachPayment, but leaves p in the index of open payments. The caller must attach
// p again with the same keys.
func (l *Ledger) releasePayment(p *Payment) {
	l.countPayment(p, -1)
	l.setDecisionSize(p, 0)
	if p.Phase.IsReserved() && p.Record.UsesBudget() {
		l.makeReservation(p).remove()
	}
	if hasDeadline(p) {
		l.deadlines.remove(p)
	}
}

// hasDeadline reports whether p is a reservation that can expire. Its signature may exist while it is pinned.
func hasDeadline(p *Payment) bool {
	//guard:require I3 TestNothingButItsRoundAffectsAnUndecidedPayment only=HoldsReservation
	return p.Phase.IsReserved() && !p.Pin.HoldsReservation()
}

func (l *Ledger) countPayment(p *Payment, delta int) {
	p.Wallet.OpenCount += delta
	p.Business.OpenCount += delta
	switch {
	case p.Phase.IsAwaiting():
		p.Wallet.AwaitingCount += delta
		p.Business.AwaitingCount += delta
		if l.awaitingCount += delta; p.Record.UsesBudget() {
			p.Business.AwaitingAmount += api.Amount(delta) * p.Record.GetSharedAmount()
		}
	case p.Phase == record.PhaseSigning && p.Record.UsesBudget():
		p.Wallet.Reservations.SigningCount += delta
	}
}

// GetNextExpiry returns a log time before which no open payment or rejection expires and no
// charge is due, or 0 if none ever is. From that time on the leader should propose an entry, even one without commands.
func (l *Ledger) GetNextExpiry() int64 {
	if l.meta.Supersession.BusinessCount > 0 || l.hasSettlementSteps() {
		return l.meta.Head.Time
	}
	expiry := selectEarlier(l.deadlines.getLowerBound(), l.rejections.nextExpiry)
	if l.awaitedTime > l.meta.Head.Time {
		return selectEarlier(expiry, l.awaitedTime)
	}
	return expiry
}

// getRevocationTime returns the first time at which the agent or the submitter of p is no longer an agent
// of the wallet. For a key that has been removed it returns 1, because a deadline of zero would mean
// never.
func getRevocationTime(p *Payment) int64 {
	expiry := p.Wallet.Policy.GetAgentExpiry(p.Record.Agent)
	if p.Record.Submitter != p.Record.Agent {
		expiry = min(expiry, p.Wallet.Policy.GetAgentExpiry(p.Record.Submitter))
	}
	return max(expiry, 1)
}

// HasExpiredAgent reports whether the agent or the submitter of p has expired at now. A withdrawal has neither, and
// no later policy binds a pinned payment.
func HasExpiredAgent(p *Payment, now int64) bool {
	return len(p.Wallet.Policy.AgentExpiry) > 0 && p.Record.Withdrawal == nil && !p.Pin.HoldsReservation() && getRevocationTime(p) <= now
}

// computeDeadline returns the time from which a reserved payment must not be signed: its own expiry, that
// of its agent, or that of its transaction. A payment that waits for approval can still get new bytes.
// For one that waits for fresh bytes, it is the end of the current step.
func (l *Ledger) computeDeadline(p *Payment) int64 {
	if !l.hasRule(rule.ReservationDeadlines) {
		return p.Record.ExpiresAt
	}
	deadline := p.Record.ExpiresAt - countLaterReplacementSteps(p)*replacementStep
	if p.Record.Withdrawal == nil {
		deadline = min(deadline, getRevocationTime(p))
	}
	if p.Phase == record.PhaseSigning {
		return selectEarlier(deadline, p.ValidUntil)
	}
	return deadline
}

// updateDeadlines computes the deadlines of the reserved payments of wallets again, or of all if wallets is nil.
func (l *Ledger) updateDeadlines(wallets map[*state.Wallet]bool) {
	l.deadlines.updateAll(func(p *Payment) {
		if wallets == nil || wallets[p.Wallet] {
			p.Deadline = l.computeDeadline(p)
		}
	})
}

// handleAgentChange refuses the reserved payments of the agents that w's new policy revokes, and moves
// the deadlines of those whose expiry it changes.
func (l *Ledger) handleAgentChange(w *state.Wallet, previous *policy.Wallet) {
	isUnchanged := slices.Equal(w.Policy.Agents, previous.Agents) && maps.EqualFunc(w.Policy.AgentExpiry, previous.AgentExpiry, time.Time.Equal)
	if l.hasRule(rule.ReservationDeadlines) && w.OpenCount > 0 && !isUnchanged {
		//guard:effect I5 TestRemovingAnAgentRefusesItsReservations
		l.updateDeadlines(map[*state.Wallet]bool{w: true})
		l.expireOverduePayments()
	}
}

func (l *Ledger) isOverdue(p *Payment) bool {
	return hasDeadline(p) && p.Deadline <= l.meta.Head.Time
}

func (l *Ledger) expireOverduePayments() {
	for i := 0; l.deadlines.findOverdue(l.meta.Head.Time) != nil; i++ {
		//guard:require I4 TestAnyNumberOfReservationsEndsInOneEntry only=hasRule
		if i == maxExpiriesPerEntry && !l.hasRule(rule.UnboundedExpiry) {
			return
		}
		l.expireIfOverdue(l.deadlines.findOverdue(l.meta.Head.Time))
	}
}

// expireIfOverdue accepts a nil payment.
func (l *Ledger) expireIfOverdue(p *Payment) {
	if p != nil && l.isOverdue(p) {
		l.detachPayment(p)
		l.handleOverduePayment(p)
	}
}

func (l *Ledger) handleOverduePayment(p *Payment) {
	if p.Deadline < p.Record.ExpiresAt && p.Record.Withdrawal == nil {
		if refusal := policy.CheckAgents(p.Wallet.Policy, p.Deadline, p.Record.Agent, p.Record.Submitter); refusal != nil {
			l.applyVerdict(p, nil, &verdict{refusal: refusal})
			return
		}
	}
	switch stepCount := l.countRemainingReplacementSteps(p); {
	case stepCount > 0:
		l.setReplacementSteps(p, stepCount)
		l.attachPayment(p, p.Phase)
		l.markPaymentDirty(p)
		l.expireIfOverdue(p)
	case p.Phase != record.PhaseSigning:
		l.refuseAsExpired(p)
	case l.hasRule(rule.ReplaceableBytes):
		p.SetInterruptionTime(cmp.Or(p.GetInterruptionTime(), p.Record.EvaluatedAt))
		l.awaitFreshBytes(p)
	default:
		l.endSigningBeforeVersion4(p)
	}
}

func (l *Ledger) refuseAsExpired(p *Payment) {
	l.refusePayment(p, &policy.Refusal{Code: api.ReasonExpired, Detail: string(p.Record.Status)})
}

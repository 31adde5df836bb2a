package coordinator

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// phase is how far the coordinator has taken a payment.
type phase uint8

const (
	phaseNew       phase = iota
	phaseSigning         // rounds are running
	phaseProposed        // a seal or an abort is on its way to the log
	phaseSealed          // mask shares are being collected, of a seal or of votes
	phaseOpening         // a worker is opening and verifying
	phaseRecording       // the record is on its way to the log
	phaseFinal
	phaseCount
)

// payment is the coordinator's state for one payment that is being signed or opened. It is the ObserverState of open.
type payment struct {
	coordinator *Coordinator
	open        *ledger.Payment
	// block is nil while the payment is in Coordinator.unassigned.
	block          *block
	phase          phase
	phaseStartedAt time.Duration
	// holdsGate says that the payment counts in gate.unsealedCount.
	holdsGate bool
	// evaluation is the one that rounds are for.
	evaluation *ledger.Evaluation
	// verified is the request, if this node has verified its signature.
	verified *logformat.Request
	waiters  []*SubmittedRequest
	// firstWaiter backs waiters while that has one element.
	firstWaiter [1]*SubmittedRequest
	// result is set once the signature is known.
	result *api.Payment

	// sealed is where the seal that this coordinator proposed came from, if any. Another seal may have preceded that.
	sealed roundPosition
	// stall is set once an opening with plain shares has failed.
	stall *openingStall
	// plainShares is nil until the first one arrives.
	plainShares *shareSet
	fastShares  shareSet
	pin         pinProgress
}

// findDirectRound returns the round that p has a pin in, or nil.
func (p *payment) findDirectRound() *ledger.Round {
	if p.open.Pin == nil {
		return nil
	}
	return p.open.Pin.GetRound()
}

func (p *payment) addWaiter(submission *SubmittedRequest) {
	if p.result != nil {
		submission.finish(ledger.Outcome{Payment: p.result}, nil)
		return
	}
	p.waiters = append(slices.DeleteFunc(p.waiters, func(s *SubmittedRequest) bool { return s.isFinished.Load() }), submission)
}

func (p *payment) finishWaiters(outcome ledger.Outcome) {
	for _, waiter := range p.waiters {
		waiter.finish(outcome, nil)
	}
	p.waiters, p.firstWaiter[0] = nil, nil
}

// getTracked returns the state for open, or nil.
func (c *Coordinator) getTracked(open *ledger.Payment) *payment {
	if p, _ := open.ObserverState.(*payment); p != nil && p.coordinator == c {
		return p
	}
	return nil
}

// findPayment returns the state for the payment with the given ID, or nil.
func (c *Coordinator) findPayment(id logformat.PaymentID) *payment {
	if open := c.config.Ledger.GetOpenPayment(id); open != nil {
		return c.getTracked(open)
	}
	return nil
}

// track returns the state for an open payment, which it creates on first use.
func (c *Coordinator) track(open *ledger.Payment) *payment {
	p := c.getTracked(open)
	if p == nil {
		if len(c.unusedPayments) == 0 {
			c.unusedPayments = make([]payment, peerproto.MaxBlockSize)
		}
		p, c.unusedPayments = &c.unusedPayments[0], c.unusedPayments[1:]
		p.coordinator, p.open, p.waiters, open.ObserverState = c, open, p.firstWaiter[:0], p
		c.highestPayment = max(c.highestPayment, open.ID)
		c.paymentCount++
	}
	return p
}

// updateGateHold sets p.holdsGate for the phase next. No edit affects a pinned payment.
func (c *Coordinator) updateGateHold(p *payment, next phase) {
	if p.holdsGate {
		c.gates.countUnsealed(p.evaluation.Request, -1)
	}
	// Applying a seal that was made under an old policy only evaluates the payment again. Such a payment keeps
	// holding its gate, because an edit that passed meanwhile would make its next seal stale too.
	p.holdsGate = !p.open.Pin.HoldsReservation() && (next == phaseSigning || next == phaseProposed && !c.config.Ledger.IsCurrent(p.open))
	if p.holdsGate {
		c.gates.countUnsealed(p.evaluation.Request, 1)
	}
}

func (c *Coordinator) setPhase(p *payment, next phase) {
	c.updateGateHold(p, next)
	if b := p.block; b != nil {
		b.phaseCounts[p.phase]--
		b.phaseCounts[next]++
		b.enteredAt[next] = c.now
		c.markChanged(b)
	}
	c.endPhase(p)
	p.phase = next
}

// unassign leaves p for the next Process to put into a new block.
func (c *Coordinator) unassign(p *payment) {
	if p.block != nil {
		c.markChanged(p.block)
		p.block.removeMember(p)
	} else if p.phase != phaseNew {
		return
	}
	c.unassigned = append(c.unassigned, p)
}

// HandlePayment follows a change of a payment in the ledger.
func (c *Coordinator) HandlePayment(open *ledger.Payment) {
	switch open.Phase {
	case record.PhaseSigning:
		p := c.track(open)
		// A change of the pin ends no round, unless a Void has preceded the Seal of the leader's sum.
		if p.evaluation != open.Evaluation || p.pin.reported == makePinSnapshot(open.Pin) || p.phase >= phaseSealed && !open.Pin.IsUndecided() {
			p.evaluation = open.Evaluation
			c.early.reserved.Add(open.Evaluation, open)
			c.unassign(p)
			c.setPhase(p, phaseSigning)
		}
		c.followPin(p)
	case record.PhaseSealed:
		c.followSeal(c.track(open))
	default: // final, or back to waiting for approvers or for the agent
		if p := c.getTracked(open); p != nil {
			c.setPhase(p, phaseFinal)
			open.ObserverState = nil
			c.paymentCount--
			if open.Phase == record.PhaseApproved { // A waiting request restarts the signing, unless its bytes are outdated.
				c.intake.unchecked, p.waiters = append(c.intake.unchecked, p.waiters...), nil
			} else if len(p.waiters) > 0 {
				p.finishWaiters(ledger.Outcome{Payment: c.config.Ledger.DescribePayment(open)})
			}
			p.open, p.sealed, p.pin = nil, roundPosition{}, pinProgress{}
		}
	}
}

// followSeal takes a payment in record.PhaseSealed.
func (c *Coordinator) followSeal(p *payment) {
	p.evaluation = p.open.Evaluation
	c.barriers.addSeal(c.now, p)
	wasUndecided := p.pin.reported.state == record.PinOpen || p.pin.reported.state == record.PinClosed
	if p.pin.reported = makePinSnapshot(p.open.Pin); p.open.Seal.Direct == nil {
		p.pin.voteShares = nil
	}
	if p.sealed.round != nil && p.sealed.round.isDirect() != (p.open.Seal.Direct != nil) {
		p.sealed = roundPosition{} // A reported sum can have the R of that round, but not its mask.
	}
	if p.block == nil {
		c.unassign(p)
	} else if p.block.shareTimer == stoppedTimer || wasUndecided {
		p.block.shareTimer.start(c.now, c.computeShareTimeout(p))
	}
	if wasUndecided && p.phase >= phaseSealed { // Its votes may have opened it.
		return
	}
	if p.phase == phaseProposed { // Otherwise the fast shares may have gone to an earlier leader.
		c.startProbes(p, &p.fastShares, p.open.SealIndex, p.phaseStartedAt)
	}
	c.setPhase(p, phaseSealed)
}

package coordinator

import (
	"iter"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A policy edit waits for running rounds for at most gateRoundTripCount round trips, within these bounds. A Base
// payment with a stale seal needs three of them to propose its next one. If an earlier edit has already
// overtaken a payment, the upper bound is maxExtendedGateTimeout.
const (
	minGateTimeout         = 500 * time.Millisecond
	maxGateTimeout         = time.Second
	maxExtendedGateTimeout = 8 * time.Second
	gateRoundTripCount     = 4
)

// scope is what a policy edit affects: one wallet, or the whole business if wallet is empty.
type scope struct{ business, wallet string }

func (s scope) contains(request *logformat.Request) bool {
	return request.Business == s.business && (s.wallet == "" || request.Wallet == s.wallet)
}

// editGate holds policy edits until the running rounds in their scope are sealed, and holds new payments
// behind the edits. An edit invalidates every unsealed round (I5), so without gates a wallet that is
// edited more often than once per round would never sign. Gates affect only the order of the log.
type editGate struct {
	scope                      scope
	edits, payments            []*SubmittedRequest
	deadline, extendedDeadline time.Duration
	// unsealedCount is the number of payments in scope that are proposed but have no proposed seal yet.
	// No edit affects the members of a direct round, so those do not count.
	unsealedCount int
}

type editGates struct {
	closed  map[scope]*editGate
	ordered []*editGate
	// unappliedEdits counts the proposed calls in each scope that may change a verdict.
	unappliedEdits map[scope]int
}

func (g *editGates) countUnappliedEdit(request *logformat.Request, change int) {
	if request.Kind == logformat.DecidePayment || request.Kind == logformat.CancelPayment {
		return
	}
	key := scope{request.Business, request.Wallet}
	if g.unappliedEdits[key] += change; g.unappliedEdits[key] <= 0 {
		delete(g.unappliedEdits, key)
	}
}

func (g *editGates) followsUnappliedEdit(payment *logformat.Request) bool {
	return len(g.unappliedEdits) > 0 && g.unappliedEdits[scope{payment.Business, payment.Wallet}]+g.unappliedEdits[scope{business: payment.Business}] > 0
}

// setHold says whether edits wait for a proposed payment request.
func (g *editGates) setHold(submission *SubmittedRequest, holdsGate bool) {
	if submission.holdsGate && !holdsGate {
		g.countUnsealed(submission.Request, -1)
	} else if holdsGate && !submission.holdsGate {
		g.countUnsealed(submission.Request, 1)
	}
	submission.holdsGate = holdsGate
}

func newGates() editGates {
	return editGates{closed: make(map[scope]*editGate), unappliedEdits: make(map[scope]int)}
}

func (g *editGates) countUnsealed(request *logformat.Request, change int) {
	for held := range g.findClosed(request) {
		held.unsealedCount += change
	}
}

// findClosed returns the closed gates of a payment's wallet and of its business, in that order.
func (g *editGates) findClosed(request *logformat.Request) iter.Seq[*editGate] {
	return func(yield func(*editGate) bool) {
		if len(g.ordered) == 0 {
			return
		}
		for _, key := range [...]scope{{request.Business, request.Wallet}, {business: request.Business}} {
			if held := g.closed[key]; held != nil && !yield(held) {
				return
			}
		}
	}
}

// closeGate closes the gate of a scope. The unsealed payments of a scope are counted only while it has a gate,
// so a shard without policy edits does no counting.
func (c *Coordinator) closeGate(key scope) *editGate {
	roundTrip := c.service.config.Peers.GetView().PeakRoundTrip
	timeout := max(gateRoundTripCount*roundTrip, minGateTimeout)
	held := &editGate{scope: key, deadline: c.now + min(timeout, maxGateTimeout)}
	if held.extendedDeadline = held.deadline; timeout > maxGateTimeout {
		held.extendedDeadline = c.now + min(2*timeout, maxExtendedGateTimeout) // This allows for the overtaking edit, and for a second round.
	}
	for submission := range c.intake.proposed.All() {
		if submission.holdsGate && key.contains(submission.Request) {
			held.unsealedCount++
		}
	}
	for p := range c.listPayments(phaseSigning, phaseProposed) {
		if p.holdsGate && key.contains(p.evaluation.Request) {
			held.unsealedCount++
		}
	}
	c.gates.closed[key], c.gates.ordered = held, append(c.gates.ordered, held)
	return held
}

// admit sends a submission toward the log.
func (c *Coordinator) admit(submission *SubmittedRequest) {
	if c.intake.proposed.get(&submission.Request.Signature) != nil {
		c.proposeRequest(submission) // a retry joins the original, and must not close a gate again
	} else if !c.queueUpload(submission) {
		c.passGate(submission)
	}
}

// passGate proposes a submission or holds it at a gate. A freeze passes, since it is meant to stop rounds.
func (c *Coordinator) passGate(submission *SubmittedRequest) {
	request := submission.Request
	key := scope{request.Business, request.Wallet}
	switch kind := request.Kind; {
	case kind == logformat.PutBusiness || kind == logformat.PutWalletPolicy || mayAwaitPins(request) && c.mayHavePins():
		held := c.gates.closed[key]
		if held == nil {
			held = c.closeGate(key)
		}
		held.edits = append(held.edits, submission)
		return
	case kind == logformat.PutPayment:
		for held := range c.gates.findClosed(request) {
			held.payments = append(held.payments, submission)
			return
		}
	}
	c.proposeRequest(submission)
}

// hasOvertakenPayment reports whether a payment that holds the gate of key has an evaluation that is stale, or is not its first.
func (c *Coordinator) hasOvertakenPayment(key scope) bool {
	for p := range c.listPayments(phaseSigning, phaseProposed) {
		r := &p.open.Record
		if p.holdsGate && key.contains(p.evaluation.Request) && (r.EvaluationIndex > r.RequestIndex || !c.config.Ledger.IsCurrent(p.open)) {
			return true
		}
	}
	return false
}

func (c *Coordinator) mayHavePins() bool {
	_, hasRound := c.findOldestRoundTime()
	return hasRound || c.config.Ledger.HasPinnedPayments()
}

// awaitsPins reports whether one of the edits of held, such as a rotation, would have no effect before more payments are recorded.
func (c *Coordinator) awaitsPins(held *editGate) bool {
	return slices.ContainsFunc(held.edits, func(edit *SubmittedRequest) bool {
		return mayAwaitPins(edit.Request) && (c.hasUnappliedPin(held.scope) || c.config.Ledger.IsWaitingForPins(edit.Request))
	})
}

func mayAwaitPins(request *logformat.Request) bool {
	return request.Rotation != nil && request.Rotation.NewKey != nil || request.Reconciliation != nil
}

func (c *Coordinator) hasUnappliedPin(key scope) bool {
	return slices.ContainsFunc(c.early.pending, func(r *round) bool { return r.isDirect() && slices.ContainsFunc(r.requests[0].Verified, key.contains) })
}

func (c *Coordinator) releaseGates() {
	c.gates.ordered = slices.DeleteFunc(c.gates.ordered, func(held *editGate) bool {
		//guard:reject I5 sim.TestFrequentEditsDoNotStarveABasePaymentAtVeryLongRoundTrips
		if held.unsealedCount > 0 && c.now >= held.deadline && c.now < held.extendedDeadline && c.hasOvertakenPayment(held.scope) {
			held.deadline = held.extendedDeadline
		}
		//guard:reject I5 sim.TestFrequentEditsDoNotStarveAPayment
		if held.unsealedCount > 0 && c.now < held.deadline {
			return false
		}
		if c.now < held.deadline && c.awaitsPins(held) {
			c.HastenRecords()
			return false
		}
		delete(c.gates.closed, held.scope)
		for _, edit := range held.edits {
			c.proposeRequest(edit)
		}
		for _, payment := range held.payments {
			// It passes any other gate. Those of a wallet and of its business could otherwise hold it in turns, without end.
			c.proposeRequest(payment)
		}
		return true
	})
}

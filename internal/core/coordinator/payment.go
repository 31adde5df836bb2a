package coordinator

import (
	"math"
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

const noDeadline = time.Duration(math.MaxInt64)

// phase is how far the coordinator has taken a payment.
type phase uint8

const (
	phaseNew       phase = iota
	phaseSigning         // rounds are running
	phaseProposed        // a seal or an abort is on its way to the log
	phaseSealed          // mask shares are being collected
	phaseOpening         // a worker is opening and verifying
	phaseRecording       // the record is on its way to the log
	phaseFinal
)

// payment is the coordinator's state for one payment that is being signed or opened.
type payment struct {
	open           *ledger.Payment
	phase          phase
	phaseStartedAt time.Duration
	// evaluation is the one that rounds are for.
	evaluation *ledger.Evaluation
	keys       *ledger.KeyBatch
	// verified is the request, if this node has verified its signature.
	verified *logformat.Request
	waiters  []*SubmittedRequest
	// deadline is when to start another round or to ask for mask shares.
	deadline  time.Duration
	isChanged bool
	// holdsGate says that the payment counts in gate.unsealedCount.
	holdsGate bool

	// rounds holds the unfinished rounds, oldest first; after a seal, only the round that it came from.
	rounds       []*round
	attemptCount int
	// abandonedSigners are those of the latest round if that was abandoned, at abandonedAt.
	abandonedSigners cluster.OperatorSet
	abandonedAt      time.Duration
	// failureCounts holds, up to maxFailureCount, the rounds that each operator did not answer with a share.
	failureCounts [cluster.OperatorCount]uint8
	// earlyRound is set from the outcome of the payment's request until the next Process.
	earlyRound *earlyRound

	// seal is open.Seal from phaseSealed on.
	seal       *logformat.Seal
	fastShares shareSet
	// plainShares is nil until the first one arrives.
	plainShares *shareSet
	// isOpeningStalled says that an opening with plain shares has failed, so that the next one looks for the cause.
	isOpeningStalled bool
	// signedShares holds those of plainShares that have a valid signature. It is set with isOpeningStalled.
	signedShares *logformat.SignedMaskShares
	// diagnosisAt is the time from which an opening looks for that cause even if a mask share is still missing.
	// isDiagnosed says that the latest opening looked for it.
	diagnosisAt time.Duration
	isDiagnosed bool
	// result is set once the signature is known.
	result *api.Payment

	// These back waiters and rounds while they have one element.
	firstWaiter [1]*SubmittedRequest
	firstRound  [1]*round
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

// track returns the state for an open payment, which it creates on first use.
func (c *Coordinator) track(open *ledger.Payment) *payment {
	tracked := c.payments.get(open.ID)
	if tracked == nil {
		tracked, c.highestPayment = &payment{open: open}, max(c.highestPayment, open.ID)
		tracked.waiters = tracked.firstWaiter[:0]
		c.payments.insert(open.ID, tracked)
		c.ordered = append(c.ordered, tracked)
	}
	return tracked
}

func (c *Coordinator) markChanged(p *payment) {
	if !p.isChanged {
		p.isChanged, c.changed = true, append(c.changed, p)
	}
}

func (c *Coordinator) setPhase(p *payment, next phase) {
	if p.phase == phaseSigning {
		c.stopSigning(p)
	}
	if p.holdsGate {
		c.gates.countUnsealed(p.evaluation.Request, -1)
	}
	// Applying a seal that was made under an old policy only evaluates the payment again. Such a payment keeps
	// holding its gate, because an edit that passed meanwhile would make its next seal stale too.
	if p.holdsGate = next == phaseSigning || next == phaseProposed && !c.config.Ledger.IsCurrent(p.open); p.holdsGate {
		c.gates.countUnsealed(p.evaluation.Request, 1)
	}
	c.endPhase(p)
	p.phase, p.deadline = next, noDeadline
}

// HandlePayment follows a change of a payment in the ledger.
func (c *Coordinator) HandlePayment(open *ledger.Payment) {
	switch open.Phase {
	case record.PhaseSigning:
		if p := c.track(open); p.evaluation != open.Evaluation {
			p.evaluation = open.Evaluation
			c.setPhase(p, phaseSigning)
			p.rounds, p.attemptCount, p.deadline = p.firstRound[:0], 0, c.now
			c.markChanged(p)
		}
	case record.PhaseSealed:
		p := c.track(open)
		p.evaluation, p.seal = open.Evaluation, open.Seal
		c.startProbes(p)
		c.setPhase(p, phaseSealed)
		p.attemptCount = 0
		p.deadline = c.now + c.computeTimeout(p)
		c.barriers.sealed = append(c.barriers.sealed, p)
		c.markChanged(p)
	default: // final, or back to waiting for approvers or for the agent
		if p := c.payments.get(open.ID); p != nil {
			c.setPhase(p, phaseFinal)
			c.payments.remove(open.ID)
			if open.Phase == record.PhaseApproved { // A waiting request restarts the signing, unless its bytes are outdated.
				c.intake.unchecked, p.waiters = append(c.intake.unchecked, p.waiters...), nil
			} else if len(p.waiters) > 0 {
				p.finishWaiters(ledger.Outcome{Payment: open.Describe()})
			}
		}
	}
}

// advancePayment takes the next step for a payment that has changed or timed out.
func (c *Coordinator) advancePayment(p *payment) (err error) {
	c.abortIfObjected(p)
	if p.earlyRound != nil {
		c.adoptEarlyRound(p)
	}
	if p.phase != phaseSigning && p.phase != phaseSealed {
		return nil
	}
	if p.isOpeningStalled { // finding the faulty signer takes the dealings
		p.keys, err = c.config.Ledger.GetKeyBatch(p.evaluation.Key.Batch)
	} else if p.keys == nil || p.phase == phaseSigning { // An opening reads only what never changes.
		p.keys, err = c.config.Ledger.GetKeySummary(p.evaluation)
	}
	if err != nil {
		return err
	}
	if p.phase == phaseSealed {
		c.advanceOpening(p)
	} else if c.now >= p.deadline {
		c.startRound(p)
	}
	return nil
}

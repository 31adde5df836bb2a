package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A recovery commits all entries of its source, although the lost log may have replaced the last ones and signed
// a payment that they refuse. Their verdicts cannot change, because another replica may have applied them. So
// each such refusal is superseded by a second final event, with an unknown outcome. A stored request key never
// changes, so it still leads to the refusal, and a key with prefixSuperseded leads on from there.
// The lost log may also have refused, or signed in another round, a payment that those entries seal. Such a seal is
// discarded, unless the log has its signature.

// The superseding events are appended in steps. A step loads at most supersessionStepSize events and businesses.
// It looks for pendingRefusals in at most supersessionScanSize businesses, which costs one key lookup each.
// It runs only in an entry whose stamp is outside the log time's period of supersessionInterval milliseconds.
const (
	supersessionStepSize = 2500
	supersessionScanSize = 25_000
	supersessionInterval = 250
)

// pendingRefusals selects the refusals of a business that no step has visited. They already read as superseded.
type pendingRefusals struct{ startTime, lastSequence uint64 }

// supersessionProgress holds the count of businesses with pendingRefusals, and the number of the last visited business.
type supersessionProgress struct{ businessCount, lastBusiness uint32 }

// A dataLoss holds the LossTime of the recovery whose freezes have sequenceOffset.
type dataLoss struct{ startTime, sequenceOffset uint64 }

func (l *Ledger) applyDivergence(divergence *logformat.Divergence) {
	statement, signerCount := divergence.AppendStatement(nil, l.clusterID, l.shard), 0
	for operator := range cluster.AllOperators.All() {
		if l.manifest.VerifyStatement(operator, statement, divergence.Signatures[operator-1]) {
			signerCount++
		}
	}
	//guard:reject I1 TestDivergenceNeedsThreeSignaturesAndItsIndex
	if divergence.Index != l.head.Index || signerCount < cluster.Threshold {
		return
	}
	if divergence.LossTime == 0 || l.sequenceOffset == 0 {
		return
	}
	l.losses = append(l.losses, dataLoss{divergence.LossTime, l.sequenceOffset})
	if divergence.RefusalTime == 0 {
		return
	}
	//guard:effect I3 TestUncommittedSealIsNeverOpened
	l.discardSeals(divergence.RefusalTime)
	for number := uint32(1); number <= l.businessCount; number++ {
		if b := l.loadBusinessByNumber(number); b != nil && l.mayHaveLostPayments(b) {
			l.scheduleSupersession(b, divergence.RefusalTime)
		}
	}
}

// discardSeals gives an unknown outcome to each open payment that was sealed from startTime on.
func (l *Ledger) discardSeals(startTime uint64) {
	for _, p := range l.ListOpenPayments() {
		if p.Phase == PhaseSealed && uint64(p.record.DecidedAt) >= startTime && l.mayHaveLostPayments(p.business) {
			l.failSealedPayment(p, &policy.Refusal{Code: api.ReasonOutcomeUnknown})
		}
	}
}

// scheduleSupersession selects b's refusals from startTime on, and those that an earlier recovery has left pending.
func (l *Ledger) scheduleSupersession(b *business, startTime uint64) {
	if l.loadUnsignedSince(b, b.lastUnsigned, startTime) == nil {
		return
	}
	if earlier, isPending := l.loadPendingRefusals(b.number); isPending {
		startTime = min(startTime, earlier.startTime)
	} else {
		l.supersession.businessCount++
	}
	l.savePendingRefusals(b, pendingRefusals{startTime, b.lastUnsigned})
}

func (s *store) loadPendingRefusals(business uint32) (pending pendingRefusals, found bool) {
	found = s.decode(s.makeBusinessKey(prefixPendingRefusals, business), func(d *codec.Decoder) {
		pending = pendingRefusals{d.ReadUvarint(), d.ReadUvarint()}
	})
	return pending, found
}

func (l *Ledger) savePendingRefusals(b *business, pending pendingRefusals) {
	l.set(l.makeBusinessKey(prefixPendingRefusals, b.number), codec.AppendUvarints(nil, pending.startTime, pending.lastSequence))
}

// loadUnsignedSince returns nil if sequence is zero or its event precedes startTime.
func (l *Ledger) loadUnsignedSince(b *business, sequence, startTime uint64) *Event {
	if sequence != 0 {
		if event, _ := l.loadEvent(b, sequence); event != nil && uint64(event.Time) >= startTime {
			return event
		}
	}
	return nil
}

// runSupersessionStep serves the businesses round-robin. previousTime is the log time before the entry with stamp. No step
// runs in a recovery's entry, whose stamp is zero, for the reason given at endReservationsAfterLoss.
func (l *Ledger) runSupersessionStep(previousTime, stamp int64) {
	if stamp == 0 || previousTime/supersessionInterval == stamp/supersessionInterval {
		return
	}
	progress, budget := &l.supersession, supersessionStepSize
	for scanCount := 0; scanCount < supersessionScanSize && budget > 0 && progress.businessCount > 0 && l.err == nil; scanCount++ {
		progress.lastBusiness = progress.lastBusiness%l.businessCount + 1
		if pending, found := l.loadPendingRefusals(progress.lastBusiness); found {
			if b := l.loadBusinessByNumber(progress.lastBusiness); b != nil {
				budget = l.supersedeRefusals(b, pending, budget) - 1
			}
		}
	}
}

// supersedeRefusals visits at most budget events, newest first, and returns the remaining budget.
func (l *Ledger) supersedeRefusals(b *business, pending pendingRefusals, budget int) int {
	for ; budget > 0; budget-- {
		event := l.loadUnsignedSince(b, pending.lastSequence, pending.startTime)
		if event == nil {
			l.delete(l.makeBusinessKey(prefixPendingRefusals, b.number))
			l.supersession.businessCount--
			return budget
		}
		if event.isRefusal() && l.findSupersedingEvent(b, pending.lastSequence, event) == 0 {
			l.supersedeRefusal(b, pending.lastSequence, event)
		} else if event.Payment.hasUnknownOutcome() && event.Payment.Signers != 0 {
			//guard:effect I4 TestUncommittedSealIsNeverOpened
			l.chargeDiscardedSeal(b, pending.lastSequence, event)
		}
		pending.lastSequence = event.links.inBusiness
	}
	l.savePendingRefusals(b, pending)
	return 0
}

// supersedeRefusal charges the current day, because the other log may have signed a retry at any time before the recovery.
func (l *Ledger) supersedeRefusal(b *business, sequence uint64, event *Event) {
	w := l.loadWallet(b, event.Payment.Wallet)
	if w == nil {
		return
	}
	p, refusalCode := l.restorePayment(b, w, event.Payment), event.Payment.Refusal.Code
	p.record.EvaluationIndex, p.record.EvaluatedAt, p.record.DecidedAt = l.head.Index, l.head.Time, l.head.Time
	l.markOutcomeUnknown(p)
	p.record.Refusal.Detail = string(refusalCode)
	l.chargeRestoredPayment(p, event.Time)
	l.finishPayment(p)
	l.set(l.makeSerialKey(prefixSuperseded, b.number, sequence), codec.AppendUvarints(nil, b.eventCount))
}

// chargeDiscardedSeal charges the current time once, for the same reason. On the day of the seal, only the sliding windows lack it.
func (l *Ledger) chargeDiscardedSeal(b *business, sequence uint64, event *Event) {
	w := l.loadWallet(b, event.Payment.Wallet)
	if _, isCharged := l.get(l.makeSerialKey(prefixSuperseded, b.number, sequence)); w == nil || isCharged {
		return
	}
	if record := event.Payment; policy.GetNextMidnight(record.DecidedAt) <= l.head.Time {
		l.chargeRestoredPayment(l.restorePayment(b, w, record), record.DecidedAt)
	} else if record.usesBudget() {
		w.spending.ChargeWindows(w.policy, record.Intent.Amount, l.head.Time)
		l.markWalletDirty(w)
	}
	l.set(l.makeSerialKey(prefixSuperseded, b.number, sequence), nil)
}

// chargeRestoredPayment reads the fee, which a final record lacks, from p's transaction as of logTime.
func (l *Ledger) chargeRestoredPayment(p *Payment, logTime int64) {
	if accepted, reason := p.wallet.chain.Check(p.transaction, p.wallet.makeTransfer(&p.record.Intent), getWidestLimits(logTime)); reason == nil {
		p.fee = accepted.Fee
	}
	l.chargeUnknownOutcome(p)
}

func (r *PaymentRecord) hasUnknownOutcome() bool {
	return r.Status == api.StatusFailed && r.Refusal != nil && r.Refusal.Code == api.ReasonOutcomeUnknown
}

// SupersedesRefusal reports whether r replaces an earlier record that refused its request ID.
func (r *PaymentRecord) SupersedesRefusal() bool {
	return r.hasUnknownOutcome() && r.Refusal.Detail != ""
}

// isRefusal accepts a nil e.
func (e *Event) isRefusal() bool {
	return e != nil && e.Payment != nil && e.Payment.Status == api.StatusRefused
}

// isPendingRefusal reports whether the event at sequence is one of b's pendingRefusals. event may be nil.
func (s *store) isPendingRefusal(b *business, sequence uint64, event *Event) bool {
	if !event.isRefusal() {
		return false
	}
	pending, _ := s.loadPendingRefusals(b.number)
	return sequence <= pending.lastSequence && uint64(event.Time) >= pending.startTime
}

// checkNoPendingRefusals returns a retryable problem while b has pendingRefusals.
func (s *store) checkNoPendingRefusals(b *business) *api.Problem {
	if _, found := s.loadPendingRefusals(b.number); !found {
		return nil
	}
	return api.NewProblem(api.ProblemOverloaded, "a recovery is still recording the refusals of business %q as outcome_unknown: retry later", b.id)
}

// findSupersedingEvent returns the sequence of the event that supersedes the one at sequence, or zero. event may be nil.
func (s *store) findSupersedingEvent(b *business, sequence uint64, event *Event) (successor uint64) {
	if event.isRefusal() {
		s.decode(s.makeSerialKey(prefixSuperseded, b.number, sequence), func(d *codec.Decoder) { successor = d.ReadUvarint() })
	}
	return successor
}

// isSuperseded reads no key in a shard that has applied no logformat.Divergence.
func (r *Lister) isSuperseded(b *business, sequence uint64, event *Event) bool {
	return len(r.losses) > 0 && (r.findSupersedingEvent(b, sequence, event) != 0 || r.isPendingRefusal(b, sequence, event))
}

// wasSealedDuringLoss reports whether event precedes a recovery whose loss may have begun before its payment's seal.
func (r *Lister) wasSealedDuringLoss(event *Event) bool {
	return event.Payment.Signers != 0 && slices.ContainsFunc(r.losses, func(loss dataLoss) bool {
		return event.SequenceOffset < loss.sequenceOffset && uint64(event.Payment.DecidedAt) >= loss.startTime
	})
}

// describeChangeEvent is describeChange for a change that took effect. It adds LostSince to a recovery's freeze.
func (r *Lister) describeChangeEvent(event *Event) *api.Change {
	change := r.describeChange(event.Change, event.Time)
	if change == nil || event.Change.FreezeAll == nil {
		return change
	}
	startTime := uint64(event.Time)
	for _, loss := range r.losses {
		if loss.sequenceOffset == event.SequenceOffset {
			startTime = min(startTime, loss.startTime)
			change.LostSince = convertTime(int64(startTime))
		}
	}
	return change
}

package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// This file holds rule.Divergences. Only entries of version 3 have that command, but later ones finish its steps.
//
// A recovery commits all entries of its source, although the lost log may have replaced the last ones and signed
// a payment that they refuse. Their verdicts cannot change, because another replica may have applied them. So
// each such refusal is superseded by a second final event, with an unknown outcome. A stored request key never
// changes, so it still leads to the refusal, and a key with PrefixSuperseded leads on from there.
// The lost log may also have refused, or signed in another round, a payment that those entries seal. Such a seal is
// discarded, unless the log has its signature.

// The superseding events are appended in steps. A step loads at most supersessionStepSize events and businesses.
// It looks for PendingRefusals in at most supersessionScanSize businesses, which costs one key lookup each.
// It runs only in an entry whose timestamp is outside the log time's period of supersessionInterval milliseconds.
const (
	supersessionStepSize = 2500
	supersessionScanSize = 25_000
	supersessionInterval = 250
)

func (l *Ledger) applyDivergence(divergence *logformat.Divergence) {
	if !l.isSignedForThisEntry(l.store.Manifest, divergence.Index, divergence.AppendStatement(nil, l.store.ClusterID, l.store.Shard), &divergence.Signatures) {
		return
	}
	if divergence.LossTime == 0 || l.meta.SequenceOffset == 0 {
		return
	}
	l.meta.Losses = append(l.meta.Losses, record.DataLoss{StartTime: divergence.LossTime, SequenceOffset: l.meta.SequenceOffset})
	if divergence.RefusalTime == 0 {
		return
	}
	//guard:effect I3 TestDivergenceDiscardsUncommittedSeals
	l.discardSeals(divergence.RefusalTime)
	for number := uint32(1); number <= l.meta.BusinessCount; number++ {
		if b := l.store.LoadBusinessByNumber(number); b != nil && l.mayHaveLostPayments(b) {
			l.scheduleSupersession(b, divergence.RefusalTime)
		}
	}
}

// discardSeals gives an unknown outcome to each open payment that was sealed from StartTime on.
func (l *Ledger) discardSeals(startTime uint64) {
	for _, p := range l.ListOpenPayments() {
		if p.Phase == record.PhaseSealed && uint64(p.Record.DecidedAt) >= startTime && l.mayHaveLostPayments(p.Business) {
			l.failSealedPayment(p, &policy.Refusal{Code: api.ReasonOutcomeUnknown})
		}
	}
}

// scheduleSupersession selects b's refusals from StartTime on, and those that an earlier recovery has left pending.
func (l *Ledger) scheduleSupersession(b *state.Business, startTime uint64) {
	if l.loadUnsignedSince(b, b.LastUnsigned, startTime) == nil {
		return
	}
	if earlier, isPending := l.store.LoadPendingRefusals(b.Number); isPending {
		startTime = min(startTime, earlier.StartTime)
	} else {
		l.meta.Supersession.BusinessCount++
	}
	l.savePendingRefusals(b, state.PendingRefusals{StartTime: startTime, LastSequence: b.LastUnsigned})
}

func (l *Ledger) savePendingRefusals(b *state.Business, pending state.PendingRefusals) {
	//guard:effect I3 TestUncommittedRefusalsEndWithAnUnknownOutcome
	l.store.MarkDataLoss()
	l.store.Set(l.store.MakeBusinessKey(state.PrefixPendingRefusals, b.Number), codec.AppendUvarints(nil, pending.StartTime, pending.LastSequence))
}

// loadUnsignedSince returns nil if sequence is zero or its event precedes StartTime.
func (l *Ledger) loadUnsignedSince(b *state.Business, sequence, startTime uint64) *record.Event {
	if sequence != 0 {
		if event, _ := l.store.LoadEvent(b, sequence); event != nil && uint64(event.Time) >= startTime {
			return event
		}
	}
	return nil
}

// runSupersessionStep serves the businesses round-robin. previousTime is the log time before the entry with timestamp. No step
// runs in a recovery's entry, whose timestamp is zero, for the reason given at endReservationsAfterLoss.
func (l *Ledger) runSupersessionStep(previousTime, entryTimestamp int64) {
	if entryTimestamp == 0 || previousTime/supersessionInterval == entryTimestamp/supersessionInterval {
		return
	}
	progress, budget := &l.meta.Supersession, supersessionStepSize
	for scanCount := 0; scanCount < supersessionScanSize && budget > 0 && progress.BusinessCount > 0 && l.store.Err == nil; scanCount++ {
		progress.LastBusiness = progress.LastBusiness%l.meta.BusinessCount + 1
		if pending, found := l.store.LoadPendingRefusals(progress.LastBusiness); found {
			if b := l.store.LoadBusinessByNumber(progress.LastBusiness); b != nil {
				budget = l.supersedeRefusals(b, pending, budget) - 1
			}
		}
	}
}

// supersedeRefusals visits at most budget events, newest first, and returns the remaining budget.
func (l *Ledger) supersedeRefusals(b *state.Business, pending state.PendingRefusals, budget int) int {
	for ; budget > 0; budget-- {
		event := l.loadUnsignedSince(b, pending.LastSequence, pending.StartTime)
		if event == nil {
			l.store.Delete(l.store.MakeBusinessKey(state.PrefixPendingRefusals, b.Number))
			l.meta.Supersession.BusinessCount--
			return budget
		}
		if event.IsRefusal() && l.store.FindSupersedingEvent(b, pending.LastSequence, event) == 0 {
			l.supersedeRefusal(b, pending.LastSequence, event)
		} else if event.Payment.HasUnknownOutcome() && event.Payment.Signers != 0 {
			//guard:effect I4 TestDivergenceDiscardsUncommittedSeals
			l.chargeDiscardedSeal(b, pending.LastSequence, event)
		}
		pending.LastSequence = event.Links.InBusiness
	}
	l.savePendingRefusals(b, pending)
	return 0
}

// supersedeRefusal charges the current day, because the other log may have signed a retry at any time before the recovery.
func (l *Ledger) supersedeRefusal(b *state.Business, sequence uint64, event *record.Event) {
	w := l.store.LoadWallet(b, event.Payment.Wallet)
	if w == nil {
		return
	}
	p, refusalCode := l.store.RestorePayment(b, w, event.Payment), event.Payment.Refusal.Code
	p.Record.EvaluationIndex, p.Record.EvaluatedAt, p.Record.DecidedAt = l.meta.Head.Index, l.meta.Head.Time, l.meta.Head.Time
	l.markOutcomeUnknown(p)
	p.Record.Refusal.Detail = string(refusalCode)
	l.chargeRestoredPayment(p, event.Time)
	l.finishPayment(p)
	l.store.Set(l.store.MakeSerialKey(state.PrefixSuperseded, b.Number, sequence), codec.AppendUvarints(nil, b.EventCount))
}

// chargeDiscardedSeal charges the current time once, for the same reason. On the day of the seal, only the sliding windows lack it.
func (l *Ledger) chargeDiscardedSeal(b *state.Business, sequence uint64, event *record.Event) {
	w := l.store.LoadWallet(b, event.Payment.Wallet)
	if _, isCharged := l.store.Get(l.store.MakeSerialKey(state.PrefixSuperseded, b.Number, sequence)); w == nil || isCharged {
		return
	}
	if record := event.Payment; policy.GetNextMidnight(record.DecidedAt) <= l.meta.Head.Time {
		l.chargeRestoredPayment(l.store.RestorePayment(b, w, record), record.DecidedAt)
	} else if record.UsesBudget() {
		w.Spending.ChargeWindows(w.Policy, record.Intent.Amount, l.meta.Head.Time)
		l.markWalletDirty(w)
	}
	l.store.Set(l.store.MakeSerialKey(state.PrefixSuperseded, b.Number, sequence), nil)
}

func (l *Ledger) chargeRestoredPayment(p *Payment, logTime int64) {
	p.Fee = readFee(p, logTime)
	l.chargeUnknownOutcome(p)
}

package query

import (
	"slices"
	"sort"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// isSuperseded reads no key in a shard that has applied no logformat.Divergence.
func (r *Lister) isSuperseded(b *state.Business, sequence uint64, event *record.Event) bool {
	return len(r.meta.Losses) > 0 && (r.store.FindSupersedingEvent(b, sequence, event) != 0 || r.store.IsPendingRefusal(b, sequence, event))
}

// wasSealedDuringLoss reports whether event precedes a recovery whose loss may have begun before its payment's seal.
func (r *Lister) wasSealedDuringLoss(event *record.Event) bool {
	return event.Payment.Signers != 0 && slices.ContainsFunc(r.meta.Losses, func(loss record.DataLoss) bool {
		return event.SequenceOffset < loss.SequenceOffset && uint64(event.Payment.DecidedAt) >= loss.StartTime
	})
}

// describeLosses adds to payment, which describes the final event at sequence, what other logs may have done with its request ID.
func (r *Lister) describeLosses(b *state.Business, sequence uint64, event *record.Event, payment *api.Payment) {
	if len(r.meta.Losses) == 0 && b.GetLastChange(api.ChangeReconciliation) == 0 {
		return
	}
	if event.IsRefusal() && b.IsBeforeRecovery(sequence) {
		state.MarkBeforeRecovery(payment)
	}
	isEvaluatedBefore := event.Payment.EvaluationIndex < b.Fields.GetUint(record.TagRecoveryIndex)
	payment.MayHaveOtherSignature = event.Payment.Signers != 0 && isEvaluatedBefore || r.wasSealedDuringLoss(event)
	if !payment.MayHaveOtherSignature && !payment.HasUnknownOutcome() {
		return
	}
	r.spend(2*pointReadCost, 0)
	wallet := state.WalletKey{BusinessNumber: b.Number, ID: payment.Wallet}
	latest, _ := r.store.LoadListedRequest(wallet, payment.RequestID)
	lost, _ := r.store.LoadLostRequest(wallet, payment.RequestID)
	payment.LostTransactionIDs = latest.TransactionIDs
	for _, listed := range lost.Listed { // These precede rule.Offsets.
		if len(listed.ID) > 0 && !slices.ContainsFunc(latest.TransactionIDs, listed.HasID) {
			payment.LostTransactionIDs = append(payment.LostTransactionIDs, listed.ID)
		}
	}
}

// describeChangeEvent is DescribeChange for a change that took effect. It adds LostSince to a recovery's freeze.
func (r *Lister) describeChangeEvent(event *record.Event) *api.Change {
	change := r.store.DescribeChange(event.Change, event.Time)
	if change == nil || event.Change.FreezeAll == nil {
		return change
	}
	startTime := uint64(event.Time)
	for _, loss := range r.meta.Losses {
		if loss.SequenceOffset == event.SequenceOffset {
			startTime = min(startTime, loss.StartTime)
			change.LostSince = record.ConvertTime(int64(startTime))
		}
	}
	return change
}

// countEventsAddedBefore returns the number of b's events that existed before unixMilli. Those that a recovery appends have
// the time of the last surviving entry, but their sequence offset is the recovery's own time in microseconds, unless it is false.
func (r *Lister) countEventsAddedBefore(b *state.Business, unixMilli int64) uint64 {
	isPlausible := int64(r.meta.SequenceOffset/1000) <= r.now+api.MaxClockSkew.Milliseconds()
	return uint64(sort.Search(int(b.EventCount), func(index int) bool {
		event, _ := r.store.LoadEvent(b, uint64(index+1))
		return event == nil || event.Time >= unixMilli || isPlausible && int64(event.SequenceOffset/1000) >= unixMilli
	}))
}

// sequenceLimit exceeds every sequence number.
const sequenceLimit = 1 << 53

// countEventsThrough returns the number of b's events up to the sequence number after. A number from before the latest
// recovery is a problem, because a log that this one knows nothing of may have given it to another event.
func (r *Lister) countEventsThrough(b *state.Business, after uint64) (uint64, *api.Problem) {
	switch offset := r.meta.SequenceOffset; {
	case after == 0 || offset == 0 || after >= sequenceLimit:
		return min(after, b.EventCount), nil
	case after >= offset && after <= offset+b.EventCount:
		return after - offset, nil
	default:
		return 0, api.NewProblem(api.ProblemVersionConflict,
			"after is %d, but a recovery has renumbered the events as %d to %d: "+
				"continue with after=0, and expect events that you already have", after, offset+1, offset+b.EventCount)
	}
}

package ledger

import (
	"sort"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/wire"
)

// A recovery can lose events whose sequence numbers consumers hold as cursors. So the nonce of its freeze is its
// time in Unix microseconds, and is added to the sequence numbers of all later events in the shard. Those exceed
// every lost one, even after two recoveries from one backup, because no business has an event in each microsecond.
const (
	// minSequenceOffset excludes the nonces from before wire.EntryVersion3, which were log indexes.
	minSequenceOffset = 1 << 48
	// maxNonceTime and nonceDivisor keep the offset below (1 + 5/8)·2^52, whatever nonces the operators sign. That
	// leaves 10^15 events before a sequence number is no longer exact in a float64.
	maxNonceTime = 1 << 52
	nonceDivisor = 8
	// sequenceLimit exceeds every sequence number.
	sequenceLimit = 1 << 53
)

// getSequenceOffset returns the SequenceOffset of the next event. It never decreases.
func (m *metadata) getSequenceOffset() uint64 { return m.sequenceOffset }

// raiseSequenceOffset takes an operator's previous and new nonce. If a false time has put the offset ahead of
// nonce, it grows with the time between the two, so that each operator can exhaust only its own part of the range.
func (m *metadata) raiseSequenceOffset(previous, nonce uint64) {
	switch previous, nonce = min(previous, maxNonceTime), min(nonce, maxNonceTime); {
	case m.version < wire.EntryVersion3 || nonce < minSequenceOffset:
	case nonce > m.sequenceOffset:
		m.sequenceOffset = nonce
	default:
		m.sequenceOffset += (nonce - previous) / nonceDivisor
	}
}

// acceptRecoveryNonce stores the nonce of signed and returns true, if it is new and its operator has signed statement.
func (l *Ledger) acceptRecoveryNonce(signed wire.FreezeAll, statement []byte) bool {
	//guard:reject I1 TestFreezeAll only=l.
	if !signed.Operator.IsValid() || signed.Nonce <= l.freezeNonces[signed.Operator-1] ||
		!l.manifest.VerifyStatement(signed.Operator, statement, signed.Signature) {
		return false
	}
	l.raiseSequenceOffset(l.freezeNonces[signed.Operator-1], signed.Nonce)
	l.freezeNonces[signed.Operator-1] = signed.Nonce
	return true
}

// ChooseFreezeNonce returns the nonce for operator's wire.FreezeAll or wire.Renumbering in a recovery at the time now.
func (l *Ledger) ChooseFreezeNonce(operator cluster.Operator, now time.Time) uint64 {
	return max(uint64(max(now.UnixMicro(), minSequenceOffset)), l.freezeNonces[operator-1]+1)
}

// A renumberedPeriod holds the events from the log time startTime up to a recovery. Another log may have given their
// numbers to other events, so they take that recovery's sequenceOffset. A cursor then shows which log it is from.
type renumberedPeriod struct{ startTime, sequenceOffset uint64 }

// renumberedPeriods is only appended to, so a Lister can share it.
type renumberedPeriods []renumberedPeriod

// getSequence returns the sequence number in the API of the event at position.
func (periods renumberedPeriods) getSequence(event *Event, position uint64) uint64 {
	offset := event.SequenceOffset
	for _, period := range periods {
		if uint64(event.Time) >= period.startTime {
			offset = max(offset, period.sequenceOffset)
		}
	}
	return offset + position
}

// checkEventCursor returns a problem if the consumer that holds after may have followed another log than this one, and
// would miss or repeat events. count is the result of countEventsThrough.
func (r *Lister) checkEventCursor(b *business, after, count uint64) *api.Problem {
	if last := r.sequenceOffset + b.eventCount; r.sequenceOffset > 0 && after > last && after < sequenceLimit {
		return api.NewProblem(api.ProblemVersionConflict,
			"after is %d, but the last sequence number is %d, so it is from a history that a recovery has dropped: "+
				"continue with after=0, and expect events that you already have", after, last)
	}
	if len(r.renumbered) == 0 || count == b.eventCount {
		return nil
	}
	// The next event's original number is at most after only if that event was renumbered.
	if next, _ := r.loadEvent(b, count+1); next == nil || after <= next.SequenceOffset+count {
		return nil
	}
	var previousSequence uint64
	if count > 0 {
		if previous, _ := r.loadEvent(b, count); previous != nil {
			previousSequence = r.renumbered.getSequence(previous, count)
		}
	}
	if after == previousSequence {
		return nil
	}
	return api.NewProblem(api.ProblemVersionConflict,
		"after is %d, but a recovery may have replaced the events that follow %d: "+
			"continue with after=%[2]d, and expect events that you already have under new sequence numbers", after, previousSequence)
}

// countEventsThrough returns the number of b's events whose sequence number in the API is at most sequence.
func (r *Lister) countEventsThrough(b *business, sequence uint64) uint64 {
	isAfter := func(position uint64) bool {
		event, _ := r.loadEvent(b, position)
		return event == nil || r.renumbered.getSequence(event, position) > sequence
	}
	offset := r.sequenceOffset
	if offset == 0 {
		return min(sequence, b.eventCount)
	}
	// A cursor from after the latest recovery needs no search.
	if count := min(sequence-offset, b.eventCount); sequence > offset && (count == b.eventCount || isAfter(count+1)) {
		return count
	}
	return uint64(sort.Search(int(b.eventCount), func(index int) bool { return isAfter(uint64(index) + 1) }))
}

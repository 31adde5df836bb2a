package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// Calls arrive in any order and any number of times, so an approver's decisions on a payment are ordered by
// their timestamps. A timestamp from a clock that is ahead would then block a retraction or a rejection for
// minutes, so those two may also be ordered by log time. These rules apply from entry version 3 on.

const (
	// clockTolerance is the number of milliseconds by which a correct clock may be ahead of log time.
	clockTolerance = 1000
	// maxRecentDeciders bounds the keys with a decision on one payment whose timestamp is still accepted.
	maxRecentDeciders = 10 * api.MaxApprovers
	// maxDecisionFingerprints bounds DecisionTimes.fingerprints.
	maxDecisionFingerprints = 8
)

func getDecisionFingerprint(request *logformat.Request) uint64 {
	return uint64(binary.BigEndian.Uint32(request.Signature[:]))
}

func mayHaveAccepted(t *record.DecisionTimes, request *logformat.Request) bool {
	return request.Timestamp <= t.EvictedTimestamp || slices.Contains(t.Fingerprints, getDecisionFingerprint(request))
}

// addFingerprint must follow add for the same decision.
func addFingerprint(t *record.DecisionTimes, request *logformat.Request) {
	switch {
	case mayHaveAccepted(t, request):
	case len(t.Fingerprints) < maxDecisionFingerprints:
		t.Fingerprints = append(t.Fingerprints, getDecisionFingerprint(request))
	default:
		t.Fingerprints, t.EvictedTimestamp = nil, t.LatestTimestamp
	}
}

func isAhead(timestamp, now int64) bool { return timestamp > now+clockTolerance }

func addDecision(t *record.DecisionTimes, decision api.Decision, timestamp, now int64) {
	if !isAhead(timestamp, now) {
		t.SignedAt = max(t.SignedAt, timestamp)
	} else if timestamp > t.LatestTimestamp {
		t.SignedAt = max(t.SignedAt, now)
	}
	//guard:effect I1 TestRetractionVoidsEveryEarlierApproval
	t.LatestTimestamp = max(t.LatestTimestamp, timestamp)
	if decision == api.DecisionRetract {
		t.RetractionTimestamp, t.VoidTimestamp = max(t.RetractionTimestamp, timestamp), t.LatestTimestamp
	}
}

// isVoid reports whether a decision with timestamp is older than one that t has seen.
func isVoid(t *record.DecisionTimes, decision api.Decision, timestamp, now int64) bool {
	if decision == api.DecisionApprove {
		return timestamp <= t.VoidTimestamp
	}
	if decision == api.DecisionRetract && timestamp <= t.RetractionTimestamp {
		return true
	}
	return timestamp < t.LatestTimestamp && (timestamp < t.SignedAt || isAhead(timestamp, now))
}

func findDecisionTimes(p *Payment, approver api.Key) *record.DecisionTimes {
	if index := slices.IndexFunc(p.Decisions, func(t record.DecisionTimes) bool { return t.Approver == approver }); index >= 0 {
		return &p.Decisions[index]
	}
	return nil
}

func addDecisionTime(p *Payment, approver api.Key, decision api.Decision, timestamp, now int64) {
	if findDecisionTimes(p, approver) == nil {
		p.Decisions = append(p.Decisions, record.DecisionTimes{Approver: approver})
	}
	addDecision(findDecisionTimes(p, approver), decision, timestamp, now)
}

// orderDecision records the time of a decision on a reserved payment, or returns a problem if the decision
// would undo a later one.
func (l *Ledger) orderDecision(p *Payment, request *logformat.Request) *api.Problem {
	now, hasApproved := l.meta.Head.Time, record.HasCaller(p.Record.Approvals, request.Key)
	p.Decisions = slices.DeleteFunc(p.Decisions, func(t record.DecisionTimes) bool { return t.GetExpiry() <= now })
	l.markPaymentDirty(p)
	hasEffect := request.Decision == api.DecisionReject || hasApproved != (request.Decision == api.DecisionApprove)
	isStop := hasEffect && request.Decision != api.DecisionApprove
	switch times := findDecisionTimes(p, request.Key); {
	//guard:reject I7 TestRecentDecidersAreBounded
	case times == nil && len(p.Decisions) >= maxRecentDeciders && !isStop:
		return newQuotaExceeded(p.Decisions[0].GetExpiry()-now, "%d keys have decided on payment %q in the last minutes", maxRecentDeciders, request.RequestID)
	//guard:reject I1 TestDecisionsOfOneClockTakeEffectInTheirOrder
	case times != nil && hasEffect && isVoid(times, request.Decision, request.Timestamp, now):
		problem := api.NewProblem(api.ProblemVersionConflict, "key %s decided on payment %q as of %d, and %s %d is not later: decide again",
			request.Key, request.RequestID, times.LatestTimestamp, api.HeaderTimestamp, request.Timestamp)
		problem.LatestTimestamp = times.LatestTimestamp
		return problem
	}
	addDecisionTime(p, request.Key, request.Decision, request.Timestamp, now)
	addFingerprint(findDecisionTimes(p, request.Key), request)
	return nil
}

// recordLateDecision takes a decision or a cancellation that finds p signing. It changes no verdict, but p may
// not be sealed: a retraction must then void a late approval too, and p must not survive a late stop.
func (l *Ledger) recordLateDecision(p *Payment, request *logformat.Request) {
	times := findDecisionTimes(p, request.Key)
	switch {
	case request.Kind == logformat.DecidePayment && times != nil && isVoid(times, request.Decision, request.Timestamp, l.meta.Head.Time):
	case request.Decision != api.DecisionApprove:
		//guard:effect I1 TestStopDuringSigningPreventsAReturnToApproved
		p.HasLateStop = true
	case times != nil || len(p.Decisions) < maxRecentDeciders:
		addDecisionTime(p, request.Key, request.Decision, request.Timestamp, l.meta.Head.Time)
	}
	l.markPaymentDirty(p)
}

// deriveDecisionTimes runs at the switch to entry version 3, and takes the order from the stored calls.
func (l *Ledger) deriveDecisionTimes() {
	for _, entry := range l.deadlines {
		p, r := entry.payment, &entry.payment.Record
		addCalls := func(calls []logformat.SignedCall, decision api.Decision) {
			for _, call := range calls {
				if call.Timestamp >= l.meta.Head.Time-api.MaxClockSkew.Milliseconds() {
					addDecisionTime(p, call.Key, decision, call.Timestamp, l.meta.Head.Time)
					times := findDecisionTimes(p, call.Key)
					times.EvictedTimestamp = times.LatestTimestamp // The record has no fingerprints.
					l.markPaymentDirty(p)
				}
			}
		}
		addCalls(r.RetractedApprovals, api.DecisionApprove)
		addCalls(r.Retractions, api.DecisionRetract)
		addCalls(r.Approvals, api.DecisionApprove)
	}
}

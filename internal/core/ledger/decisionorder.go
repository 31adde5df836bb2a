package ledger

import (
	"encoding/binary"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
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
	// maxDecisionFingerprints bounds decisionTimes.fingerprints.
	maxDecisionFingerprints = 8
)

// decisionTimes summarizes the decisions of one approver on one open payment.
type decisionTimes struct {
	approver api.Key
	// latestTimestamp is the greatest timestamp of all its decisions, and retractionTimestamp of its retractions.
	latestTimestamp, retractionTimestamp int64
	// voidTimestamp is latestTimestamp as of the last retraction. Approvals up to it are void.
	voidTimestamp int64
	// signedAt is like latestTimestamp, but has log time in place of each timestamp that was ahead of it.
	signedAt int64
	// fingerprints identifies its accepted decisions, except some with a timestamp up to evictedTimestamp.
	fingerprints     []uint64
	evictedTimestamp int64
}

func getDecisionFingerprint(request *logformat.Request) uint64 {
	return uint64(binary.BigEndian.Uint32(request.Signature[:]))
}

func (t *decisionTimes) mayHaveAccepted(request *logformat.Request) bool {
	return request.Timestamp <= t.evictedTimestamp || slices.Contains(t.fingerprints, getDecisionFingerprint(request))
}

// addFingerprint must follow add for the same decision.
func (t *decisionTimes) addFingerprint(request *logformat.Request) {
	switch {
	case t.mayHaveAccepted(request):
	case len(t.fingerprints) < maxDecisionFingerprints:
		t.fingerprints = append(t.fingerprints, getDecisionFingerprint(request))
	default:
		t.fingerprints, t.evictedTimestamp = nil, t.latestTimestamp
	}
}

func isAhead(timestamp, now int64) bool { return timestamp > now+clockTolerance }

func (t *decisionTimes) add(decision api.Decision, timestamp, now int64) {
	if !isAhead(timestamp, now) {
		t.signedAt = max(t.signedAt, timestamp)
	} else if timestamp > t.latestTimestamp {
		t.signedAt = max(t.signedAt, now)
	}
	//guard:effect I1 TestRetractionVoidsEveryEarlierApproval
	t.latestTimestamp = max(t.latestTimestamp, timestamp)
	if decision == api.DecisionRetract {
		t.retractionTimestamp, t.voidTimestamp = max(t.retractionTimestamp, timestamp), t.latestTimestamp
	}
}

// isVoid reports whether a decision with timestamp is older than one that t has seen.
func (t *decisionTimes) isVoid(decision api.Decision, timestamp, now int64) bool {
	if decision == api.DecisionApprove {
		return timestamp <= t.voidTimestamp
	}
	if decision == api.DecisionRetract && timestamp <= t.retractionTimestamp {
		return true
	}
	return timestamp < t.latestTimestamp && (timestamp < t.signedAt || isAhead(timestamp, now))
}

func (t *decisionTimes) getExpiry() int64 {
	return t.latestTimestamp + api.MaxClockSkew.Milliseconds() + 1
}

func (p *Payment) findDecisionTimes(approver api.Key) *decisionTimes {
	if index := slices.IndexFunc(p.decisions, func(t decisionTimes) bool { return t.approver == approver }); index >= 0 {
		return &p.decisions[index]
	}
	return nil
}

func (p *Payment) addDecisionTime(approver api.Key, decision api.Decision, timestamp, now int64) {
	if p.findDecisionTimes(approver) == nil {
		p.decisions = append(p.decisions, decisionTimes{approver: approver})
	}
	p.findDecisionTimes(approver).add(decision, timestamp, now)
}

// orderDecision records the time of a decision on a reserved payment, or returns a problem if the decision
// would undo a later one.
func (l *Ledger) orderDecision(p *Payment, request *logformat.Request) *api.Problem {
	now, hasApproved := l.head.Time, hasCaller(p.record.Approvals, request.Key)
	p.decisions = slices.DeleteFunc(p.decisions, func(t decisionTimes) bool { return t.getExpiry() <= now })
	l.markPaymentDirty(p)
	hasEffect := request.Decision == api.DecisionReject || hasApproved != (request.Decision == api.DecisionApprove)
	isStop := hasEffect && request.Decision != api.DecisionApprove
	switch times := p.findDecisionTimes(request.Key); {
	//guard:reject I7 TestRecentDecidersAreBounded
	case times == nil && len(p.decisions) >= maxRecentDeciders && !isStop:
		return newQuotaExceeded(p.decisions[0].getExpiry()-now, "%d keys have decided on payment %q in the last minutes", maxRecentDeciders, request.RequestID)
	//guard:reject I1 TestDecisionsOfOneClockTakeEffectInTheirOrder
	case times != nil && hasEffect && times.isVoid(request.Decision, request.Timestamp, now):
		problem := api.NewProblem(api.ProblemVersionConflict, "key %s decided on payment %q as of %d, and %s %d is not later: decide again",
			request.Key, request.RequestID, times.latestTimestamp, api.HeaderTimestamp, request.Timestamp)
		problem.LatestTimestamp = times.latestTimestamp
		return problem
	}
	p.addDecisionTime(request.Key, request.Decision, request.Timestamp, now)
	p.findDecisionTimes(request.Key).addFingerprint(request)
	return nil
}

// recordLateDecision takes a decision or a cancellation that finds p signing. It changes no verdict, but p may
// not be sealed: a retraction must then void a late approval too, and p must not survive a late stop.
func (l *Ledger) recordLateDecision(p *Payment, request *logformat.Request) {
	times := p.findDecisionTimes(request.Key)
	switch {
	case request.Kind == logformat.DecidePayment && times != nil && times.isVoid(request.Decision, request.Timestamp, l.head.Time):
	case request.Decision != api.DecisionApprove:
		//guard:effect I1 TestStopDuringSigningPreventsAReturnToApproved
		p.hasLateStop = true
	case times != nil || len(p.decisions) < maxRecentDeciders:
		p.addDecisionTime(request.Key, request.Decision, request.Timestamp, l.head.Time)
	}
	l.markPaymentDirty(p)
}

// deriveDecisionTimes runs at the switch to entry version 3, and takes the order from the stored calls.
func (l *Ledger) deriveDecisionTimes() {
	for _, entry := range l.deadlines {
		p, r := entry.payment, &entry.payment.record
		addCalls := func(calls []logformat.SignedCall, decision api.Decision) {
			for _, call := range calls {
				if call.Timestamp >= l.head.Time-api.MaxClockSkew.Milliseconds() {
					p.addDecisionTime(call.Key, decision, call.Timestamp, l.head.Time)
					times := p.findDecisionTimes(call.Key)
					times.evictedTimestamp = times.latestTimestamp // The record has no fingerprints.
					l.markPaymentDirty(p)
				}
			}
		}
		addCalls(r.RetractedApprovals, api.DecisionApprove)
		addCalls(r.Retractions, api.DecisionRetract)
		addCalls(r.Approvals, api.DecisionApprove)
	}
}

// callOrder is what an open payment remembers so that no delayed or replayed call undoes a later one.
type callOrder struct {
	// conflictTimestamp is the greatest timestamp of a PUT that had other bytes, or found the payment pending approval.
	conflictTimestamp int64
	// approvalCount is the number of times that approvers have moved the payment to PhaseApproved.
	approvalCount uint64
	// hasLateStop says that a retraction, a rejection or a cancellation found the payment signing.
	hasLateStop bool
	decisions   []decisionTimes
}

func (o *callOrder) hasCallOrder() bool {
	return o.conflictTimestamp != 0 || o.approvalCount != 0 || o.hasLateStop || len(o.decisions) != 0
}

func (o *callOrder) appendCallOrder(data []byte) []byte {
	data = codec.AppendUvarints(codec.AppendBool(data, o.hasLateStop), uint64(o.conflictTimestamp), o.approvalCount, uint64(len(o.decisions)))
	for _, t := range o.decisions {
		data = codec.AppendUvarints(append(data, t.approver[:]...),
			uint64(t.latestTimestamp), uint64(t.retractionTimestamp), uint64(t.voidTimestamp), uint64(t.signedAt))
		data = codec.AppendUvarints(codec.AppendUvarints(data, uint64(t.evictedTimestamp), uint64(len(t.fingerprints))), t.fingerprints...)
	}
	return data
}

func (o *callOrder) readCallOrder(d *codec.Decoder) {
	o.hasLateStop, o.conflictTimestamp, o.approvalCount = d.ReadBool(), int64(d.ReadUvarint()), d.ReadUvarint()
	o.decisions = make([]decisionTimes, d.ReadCount(len(api.Key{})))
	for i := range o.decisions {
		t := &o.decisions[i]
		d.ReadFixed(t.approver[:])
		t.latestTimestamp, t.retractionTimestamp = int64(d.ReadUvarint()), int64(d.ReadUvarint())
		t.voidTimestamp, t.signedAt = int64(d.ReadUvarint()), int64(d.ReadUvarint())
		t.evictedTimestamp = int64(d.ReadUvarint())
		for range d.ReadCount(1) {
			t.fingerprints = append(t.fingerprints, d.ReadUvarint())
		}
	}
}

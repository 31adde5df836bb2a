package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"math"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A signed request stays valid for minutes, and anyone who saw it can send it again after the state has
// changed in its favor. So a caller gets a definite error only once the log remembers the request, and
// 429, which promises nothing, if there is no room for that. journal/rejected-requests.md has the design.

// The limits on the rejections that a shard remembers at one time. An unauthorized key has no role in the business
// or wallet that it called. Such keys have a separate limit, because anyone can make a key. The businesses
// share MaxRejectionsPerShard and MaxUnauthorizedRejections by hasFairShare.
const (
	MaxRejectionsPerKey       = 1000
	MaxRejectionsPerBusiness  = 5000
	MaxRejectionsPerShard     = 50_000
	MaxUnauthorizedRejections = 4000
	// A request with a future timestamp stays until that time has passed, so it must not use the room of others.
	MaxFutureRejections       = 2000
	MaxFutureRejectionsPerKey = 20
)

const (
	// Beyond maxSingleRejections, one rejection of an unauthorized key covers all its requests to that business or
	// wallet whose timestamps share an interval. A revoked agent thus keeps getting 403 at any rate.
	maxSingleRejections = 100
	// These are in milliseconds.
	rejectionInterval      = 5000
	rejectionSweepInterval = 60_000
	// An unauthorized key's group is firstUnauthorizedGroup plus one byte of the hash of the business ID that it called.
	// It does not depend on whether that business exists, which an unauthorized key must not learn.
	firstUnauthorizedGroup = 1 << 31
	// platformGroup holds the requests of platform keys. Business numbers start at 1.
	platformGroup = 0
	// futureGroup holds the requests whose timestamps were too far ahead.
	futureGroup = math.MaxUint32
)

type rejection struct {
	caller api.Key
	// group is the number of the business in which caller had a role, platformGroup, an unauthorized key's group or futureGroup.
	group     uint32
	expiresAt int64
	code      api.ProblemCode
}

// rejectionTable holds all stored rejections in memory, so that a payment needs no read for them.
type rejectionTable struct {
	byKey             map[state.IndexKey]rejection
	countByCaller     map[api.Key]int
	countByGroup      map[uint32]int
	unauthorizedCount int
	// nextExpiry is the earliest ExpiresAt, or zero if the table is empty.
	nextExpiry int64
}

func (t *rejectionTable) add(key state.IndexKey, r rejection) {
	t.byKey[key], t.nextExpiry = r, selectEarlier(t.nextExpiry, r.expiresAt)
	t.count(r, 1)
}

func (t *rejectionTable) count(r rejection, delta int) {
	addCount(t.countByCaller, r.caller, delta)
	addCount(t.countByGroup, r.group, delta)
	if isUnauthorizedGroup(r.group) {
		t.unauthorizedCount += delta
	}
}

func isUnauthorizedGroup(group uint32) bool {
	return group >= firstUnauthorizedGroup && group != futureGroup
}

func (t *rejectionTable) hasRoom(caller api.Key, group uint32) bool {
	switch {
	case t.countByCaller[caller] >= MaxRejectionsPerKey:
		return false
	case group == futureGroup:
		return t.countByCaller[caller] < MaxFutureRejectionsPerKey && t.countByGroup[group] < MaxFutureRejections
	case isUnauthorizedGroup(group):
		return hasFairShare(t.countByGroup[group], t.unauthorizedCount, MaxUnauthorizedRejections)
	}
	return t.countByGroup[group] < MaxRejectionsPerBusiness && hasFairShare(t.countByGroup[group], len(t.byKey)-t.unauthorizedCount, MaxRejectionsPerShard)
}

// find returns the rejection that covers request.
func (t *rejectionTable) find(request *logformat.Request) (r rejection, found bool) {
	if t.countByCaller[request.Key] == 0 {
		return r, false
	}
	if r, found = t.byKey[makeSingleRejectionKey(request)]; !found {
		r, found = t.byKey[makeIntervalRejectionKey(request)]
	}
	return r, found
}

// selectEarlier returns the earlier of two times. A time of zero means never, and so counts as the later
// one.
func selectEarlier(a, b int64) int64 { return min(cmp.Or(a, b), cmp.Or(b, a)) }

// makeSingleRejectionKey identifies request by its signature, which only the key's holder can vary.
func makeSingleRejectionKey(request *logformat.Request) state.IndexKey {
	var buffer [128]byte
	return state.MakeIndexKey(state.PrefixRejection, append(append(append(buffer[:0], 0), request.Key[:]...), request.Signature[:]...))
}

func makeIntervalRejectionKey(request *logformat.Request) state.IndexKey {
	var buffer [512]byte
	data := binary.AppendVarint(append(append(buffer[:0], 1), request.Key[:]...), request.Timestamp/rejectionInterval)
	return state.MakeIndexKey(state.PrefixRejection, codec.AppendBytes(codec.AppendBytes(data, request.Business), request.Wallet))
}

func (l *Ledger) loadRejections() {
	l.rejections = rejectionTable{byKey: map[state.IndexKey]rejection{}, countByCaller: map[api.Key]int{}, countByGroup: map[uint32]int{}}
	l.store.Scan(l.store.MakeKey(state.PrefixRejection), nil, false, func(stored, value []byte) bool {
		return l.store.DecodeValue(stored, value, func(d *codec.Decoder) {
			r := rejection{group: uint32(d.ReadUvarint()), expiresAt: int64(d.ReadUvarint()), code: api.ProblemCode(d.ReadString())}
			d.ReadFixed(r.caller[:])
			var key state.IndexKey
			copy(key[:], stored)
			l.rejections.add(key, r)
		})
	})
}

// expireRejections forgets the requests whose timestamps are no longer accepted.
func (l *Ledger) expireRejections() {
	t := &l.rejections
	if t.nextExpiry == 0 || l.meta.Head.Time < t.nextExpiry {
		return
	}
	t.nextExpiry = 0
	for key, r := range t.byKey { // The order is immaterial.
		if r.expiresAt > l.meta.Head.Time {
			t.nextExpiry = selectEarlier(t.nextExpiry, r.expiresAt)
			continue
		}
		delete(t.byKey, key)
		t.count(r, -1)
		l.store.Delete(l.store.CopyIndexKey(key))
	}
}

// checkNotRejected returns a problem if request, which would now take effect, was rejected before.
// If only its interval was, its key has gained a role since, and the code of that rejection would be false.
func (l *Ledger) checkNotRejected(request *logformat.Request) *api.Problem {
	problem := l.describeRejection(request)
	if problem == nil || !l.hasRule(rule.RejectionGroups) {
		return problem
	}
	if _, isSingle := l.rejections.byKey[makeSingleRejectionKey(request)]; isSingle {
		return problem
	}
	return newQuotaExceeded(rejectionInterval-request.Timestamp%rejectionInterval,
		"key %s sent many requests without a role, so none whose %s is in the same %d ms as %d takes effect: sign the request again after that interval",
		request.Key, api.HeaderTimestamp, rejectionInterval, request.Timestamp)
}

// RejectedBeforeDetail is part of the detail of a problem that repeats a remembered rejection.
const RejectedBeforeDetail = "was rejected before and never takes effect; sign it again with the current time"

// describeRejection returns the problem of the rejection that covers request, or nil.
func (l *Ledger) describeRejection(request *logformat.Request) *api.Problem {
	r, found := l.rejections.find(request)
	if !found {
		return nil
	}
	problem := api.NewProblem(r.code, "the request with %s %d "+RejectedBeforeDetail,
		api.HeaderTimestamp, request.Timestamp)
	if _, coversInterval := l.rejections.byKey[makeIntervalRejectionKey(request)]; coversInterval {
		problem.Detail += ", but at least 5 s later: the key sent many requests without a role, so that interval is rejected as a whole"
	} else if request.Kind == logformat.PutWithdrawal && r.code == api.ProblemVersionConflict {
		problem.Detail += ", but first ask the other admins: this vote may predate an admin's freeze"
	}
	if !isDefinite(problem) && r.group != futureGroup { // The leader chose the code.
		return api.NewProblem(api.ProblemForbidden, "%s", problem.Detail)
	}
	return problem
}

// isDefinite reports whether problem tells its caller that the request has no effect.
func isDefinite(problem *api.Problem) bool {
	return problem != nil && problem.Status != 0 && problem.Code != api.ProblemUnauthenticated &&
		problem.Code != api.ProblemOverloaded && problem.Code != api.ProblemQuotaExceeded && problem.Code != api.ProblemUnavailable
}

// UnrecordedRejectionPrefix precedes the rejection's code in the detail of the 429 that replaces it.
const UnrecordedRejectionPrefix = "this request would be rejected as "

// planRejection decides how to record the rejection of request, and returns the group whose limit it
// counts against. isNeeded is false if the rejection is recorded already, or if that limit is reached. In
// the second case, overload is the problem to return.
func (l *Ledger) planRejection(request *logformat.Request, code api.ProblemCode) (group uint32, isNeeded bool, overload *api.Problem) {
	if _, found := l.rejections.find(request); found {
		return 0, false, nil
	}
	untilNextExpiry := l.rejections.nextExpiry - max(l.meta.Head.Time, l.clusterTime)
	if code == api.ProblemUnauthenticated {
		if !l.rejections.hasRoom(request.Key, futureGroup) {
			return 0, false, newQuotaExceeded(untilNextExpiry, "%s %d is more than %s ahead of the cluster's time: correct the client's clock",
				api.HeaderTimestamp, request.Timestamp, api.MaxClockSkew)
		}
		return futureGroup, true, nil
	}
	b := l.store.LoadBusiness(request.Business)
	if w := l.store.LoadWallet(b, request.Wallet); b.HasRole(request.Key, state.RoleAdmin|state.RoleApprover) || w != nil && w.Policy.IsAgent(request.Key, l.meta.Head.Time) {
		group = b.Number
	} else if l.hasRule(rule.RejectionGroups) && l.store.IsPlatformKey(request.Key) {
		group = platformGroup
	} else {
		group = firstUnauthorizedGroup + uint32(sha256.Sum256([]byte(request.Business))[31])
	}
	if !l.rejections.hasRoom(request.Key, group) {
		return 0, false, newQuotaExceeded(untilNextExpiry, UnrecordedRejectionPrefix+"%s, and too many were rejected in the last minutes", code)
	}
	return group, true, nil
}

// rememberRejection makes sure that request never takes effect, or returns the problem that says why it cannot.
func (l *Ledger) rememberRejection(request *logformat.Request, code api.ProblemCode) *api.Problem {
	group, isNeeded, overload := l.planRejection(request, code)
	if !isNeeded {
		return overload
	}
	key := makeSingleRejectionKey(request)
	if isUnauthorizedGroup(group) && l.rejections.countByCaller[request.Key] >= maxSingleRejections {
		key = makeIntervalRejectionKey(request)
	}
	// The expiry is rounded up to the next sweep, so a rejection that covers an interval outlasts every
	// timestamp in it.
	expiresAt := ((request.Timestamp+api.MaxClockSkew.Milliseconds())/rejectionSweepInterval + 1) * rejectionSweepInterval
	l.rejections.add(key, rejection{request.Key, group, expiresAt, code})
	l.store.SetShared(key[:], append(codec.AppendBytes(codec.AppendUvarints(nil, uint64(group), uint64(expiresAt)), code), request.Key[:]...))
	l.verdicts = append(append(l.verdicts, verdictRejection), key[:]...)
	return nil
}

// applyRejection records a request that the leader rejected without proposing it. If there is room to
// record it, the waiting caller gets a problem with command.Code.
func (l *Ledger) applyRejection(command *logformat.Rejection) {
	request := &command.Request
	problem := checkTimestamp(request, l.meta.Head.Time)
	if problem == nil || IsFromFuture(request, l.meta.Head.Time) {
		problem = l.rememberRejection(request, command.Code)
	}
	if l.store.Err == nil && l.observer.AwaitsRequest(&request.Signature) {
		l.observer.HandleOutcome(&request.Signature, Outcome{Problem: cmp.Or(problem, l.describeRejection(request))})
	}
}

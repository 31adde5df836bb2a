package ledger

import (
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// GuaranteedShare is the number of items that a business may have in a table of its shard, however full
// the others have made it.
const GuaranteedShare = 100

// hasFairShare reports whether a business with ownCount items may add one to a shared table. It may hold
// as many as are still free, so heavy users leave room for light ones.
func hasFairShare(ownCount, totalCount, capacity int) bool {
	return ownCount < max(capacity-totalCount, GuaranteedShare)
}

// decisionPollInterval is the wait, in milliseconds, for a quota that has room again whenever a person decides.
const decisionPollInterval = 60_000

// newQuotaExceeded returns the problem of a quota that has no room for waitMilliseconds.
func newQuotaExceeded(waitMilliseconds int64, format string, arguments ...any) *api.Problem {
	problem := api.NewProblem(api.ProblemQuotaExceeded, format, arguments...)
	problem.RetryAfter = time.Duration(max(waitMilliseconds, 0)) * time.Millisecond
	return problem
}

// The limits on the bytes that a business's admin requests add to the log and the state in a UTC day.
const (
	MaxChangeBytesPerDay = 512 << 20
	// ReservedChangeBytes is what each key may use even beyond MaxChangeBytesPerDay, up to twice that limit
	// in all. So admins who lack a quorum cannot block the change that removes them.
	ReservedChangeBytes = MaxChangeBytesPerDay / api.MaxAdmins
	// UrgentChangeBytes is what each key may send beyond those limits, once for each urgency.
	UrgentChangeBytes = 64 << 20
	// maxRepeatedBytes bounds the large requests of a key that is no admin, and so can only repeat the business policy.
	maxRepeatedBytes = 32 << 20
	// recordOverhead is charged for each request, each stored change and each new wallet's key.
	recordOverhead = 1 << 10
	// maxLoggedCopies bounds how often one large signed request enters the log. Only its first copy is
	// charged, because anyone who has seen a request can send it again.
	maxLoggedCopies = 4
)

// loadChangeBytes returns a total of b. owner is a key, a request's signature, or empty for the business.
func (l *Ledger) loadChangeBytes(b *state.Business, owner []byte) (total policy.DayTotal[uint64], key state.IndexKey) {
	key = state.MakeWalletIndexKey(state.PrefixChangeBytes, state.WalletKey{BusinessNumber: b.Number}, owner)
	l.store.Decode(l.store.CopyIndexKey(key), total.Read)
	return total, key
}

func (l *Ledger) getChangeBytes(b *state.Business, owner []byte, now int64) uint64 {
	total, _ := l.loadChangeBytes(b, owner)
	return total.Get(now)
}

func (l *Ledger) addChangeBytes(b *state.Business, owner []byte, size int) {
	if l.hasRule(rule.ChangeQuota) {
		total, key := l.loadChangeBytes(b, owner)
		total.Add(uint64(size), l.meta.Head.Time)
		l.store.SetShared(key[:], total.Append(nil))
	}
}

func measureRequest(request *logformat.Request) (size int, isLarge bool) {
	bodySize := len(request.GetSignedCall().Body)
	return bodySize + recordOverhead, bodySize > api.MaxPaymentBodySize
}

// chargeRequest charges b for an admin request. IsStored says that it is a new vote or takes effect. A large
// request is charged even otherwise, for its bytes in the log.
func (l *Ledger) chargeRequest(b *state.Business, request *logformat.Request, isStored bool) {
	size, isLarge := measureRequest(request)
	isCharged := isStored
	if isLarge {
		isCharged = l.getChangeBytes(b, request.Signature[:], l.meta.Head.Time) == 0
		l.addChangeBytes(b, request.Signature[:], size)
	}
	if isCharged && l.isOutsideQuota(b, request) {
		l.addChangeBytes(b, request.Key[:], size)
	} else if isCharged {
		if !l.hasChangeQuota(b, request) {
			l.addChangeBytes(b, makeReserveOwner(request.Key, l.classifyUrgency(b, request)), size)
		}
		l.addChangeBytes(b, nil, size)
		l.addChangeBytes(b, request.Key[:], size)
	}
}

// isOutsideQuota reports whether request counts only against maxRepeatedBytes, so that its key cannot block b's admins.
func (l *Ledger) isOutsideQuota(b *state.Business, request *logformat.Request) bool {
	//guard:require I7 TestOnlyAdminsUseTheChangeQuota only=HasRole
	return l.hasRule(rule.AdminOnlyQuota) && !b.HasRole(request.Key, state.RoleAdmin)
}

// chargeSender charges request's key for what b's total has grown by since it was previousTotal. A small
// request can store many policies.
func (l *Ledger) chargeSender(b *state.Business, request *logformat.Request, previousTotal uint64) {
	if size := l.getChangeBytes(b, nil, l.meta.Head.Time) - previousTotal; size > 0 && l.hasRule(rule.SenderQuota) {
		l.addChangeBytes(b, request.Key[:], int(size))
	}
}

func makeReserveOwner(key api.Key, class urgency) []byte { return append(key[:], byte(class)) }

// getChangeLimit returns the limit on b's total that applies to request.
func (l *Ledger) getChangeLimit(b *state.Business, request *logformat.Request) uint64 {
	if l.fitsChangeTotal(b, request, request.Key[:], ReservedChangeBytes) {
		return 2 * MaxChangeBytesPerDay
	}
	return MaxChangeBytesPerDay
}

// fitsChangeTotal reports whether request keeps the total of owner within limit.
func (l *Ledger) fitsChangeTotal(b *state.Business, request *logformat.Request, owner []byte, limit uint64) bool {
	size, _ := measureRequest(request)
	return l.getChangeBytes(b, owner, l.getRequestTime(request))+uint64(size) <= limit
}

func (l *Ledger) hasChangeQuota(b *state.Business, request *logformat.Request) bool {
	return l.fitsChangeTotal(b, request, nil, l.getChangeLimit(b, request))
}

// hasUrgentQuota reports whether request may exceed b's quota.
func (l *Ledger) hasUrgentQuota(b *state.Business, request *logformat.Request) bool {
	class := l.classifyUrgency(b, request)
	_, isLarge := measureRequest(request)
	return class == urgencyRemoval && !isLarge ||
		class != urgencyNone && l.fitsChangeTotal(b, request, makeReserveOwner(request.Key, class), UrgentChangeBytes)
}

// checkChangeQuota returns a problem if an admin request exceeds its business's quota. A freeze is exempt:
// it stores a policy only after another change has lifted the previous freeze or authorized a withdrawal.
func (l *Ledger) checkChangeQuota(request *logformat.Request, check state.ChangeCheck) *api.Problem {
	b, now := check.Business, l.getRequestTime(request)
	size, isLarge := measureRequest(request)
	isFree := isFreeze(request) || !isLarge && (check.IsInEffect || check.Problem != nil)
	if b == nil || isFree || !l.hasRule(rule.ChangeQuota) {
		return nil
	}
	if isLarge && l.getChangeBytes(b, request.Signature[:], now) >= uint64(maxLoggedCopies*size) {
		return api.NewProblem(api.ProblemOverloaded, "the request with %s %d was sent %d times: sign it again with the current time",
			api.HeaderTimestamp, request.Timestamp, maxLoggedCopies)
	}
	isCharged := l.hasRule(rule.SenderQuota) && isLarge && l.getChangeBytes(b, request.Signature[:], now) > 0
	if l.isOutsideQuota(b, request) {
		//guard:require I7 TestOnlyAdminsUseTheChangeQuota only=fitsChangeTotal
		if isCharged || l.fitsChangeTotal(b, request, request.Key[:], maxRepeatedBytes) {
			return nil
		}
		return newQuotaExceeded(policy.GetNextMidnight(now)-now,
			"key %s is no admin of business %q, and has used its %d bytes for this UTC day: the policy that it sent is in force", request.Key, b.ID, maxRepeatedBytes)
	}
	if isCharged || l.hasChangeQuota(b, request) || l.hasUrgentQuota(b, request) {
		return nil
	}
	used, limit := l.getChangeBytes(b, nil, now), l.getChangeLimit(b, request)
	return newQuotaExceeded(policy.GetNextMidnight(now)-now,
		"the changes of business %q have used %d of their %d bytes for this UTC day, and this one has %d: "+
			"send it again after 00:00 UTC, or from an admin who has sent less than %d bytes today; a freeze or the removal of a key is still accepted",
		b.ID, used, limit, size, ReservedChangeBytes)
}

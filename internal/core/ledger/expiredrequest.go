package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// ExpiredRequestQuery has the ExpiredRequestState of an authentic request, which may be unparsed.
type ExpiredRequestQuery struct{ Request *logformat.Request }

// ExpiredRequestState says what the log knows of a request whose timestamp has expired by the cluster's time.
type ExpiredRequestState uint8

// The values of ExpiredRequestState.
const (
	// ExpiredOutcomeUnknown also covers a request that was executed, and a caller without a role.
	ExpiredOutcomeUnknown ExpiredRequestState = iota
	// ExpiredAwaitsLogTime says that a copy could still be executed, until the leader has appended another entry.
	ExpiredAwaitsLogTime
	// ExpiredUnexecuted says that no copy has been executed, and none can be.
	ExpiredUnexecuted
)

func (q ExpiredRequestQuery) execute(l *Ledger, now int64) (any, error) {
	defer l.store.ClearPendingRead()
	request, skew := q.Request, api.MaxClockSkew.Milliseconds()
	const anyRole = state.FullReadRoles | state.RoleApprover | state.RoleAgent
	b, w, problem := l.store.Authorize(request.Key, anyRole, request.Business, request.Wallet, l.startRead(now))
	// A log that a recovery has lost may have executed the request.
	recoveryTime := int64(l.meta.SequenceOffset / 1000)
	switch {
	//guard:reject I3 TestExpiredRequestFromBeforeARecoveryHasAnUnknownOutcome only=recoveryTime
	case problem != nil && !l.store.IsPlatformKey(request.Key), recoveryTime != 0 && request.Timestamp-skew <= recoveryTime+skew:
		return ExpiredOutcomeUnknown, l.store.Err
	//guard:reject I3 TestExpiredRequestIsUnexecutedOnlyOnceLogTimeHasPassedIt
	case request.Timestamp >= l.meta.Head.Time-skew:
		l.awaitedTime = min(request.Timestamp+skew+1, now)
		return ExpiredAwaitsLogTime, l.store.Err
	}
	isExecuted, err := l.HasExecuted(request)
	if request.Kind == logformat.PutPayment && w != nil {
		isExecuted = l.findPayment(b, w, state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, request.RequestID)) != nil
	}
	//guard:reject I3 TestExpiredRequestIsUnexecutedOnlyOnceLogTimeHasPassedIt only=isExecuted
	if err != nil || l.store.Err != nil || isExecuted {
		return ExpiredOutcomeUnknown, l.store.Err
	}
	return ExpiredUnexecuted, nil
}

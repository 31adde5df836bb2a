package ledger

import (
	"cmp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// A platform key may only restrict payments. So its requests make no policy version, which would void the admins' votes
// and withdrawals, and use none of a business's quotas.
//
// Each request names the revision that it replaces, and the hash of its signature is the next one. Nobody can predict
// that, so a node cannot obtain a request that becomes valid after a later one. journal/platform-restrictions.md has the design.

// checkRestriction returns isDone unless request must be executed. It changes no state.
func (l *Ledger) checkRestriction(request *logformat.Request) (a answer, isDone bool) {
	//guard:reject I1 TestOnlyCurrentPlatformKeysRestrict
	if problem := l.store.AuthorizePlatform(request.Key); problem != nil {
		return answer{problem: problem}, true
	}
	var previous, revision api.Hash
	switch a.business = l.store.LoadBusiness(request.Business); {
	//guard:reject I1 TestInvalidChangeOfDeniedPayeesHasNoEffect only=Shard
	case request.DeniedPayees != nil && request.Shard != l.store.Shard:
		return answer{problem: api.NewProblem(api.ProblemInvalidRequest, "shard is %d: expected %d", request.Shard, l.store.Shard)}, true
	case request.DeniedPayees != nil:
		previous, revision = request.DeniedPayees.Previous, l.store.DeniedRevision
	case a.business == nil:
		return answer{problem: l.store.ExplainMissingBusiness(request.Key, request.Business)}, true
	default:
		previous, revision = request.Suspension.Previous, a.business.Suspension.Revision
	}
	if revision == hashSignature(request) {
		return a, true
	}
	//guard:reject I5 TestOldPlatformRequestDoesNotUndoANewerOne
	if previous != revision {
		return answer{problem: api.NewProblem(api.ProblemVersionConflict, "previous is %s: expected %s, the current revision", previous, revision)}, true
	}
	return a, false
}

// applyRestriction executes a suspension, a resumption or a change of the denied payees whose signature is valid.
func (l *Ledger) applyRestriction(request *logformat.Request) answer {
	a, isDone := l.checkRestriction(request)
	if isDone {
		return a
	}
	//guard:reject I1 TestRejectedSuspensionNeverTakesEffect
	if problem := l.checkNotRejected(request); problem != nil {
		return answer{problem: problem}
	}
	if request.DeniedPayees != nil {
		return answer{problem: l.changeDeniedPayees(request)}
	}
	l.changeSuspension(a.business, request)
	return a
}

func (l *Ledger) changeDeniedPayees(request *logformat.Request) *api.Problem {
	change := request.DeniedPayees
	//guard:reject I5 TestConfirmationHoldsForOneRecovery
	if id := l.meta.Fields.GetUint(record.TagUnconfirmedRecovery); change.ConfirmedRecovery != nil && *change.ConfirmedRecovery != id {
		return api.NewProblem(api.ProblemVersionConflict, "confirmed_recovery is %d: expected %d, the current unconfirmed_recovery", *change.ConfirmedRecovery, id)
	}
	next := l.store.DeniedPayees.Apply(change.Add, change.Remove)
	//guard:reject I7 TestInvalidChangeOfDeniedPayeesHasNoEffect
	if next.List.Len() > api.MaxDeniedPayees {
		return api.NewProblem(api.ProblemInvalidRequest, "the list would have %d denied payees: expected at most %d", next.List.Len(), api.MaxDeniedPayees)
	}
	//guard:reject I1 TestInvalidChangeOfDeniedPayeesHasNoEffect
	if next.Hash != cmp.Or(change.Hash, next.Hash) {
		return api.NewProblem(api.ProblemVersionConflict, "hash is %s, but the list would have %s: read the list again", change.Hash, next.Hash)
	}
	if change.ConfirmedRecovery != nil {
		l.meta.Fields = l.meta.Fields.WithUint(record.TagUnconfirmedRecovery, 0)
	}
	l.store.SetDeniedPayees(next, hashSignature(request))
	l.restrictionIndex = l.meta.Head.Index
	return nil
}

func (l *Ledger) changeSuspension(b *state.Business, request *logformat.Request) {
	next := request.GetSuspension()
	if next.IsSuspended != b.Suspension.IsSuspended || next.IsSuspended && next.Reason != b.Suspension.Reason {
		c := record.NewSuspensionChange(b.ID, next)
		c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
		l.commitChange(b, c)
	}
	next.Revision = hashSignature(request)
	b.Suspension, l.restrictionIndex = *next, l.meta.Head.Index
	l.store.SaveSuspension(b)
}

// isRestricted reports whether the platform has stopped p since its evaluation.
func (l *Ledger) isRestricted(p *Payment) bool {
	//guard:require I1 TestPlatformCannotStopAWithdrawal only=Withdrawal
	return p.Record.EvaluationIndex <= l.restrictionIndex && p.Record.Withdrawal == nil &&
		l.store.CheckRestrictions(p.Business, p.Wallet, &p.Record.Intent, chain.Account{}) != nil
}

// requirePlatformConfirmation follows a recovery's freeze. Only the platform knows whether the lost log had a restriction.
// Before rule.PlatformConfirmations, a platform that has sent this shard none is not asked.
func (l *Ledger) requirePlatformConfirmation() {
	usesRestrictions := l.hasRule(rule.PlatformConfirmations) || l.store.DeniedRevision != api.Hash{}
	for number := uint32(1); number <= l.meta.BusinessCount && !usesRestrictions; number++ {
		b := l.store.LoadBusinessByNumber(number)
		usesRestrictions = b != nil && b.Suspension.Revision != api.Hash{}
	}
	if l.hasRule(rule.PlatformConfirmations) {
		l.meta.Fields = l.meta.Fields.WithUint(record.TagMayHaveLostBusinesses, 1)
	}
	if usesRestrictions {
		//guard:effect I5 TestRecoveryStopsPaymentsUntilThePlatformConfirms
		l.meta.Fields = l.meta.Fields.WithUint(record.TagUnconfirmedRecovery, max(l.meta.SequenceOffset, 1))
	}
}

// AwaitsPlatform returns api.ReplicaStatus.AwaitsPlatform.
func (l *Ledger) AwaitsPlatform() bool {
	return l.meta.Fields.GetUint(record.TagUnconfirmedRecovery) != 0
}

// checkRestrictionsConfirmed applies to new payments and dry runs. A recovery leaves no reservation.
func (l *Ledger) checkRestrictionsConfirmed() *api.Problem {
	//guard:reject I5 TestRecoveryStopsPaymentsUntilThePlatformConfirms
	if l.AwaitsPlatform() {
		return api.NewProblem(api.ProblemReconciliationRequired,
			"shard %d may have lost suspensions or denied payees in a recovery: repeat the call once the platform has run `cuvane platform confirm-restrictions`", l.store.Shard)
	}
	return nil
}

// GetDeniedPayeesHash returns api.ReplicaStatus.DeniedPayeesHash.
func (l *Ledger) GetDeniedPayeesHash() api.Hash {
	if l.store.DeniedPayees.List.Len() == 0 {
		return api.Hash{}
	}
	return l.store.DeniedPayees.Hash
}

// GetSuspension returns a business's suspension to platform keys, and to its admins and readers.
func (l *Ledger) GetSuspension(caller api.Key, businessID string, now int64) (*api.Suspension, error) {
	l.startRead(now)
	b := l.store.LoadBusiness(businessID)
	if b == nil || !l.store.IsPlatformKey(caller) && !b.HasRole(caller, state.FullReadRoles) {
		return nil, l.store.CheckRead(l.store.ExplainMissingBusiness(caller, businessID))
	}
	return new(b.Suspension), l.store.Err
}

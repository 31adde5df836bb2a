package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// applyChange executes an admin request whose signature is valid. RequestKey is its hash.
//
// A signed request stays valid for minutes, and anyone who saw it can send it again. So the ledger
// remembers each one that could later have another effect than it had: a freeze that may be lifted, and a
// vote. Entry version 1, which has no rejections, also remembers an edit whose version was too early.
func (l *Ledger) applyChange(request *logformat.Request, requestKey state.IndexKey) answer {
	l.recordPossession(request)
	check := l.checkChange(request)
	_, isReplay := l.store.Get(requestKey[:])
	//guard:require I5 TestFreezeOfAFrozenTargetEndsWithdrawals TestReplayedFreezeHasNoSecondEffect only=isReplay
	if !isReplay && l.canRenewFreeze(check.Business, request) {
		check.IsInEffect = false
	}
	if check.Problem == nil && !check.IsInEffect {
		//guard:effect I1 TestRejectedRequestNeverTakesEffect
		check.Problem = l.checkNotRejected(request)
	}
	if check.Problem == nil && !check.IsInEffect {
		//guard:reject I4 TestRotationWaitsForThePinsOfItsKeys TestListThatNamesAPinnedPaymentWaits
		if problem := l.checkNoBlockingPayment(request); problem != nil {
			return answer{problem: problem}
		}
	}
	if problem := l.checkChangeQuota(request, check); problem != nil {
		return answer{problem: problem}
	}
	b := check.Business
	if b != nil && !isFreeze(request) {
		l.chargeRequest(b, request, check.Problem == nil && !check.IsInEffect && !isReplay)
	}
	// These requests name no policy version, so one that changes nothing now could take effect if it were
	// replayed later.
	isRepeatable := isFreeze(request) || request.Kind == logformat.PutWithdrawal || request.Kind == logformat.RotateAgent || request.Batch != nil
	a := answer{problem: check.Problem, business: b}
	switch {
	case b == nil && check.Problem == nil:
		return answer{business: l.createBusiness(request)}
	case b == nil || check.IsInEffect && !isRepeatable:
		return a
	}
	defer l.chargeSender(b, request, l.getChangeBytes(b, nil, l.meta.Head.Time))
	switch {
	case check.Problem != nil || check.IsInEffect:
	case !isFreeze(request):
		a = l.voteForChange(b, l.selectChange(b, request), request, isReplay)
	//guard:reject I5 TestReplaysHaveNoEffect
	case isReplay:
		a.problem = newReplayConflict(request)
	default:
		l.applyFreeze(b, request)
	}
	if a.problem == nil || a.problem.Code == api.ProblemVersionConflict && !l.hasRule(rule.RememberedRejections) {
		l.store.Set(requestKey[:], nil)
	}
	return a
}

func newReplayConflict(request *logformat.Request) *api.Problem {
	return api.NewProblem(api.ProblemVersionConflict,
		"the request with %s %d was executed before, and the policy has changed since; sign it again to repeat it, with a new %s if it has one",
		api.HeaderTimestamp, request.Timestamp, api.CallIDParameter)
}

func newChange(request *logformat.Request) *record.Change {
	switch request.Kind {
	case logformat.PutBusiness:
		return record.NewBusinessChange(request.Business, request.BusinessPolicy)
	case logformat.PutWalletPolicy:
		return record.NewWalletChange(request.Business, request.Wallet, request.WalletPolicy)
	case logformat.PutWithdrawal:
		return record.NewWithdrawalChange(request.Business, request.Wallet, request.RequestID, request.Withdrawal)
	case logformat.CloseWallet:
		return record.NewChange(api.ChangeCloseWallet, request.Business, request.Wallet, nil)
	case logformat.RotateAgent:
		return record.NewRotationChange(request.Business, request.Rotation)
	case logformat.SendWalletBatch:
		return record.NewBatchChange(request.Business, request.Batch)
	case logformat.ReconcileBusiness:
		return record.NewReconciliationChange(request.Business, request.Reconciliation)
	default:
		return record.NewCreationChange(request.Business, request.Wallets)
	}
}

func (l *Ledger) createBusiness(request *logformat.Request) *state.Business {
	l.meta.BusinessCount++
	b := state.NewBusiness(request.Business, l.meta.BusinessCount)
	b.EventHead = record.StartEventChain(l.store.ClusterID, b.ID)
	l.store.Set(l.store.MakeBusinessKey(state.PrefixBusinessID, b.Number), codec.AppendBytes(nil, b.ID))
	c := newChange(request)
	c.Required, c.Calls = 1, []logformat.SignedCall{request.GetSignedCall()}
	l.commitChange(b, c)
	//guard:effect I3 TestDroppedSealOfALostBusinessIsConsumedAtItsCreation
	l.consumeSealsOfLostBusiness(b, request)
	return b
}

func (l *Ledger) applyFreezeAll(freeze logformat.FreezeAll) {
	if !l.acceptRecoveryNonce(freeze, freeze.AppendStatement(nil, l.store.ClusterID, l.store.Shard)) {
		return
	}
	l.hasAppliedFreezeAll = true
	for number := range l.meta.BusinessCount {
		// A frozen business gets a new version too, which tells its admins and voids a pending unfreeze.
		if b := l.store.LoadBusinessByNumber(number + 1); b != nil {
			c := l.newFreezeChange(b, "")
			c.FreezeAll = &freeze
			l.commitChange(b, c)
		}
	}
	if l.hasRule(rule.UnknownOutcomes) {
		//guard:effect I3 TestRecoveryEndsOpenPaymentsWithAnUnknownOutcome
		l.endReservations()
		l.markUnfinishedWallets()
	}
}

// describeChangeInEffect returns the answer to an admin request that has taken effect.
func (l *Ledger) describeChangeInEffect(b *state.Business, request *logformat.Request) Outcome {
	switch request.Kind {
	case logformat.PutBusiness, logformat.FreezeBusiness:
		if request.Kind == logformat.FreezeBusiness && !b.Policy.IsAdmin(request.Key) { // A platform key cannot read the policy.
			return Outcome{Freeze: &api.BusinessFreeze{Version: b.Policy.Version, Frozen: true}}
		}
		return Outcome{BusinessPolicy: l.store.DescribeBusinessPolicy(b)}
	case logformat.PutWithdrawal:
		return Outcome{Withdrawal: request.Withdrawal}
	case logformat.RotateAgent:
		return Outcome{Rotation: request.Rotation}
	case logformat.SendWalletBatch:
		return Outcome{Batch: request.Batch}
	case logformat.ReconcileBusiness:
		return Outcome{Reconciliation: &api.ReconciliationResult{ID: newChange(request).ID}}
	case logformat.SuspendBusiness, logformat.ResumeBusiness:
		return Outcome{Suspension: new(b.Suspension)}
	case logformat.PutDeniedPayees:
		return Outcome{DeniedPayees: l.store.DescribeDeniedPayees(&l.meta)}
	case logformat.CreateWallets:
		return l.describeCreation(b, request)
	default:
		return Outcome{WalletPolicy: new(l.store.DescribeWalletPolicy(b, l.store.LoadWallet(b, request.Wallet)))}
	}
}

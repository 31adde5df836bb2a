package ledger

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// A batch has the effects and the events of its single closures or withdrawals, each with the batch as its cause.

func (l *Ledger) checkBatch(request *logformat.Request) state.ChangeCheck {
	b, problem := l.store.AuthorizeBusiness(request.Key, state.RoleAdmin, request.Business)
	if problem != nil {
		return state.ChangeCheck{Problem: problem}
	}
	batch, isInEffect := request.Batch, true
	problem = l.store.VisitChangedWallets(request.Key, b, batch.ListWallets(), l.store.LoadWallet, func(index int, w *state.Wallet) *api.Problem {
		if len(batch.Close) > 0 {
			isInEffect = isInEffect && w.IsClosed
			return nil
		}
		needsGrant, problem := l.checkBatchWithdrawal(b, w, &batch.Withdrawals[index], l.getRequestTime(request))
		if isInEffect = isInEffect && !needsGrant; problem != nil {
			return api.NewProblem(problem.Code, "withdrawals[%d], of wallet %q: %s", index, w.ID, problem.Detail)
		}
		return nil
	})
	if problem == nil && !isInEffect {
		//guard:effect I5 TestFreezeStopsABatch
		problem = l.store.CheckBatchFreezeCount(request.Key, b, batch, l.store.LoadWallet)
	}
	return state.ChangeCheck{Problem: problem, Business: b, IsInEffect: problem == nil && isInEffect}
}

// checkBatchWithdrawal reads no payment, because an old one would wait for a history segment.
func (l *Ledger) checkBatchWithdrawal(b *state.Business, w *state.Wallet, item *api.BatchWithdrawal, now int64) (needsGrant bool, _ *api.Problem) {
	if problem := checkWithdrawable(w, &item.Withdrawal); problem != nil {
		return false, problem
	}
	lookup := state.KeyLookup{Key: state.MakeWalletIndexKey(state.PrefixRequestID, w.WalletKey, item.RequestID)}
	//guard:reject I3 TestBatchAuthorizesEachWithdrawalOnce
	if l.store.UpdateLookup(&lookup); lookup.Sequence != 0 || l.index.getByKey(lookup.Key) != nil {
		return false, nil
	}
	granted, _ := l.findGrantedWithdrawal(b, w, item.RequestID, now)
	if granted != nil && !policy.IsEquivalentWithdrawal(granted, &item.Withdrawal) {
		return false, api.NewProblem(api.ProblemRequestIDConflict, "request ID %q belongs to another withdrawal", item.RequestID)
	}
	//guard:reject I3 TestBatchWaitsForTheReconciliation
	if problem := l.checkNoDataLoss(b, item.RequestID); problem != nil {
		return false, problem
	}
	return granted == nil, l.checkNotAbandoned(w)
}

// applyBatch visits the proposals and the reservations once, not once for each wallet.
func (l *Ledger) applyBatch(b *state.Business, change *api.Change) {
	for i := range change.Batch.Withdrawals {
		item := &change.Batch.Withdrawals[i]
		w := l.store.LoadWallet(b, item.Wallet)
		if needsGrant, _ := l.checkBatchWithdrawal(b, w, item, l.meta.Head.Time); needsGrant {
			c := record.NewWithdrawalChange(b.ID, w.ID, item.RequestID, &item.Withdrawal)
			c.Cause = change.ID
			l.storeChange(b, c)
			l.grantWithdrawal(b, w, l.store.DescribeChange(c, l.meta.Head.Time))
		}
	}
	closed := make(map[*state.Wallet]bool)
	for _, id := range change.Batch.Close {
		if w := l.store.LoadWallet(b, id); !w.IsClosed {
			c := record.NewChange(api.ChangeCloseWallet, b.ID, id, nil)
			c.Cause, closed[w] = change.ID, true
			l.storeChange(b, c)
			l.closeWallet(b, w, change.ID)
		}
	}
	if len(closed) > 0 {
		l.discardEditsOf(b, closed)
		//guard:effect I5 TestBatchClosesItsWallets
		l.updateDeadlines(closed)
		l.expireOverduePayments()
	}
}

package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// VisitChangedWallets passes each wallet of a change to visit, up to the first problem. It stops loading policies at the limit of a
// creation, which bounds the time of one entry.
func (e *Environment) VisitChangedWallets(
	caller api.Key, b *Business, ids []string, loadWallet func(*Business, string) *Wallet, visit func(index int, w *Wallet) *api.Problem,
) *api.Problem {
	itemCount := 0
	for i, id := range ids {
		w := loadWallet(b, id)
		if w == nil {
			return e.ExplainMissingWallet(caller, b, b.ID, id)
		}
		//guard:reject I7 ledger.TestRotationHasBoundedSize
		if itemCount += w.Policy.CountItems(); itemCount > api.MaxItemsPerCreation {
			return api.NewProblem(api.ProblemInvalidRequest,
				"wallets have more than %d payees and agents in all; send the first %d wallets as one change", api.MaxItemsPerCreation, i)
		}
		if problem := visit(i, w); problem != nil {
			return problem
		}
	}
	return nil
}

// CheckRotatedWallets checks rotation against the policies of its wallets.
func (e *Environment) CheckRotatedWallets(caller api.Key, b *Business, rotation *api.AgentRotation, loadWallet func(*Business, string) *Wallet) ChangeCheck {
	check := ChangeCheck{Business: b, IsInEffect: true}
	problem := e.VisitChangedWallets(caller, b, rotation.Wallets, loadWallet, func(index int, w *Wallet) *api.Problem {
		if slices.Contains(w.Policy.Agents, rotation.OldKey) {
			check.IsInEffect = false
		} else if rotation.NewKey != nil && !slices.Contains(w.Policy.Agents, *rotation.NewKey) {
			return api.NewProblem(api.ProblemInvalidRequest, "wallets[%d]: neither old_key %s nor new_key is an agent of wallet %q", index, rotation.OldKey, w.ID)
		}
		return nil
	})
	if problem != nil {
		return ChangeCheck{Problem: problem}
	}
	return check
}

// CheckBatchFreezeCount returns a problem if an admin has frozen b or a wallet of batch's withdrawals since batch was made.
func (e *Environment) CheckBatchFreezeCount(caller api.Key, b *Business, batch *api.WalletBatch, loadWallet func(*Business, string) *Wallet) *api.Problem {
	if len(batch.Withdrawals) == 0 {
		return nil
	}
	var total uint64
	problem := e.VisitChangedWallets(caller, b, batch.ListWallets(), loadWallet, func(_ int, w *Wallet) *api.Problem {
		count, _ := w.CountFreezes(b)
		total += count
		return nil
	})
	//guard:reject I5 ledger.TestFreezeStopsABatch only=total
	if problem == nil && total != batch.FreezeCount {
		return api.NewProblem(api.ProblemVersionConflict, "freeze_count is %d, but that of the wallets is %d in all: an admin has frozen one of them "+
			"or the business, so ask the other admins before you make a new batch", batch.FreezeCount, total)
	}
	return problem
}

// A ChangeCheck is the result of checking an admin request against the current state.
type ChangeCheck struct {
	Problem *api.Problem
	// business is nil if the request creates it, or if the caller has no role in it.
	Business *Business
	// IsInEffect means that the request repeats what is already the case.
	IsInEffect bool
}

package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// CheckRotatedWallets stops loading policies at the limit of a creation, which bounds the time of one entry.
func (e *Environment) CheckRotatedWallets(caller api.Key, b *Business, rotation *api.AgentRotation, loadWallet func(*Business, string) *Wallet) ChangeCheck {
	check, itemCount := ChangeCheck{Business: b, IsInEffect: true}, 0
	for i, id := range rotation.Wallets {
		w := loadWallet(b, id)
		if w == nil {
			return ChangeCheck{Problem: e.ExplainMissingWallet(caller, b, b.ID, id)}
		}
		itemCount += w.Policy.CountItems()
		switch {
		//guard:reject I7 ledger.TestRotationHasBoundedSize
		case itemCount > api.MaxItemsPerCreation:
			return ChangeCheck{Problem: api.NewProblem(api.ProblemInvalidRequest,
				"wallets have more than %d payees and agents in all; send the first %d wallets as one change", api.MaxItemsPerCreation, i)}
		case slices.Contains(w.Policy.Agents, rotation.OldKey):
			check.IsInEffect = false
		case rotation.NewKey != nil && !slices.Contains(w.Policy.Agents, *rotation.NewKey):
			return ChangeCheck{Problem: api.NewProblem(api.ProblemInvalidRequest,
				"wallets[%d]: neither old_key %s nor new_key is an agent of wallet %q", i, rotation.OldKey, id)}
		}
	}
	return check
}

// A ChangeCheck is the result of checking an admin request against the current state.
type ChangeCheck struct {
	Problem *api.Problem
	// business is nil if the request creates it, or if the caller has no role in it.
	Business *Business
	// IsInEffect means that the request repeats what is already the case.
	IsInEffect bool
}

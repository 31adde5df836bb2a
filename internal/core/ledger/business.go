package ledger

import (
	"maps"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// countDependencies adds delta to the count of each thing that a wallet's policy needs.
func (l *Ledger) countDependencies(b *state.Business, walletPolicy *policy.Wallet, delta int) {
	l.countGroupMember(b, walletPolicy.Group, delta)
	if approverCount := walletPolicy.CountRequiredApprovers(); approverCount > 0 {
		addCount(b.WalletsByApproverCount, approverCount, delta)
	}
	for _, name := range walletPolicy.PayeeLists {
		addCount(b.WalletsByList, name, delta)
	}
}

func addCount[K comparable](counts map[K]int, key K, delta int) {
	if counts[key] += delta; counts[key] == 0 {
		delete(counts, key)
	}
}

// checkDependencies returns a problem if document lacks something that a wallet's policy needs.
func checkDependencies(a *state.AdminState, document *api.BusinessPolicy) *api.Problem {
	for _, required := range slices.Backward(slices.Sorted(maps.Keys(a.WalletsByApproverCount))) {
		if count := policy.CountApprovers(document); required > count {
			return api.NewProblem(api.ProblemInvalidRequest,
				"the policy has %d approvers, but %d wallets have a rule that requires %d; edit those wallets first",
				count, a.WalletsByApproverCount[required], required)
		}
	}
	for _, name := range slices.Sorted(maps.Keys(a.WalletsByList)) {
		if _, found := document.PayeeLists[name]; !found {
			return api.NewProblem(api.ProblemInvalidRequest,
				"payee_lists lacks %q, which %d wallets use; empty the list, or edit those wallets first",
				name, a.WalletsByList[name])
		}
	}
	return nil
}

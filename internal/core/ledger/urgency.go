package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// urgency classifies the admin changes that end an incident, and that other changes must not block by using
// up a quota. Its values are part of stored keys.
type urgency byte

const (
	urgencyNone urgency = iota
	urgencyUnfreeze
	// A removal takes a role from a key and gives none. Earlier changes added each such key, so they bound
	// the number of removals.
	urgencyRemoval
)

// classifyUrgency requires that the wallet which request names, if any, exists.
func (l *Ledger) classifyUrgency(b *state.Business, request *logformat.Request) urgency {
	var isRemoval, isFrozen bool
	switch request.Kind {
	case logformat.PutBusiness:
		isRemoval, isFrozen = removesBusinessKey(b.Policy.BusinessPolicy, request.BusinessPolicy), b.Policy.Frozen
	case logformat.PutWalletPolicy:
		current := l.store.LoadWallet(b, request.Wallet).Policy
		isRemoval, isFrozen = isProperSubset(request.WalletPolicy.Agents, current.Agents), current.Frozen
	default:
		isRemoval = request.Kind == logformat.CloseWallet || request.Batch != nil && len(request.Batch.Close) > 0 ||
			request.Kind == logformat.RotateAgent && request.Rotation.NewKey == nil
	}
	switch {
	case !l.hasRule(rule.UrgentChanges):
	// This comes first, because one admin can void such a proposal with a freeze and send it again without end.
	case isFrozen && !isFrozenPolicy(request):
		return urgencyUnfreeze
	case isRemoval:
		return urgencyRemoval
	}
	return urgencyNone
}

// removesBusinessKey reports whether the most powerful role that next changes only loses keys.
func removesBusinessKey(current, next *api.BusinessPolicy) bool {
	for _, role := range policy.Roles {
		if nextKeys, currentKeys := policy.ListKeys(next, role), policy.ListKeys(current, role); !slices.Equal(nextKeys, currentKeys) {
			return isProperSubset(nextKeys, currentKeys)
		}
	}
	return false
}

func isProperSubset(keys, superset []api.Key) bool {
	if len(keys) >= len(superset) {
		return false
	}
	members := policy.KeySet{}
	members.Add(superset)
	return !slices.ContainsFunc(keys, func(key api.Key) bool { return !members[key] })
}

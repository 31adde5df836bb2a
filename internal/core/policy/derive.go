package policy

import (
	"maps"
	"math"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// DeriveClosed returns the next version of w for a closed wallet: it is frozen and allows nothing.
func (w *Wallet) DeriveClosed() *api.WalletPolicy {
	return &api.WalletPolicy{Version: w.Version + 1, Frozen: true}
}

// DropsExpiry reports whether DeriveRotated would replace an agent that expires with one that does not.
func (w *Wallet) DropsExpiry(rotation *api.AgentRotation) bool {
	_, expires := w.AgentExpiry[rotation.OldKey]
	return expires && rotation.NewKey != nil && w.GetAgentExpiry(*rotation.NewKey) == math.MaxInt64
}

// DeriveRotated returns the next version of w after rotation, or nil if w does not list the old key.
// A new key that w lists already keeps its own expiry, and its own limits if it has any.
func (w *Wallet) DeriveRotated(rotation *api.AgentRotation) *api.WalletPolicy {
	index := slices.Index(w.Agents, rotation.OldKey)
	if index < 0 {
		return nil
	}
	next := w.WalletPolicy
	next.Version, next.Agents, next.AgentExpiry = w.Version+1, slices.Clone(w.Agents), maps.Clone(w.AgentExpiry)
	delete(next.AgentExpiry, rotation.OldKey)
	if limits, hasLimits := w.AgentLimits[rotation.OldKey]; hasLimits {
		next.AgentLimits = maps.Clone(w.AgentLimits)
		if delete(next.AgentLimits, rotation.OldKey); rotation.NewKey != nil && !w.HasAgentLimits(*rotation.NewKey) {
			//guard:effect I4 ledger.TestAgentLimitsAndTotalsFollowRotations
			next.AgentLimits[*rotation.NewKey] = limits
		}
	}
	if rotation.NewKey == nil || slices.Contains(w.Agents, *rotation.NewKey) {
		next.Agents = slices.Delete(next.Agents, index, index+1)
		return &next
	}
	next.Agents[index] = *rotation.NewKey
	if expiry, expires := w.AgentExpiry[rotation.OldKey]; expires {
		next.AgentExpiry[*rotation.NewKey] = expiry
	}
	return &next
}

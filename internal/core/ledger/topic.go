package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// reportRemovedKeys tells the observer of each key that is in previous and not in current.
func (l *Ledger) reportRemovedKeys(businessID, walletID string, previous, current []api.Key) {
	if slices.Equal(previous, current) {
		return
	}
	isCurrent := make(map[api.Key]bool, len(current))
	for _, key := range current {
		isCurrent[key] = true
	}
	for _, key := range previous {
		if !isCurrent[key] {
			l.observer.HandleTopic(Topic{Business: businessID, Wallet: walletID, Key: key})
		}
	}
}

func (l *Ledger) listUnexpiredAgents(w *state.Wallet) []api.Key {
	return slices.DeleteFunc(slices.Clone(w.Policy.Agents), func(key api.Key) bool {
		expiry, hasExpiry := w.Policy.AgentExpiry[key]
		return hasExpiry && expiry.UnixMilli() <= l.meta.Head.Time
	})
}

package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// Topic is what a long poll waits for: a change of one payment, or, if only Business is set, any event of
// that business. With Key, it is that key's removal from the wallet's policy, or without Wallet from the business's.
type Topic struct {
	Business, Wallet, RequestID string
	Key                         api.Key
}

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
			l.observer.HandleKeyRemoval(Topic{Business: businessID, Wallet: walletID, Key: key})
		}
	}
}

func (l *Ledger) listUnexpiredAgents(w *wallet) []api.Key {
	return slices.DeleteFunc(slices.Clone(w.policy.Agents), func(key api.Key) bool {
		expiry, hasExpiry := w.policy.AgentExpiry[key]
		return hasExpiry && expiry.UnixMilli() <= l.head.Time
	})
}

// GetTopic returns the topic of p's changes.
func (p *Payment) GetTopic() Topic {
	return Topic{Business: p.business.id, Wallet: p.record.Wallet, RequestID: p.record.RequestID}
}

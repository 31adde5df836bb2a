package ledger

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
	"github.com/cuvane/cuvane/internal/core/logformat/rule"
)

// listChargedKeys returns agent and the successors whose totals include its own. Under rule.ReplacingLists the last one is the
// key that no rotation has replaced, however long the chain is. A long chain gets shortcuts to that key, so that it is walked only once.
func (l *Ledger) listChargedKeys(w *state.Wallet, agent api.Key) []api.Key {
	load := l.store.NewAgentLoader(w)
	keys := load.ListChain(agent)
	if !l.hasRule(rule.ReplacingLists) {
		return keys
	}
	var shortcuts []api.Key
	lastKey := keys[len(keys)-1]
	for load(lastKey).Successor != (api.Key{}) && !slices.Contains(shortcuts, lastKey) { // Only a forged copy of a state has a cycle.
		part := load.ListChain(lastKey)
		shortcuts, lastKey = append(shortcuts, lastKey), part[len(part)-1]
	}
	for _, key := range shortcuts {
		spending := load(key)
		spending.Successor = lastKey
		l.saveAgentSpending(w, key, spending)
	}
	if len(shortcuts) > 0 {
		//guard:effect I4 TestLostPaymentCountsForTheCurrentKeyAfterManyRotations
		keys = append(keys, lastKey)
	}
	return keys
}

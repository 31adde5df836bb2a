package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestAgentIsRemovedFromAWalletInKeyGeneration(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "new")), "ok")
	batch := f.batches[0]
	lister := f.openLister(admin1.key)
	expectEqual(t, "count of ready wallets", len(must(lister.ListWallets("new", "", "", 9)).Items), 0)
	listed := must(lister.ListAllWallets("new", "", "", 9)).Items[0]
	expectEqual(t, "agents and address", []any{listed.Policy.Agents, listed.Address}, []any{listKeys(agent1, agent2), api.Address{}})

	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"new"}}), "ok")
	f.sendKeyMessages(batch.ID, logformat.KeyDealing, 1, 2, 3)
	f.sendKeyMessages(batch.ID, logformat.KeyConfirmation, 1, 2, 3)
	expectEqual(t, "agents", f.getWallet("new").Policy.Agents, listKeys(agent2))
}

func TestRepeatedCreationHasABoundedAnswer(t *testing.T) {
	f, grown := newFixture(t), newWalletPolicy()
	f.mirror = nil
	ids := []string{"a", "b", "c", "d", "e", "f", "g", "h"}
	f.createWallets(newWalletPolicy(), ids...)
	grown.Version, grown.Payees = 2, listDistinctPayees(api.MaxPayees)
	for _, id := range ids {
		f.expect(f.call(admin1, "PUT", "/wallets/"+id+"/policy", grown), "ok")
	}
	wallets := f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), ids...)).Wallets
	for i, id := range ids {
		expected := *f.getWallet(id)
		if i >= api.MaxItemsPerCreation/api.MaxPayees {
			expected.Policy, expected.Budget = api.WalletPolicy{}, api.Budget{}
		}
		expectEqual(t, fmt.Sprint("wallet ", i), wallets[i], expected)
	}
}

package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestPendingRotationWithoutItsOldKeyIsObsolete(t *testing.T) {
	for _, newKey := range []*api.Key{nil, &unauthorized.key} {
		f := newFixture(t)
		f.confirmKeys(admin2)
		f.editBusiness(func(document *api.BusinessPolicy) { document.AdminQuorum = 2 })
		f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, NewKey: newKey, Wallets: []string{"w"}}), "pending")
		for _, agent := range []actor{agent2, agent1} {
			document := f.getWallet("w").Policy
			document.Version, document.Agents = document.Version+1, listKeys(agent)
			f.sendByQuorum("PUT", "/wallets/w/policy", document)
			pending := must(f.openLister(admin1.key).ListChanges("", 9)).Items
			expectEqual(t, "IsObsolete", pending[0].IsObsolete, agent.key != agent1.key)
		}
	}
}

package ledger

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestRotationReplacesTheKeyInOneChange(t *testing.T) {
	f := newFixture(t)
	f.createWallets(newWalletPolicy(), "x", "unlisted")
	f.setAgentExpiry(agent1, time.Hour)
	expiry := f.getWallet("w").Policy.AgentExpiry[agent1.key]
	f.confirmKeys(admin2)
	f.expect(f.editBusiness(func(document *api.BusinessPolicy) { document.AdminQuorum = 2 }), "ok")
	f.expect(f.reserve("waiting", 300), "pending_approval")
	f.expect(f.editWallet(func(*api.WalletPolicy) {}), "pending")

	rotation := api.AgentRotation{OldKey: agent1.key, NewKey: &unauthorized.key, Wallets: []string{"x", "w"}}
	f.expect(f.call(agent1, "POST", "/agent-rotations", rotation), "forbidden")
	pending := f.expect(f.call(admin1, "POST", "/agent-rotations", rotation), "pending").Pending
	rotation.Wallets = []string{"w", "x"}
	f.expect(f.call(admin2, "POST", "/agent-rotations", rotation), "ok")
	f.expect(f.call(admin1, "POST", "/agent-rotations", rotation), "ok")

	expectEqual(t, "agents of x", f.getWallet("x").Policy.Agents, listKeys(unauthorized, agent2))
	expectEqual(t, "agents of unlisted", f.getWallet("unlisted").Policy.Agents, listKeys(agent1, agent2))
	expectEqual(t, "expiry", f.getWallet("w").Policy.AgentExpiry, map[api.Key]time.Time{unauthorized.key: expiry})
	f.expect(f.getPayment("waiting"), "agent_revoked")
	lister := f.openLister(admin1.key)
	expectEqual(t, "pending changes", len(must(lister.ListChanges("", 9)).Items), 0)
	history := must(lister.ListHistory("w", "", "", 9)).Items
	expectEqual(t, "history", []any{len(history), history[0].Cause}, []any{3, pending.ID})
	expectEqual(t, "rotation", must(lister.ListHistory("", api.ChangeRotateAgent, "", 9)).Items[0].Rotation, &rotation)
}

func TestInvalidRotationChangesNoWallet(t *testing.T) {
	f := newFixture(t)
	for rotation, code := range map[*api.AgentRotation]string{
		{OldKey: agent1.key, Wallets: []string{"w", "absent"}}:                  "not_found",
		{OldKey: agent1.key, NewKey: &api.Key{2}, Wallets: []string{"w"}}:       "invalid_request",
		{OldKey: agent1.key, NewKey: &api.Key{1}, Wallets: []string{"w"}}:       "invalid_request",
		{OldKey: admin1.key, NewKey: &unauthorized.key, Wallets: []string{"w"}}: "invalid_request",
	} {
		f.expect(f.call(admin1, "POST", "/agent-rotations", rotation), code)
	}
	expectEqual(t, "version", f.getWallet("w").Policy.Version, 1)
}

func TestReplayedRotationHasNoEffect(t *testing.T) {
	f, rotation := newFixture(t), api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}
	effective, redundant := f.sign(admin1, "POST", "/agent-rotations", rotation), f.sign(admin2, "POST", "/agent-rotations", rotation)
	f.expect(f.submit(effective), "ok")
	f.expect(f.submit(redundant), "ok")
	expectEqual(t, "agents", f.getWallet("w").Policy.Agents, listKeys(agent2))
	f.setAgents(agent1)
	f.expect(f.submit(effective), "version_conflict")
	f.expect(f.submit(redundant), "version_conflict")
}

func (f *fixture) createWalletsWithPayees(walletCount, payeeCount int) (ids []string) {
	document := newWalletPolicy()
	for len(document.Payees) < payeeCount {
		document.Payees = append(document.Payees, newPayee(len(document.Payees)))
	}
	for i := range walletCount {
		ids = append(ids, fmt.Sprint("wallet-", payeeCount, "-", i))
	}
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(document, ids...)), "ok")
	return ids
}

func TestRotationHasBoundedSize(t *testing.T) {
	f := newFixture(t)
	f.mirror = nil
	ids := append(f.createWalletsWithPayees(6, 9000), f.createWalletsWithPayees(1, 8000)...)
	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: ids}), "invalid_request")
	f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: ids[:6]}), "ok")
}

func BenchmarkLargestRotation(b *testing.B) {
	f := newFixture(b)
	f.mirror = nil
	ids, oldKey, newKey := f.createWalletsWithPayees(api.MaxWalletsPerRequest, 58), agent1.key, unauthorized.key
	for b.Loop() {
		f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: oldKey, NewKey: &newKey, Wallets: ids}), "ok")
		oldKey, newKey = newKey, oldKey
	}
}

package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestChangeCrossesABoundedNumberOfRotations(t *testing.T) {
	slowtest.SkipIfShort(t)
	const rotationCount = 101
	f, document, ids := newFixture(t), newWalletPolicy(), listIDs("limited", MaxRotationReads/(rotationCount-1))
	f.mirror, document.AgentLimits = nil, map[api.Key]api.AgentLimits{agent1.key: {TotalCap: new(api.Dollar)}}
	f.createWallets(document, ids...)
	current := agent1
	rotate := func(next actor, wallets []string) Outcome {
		return f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: current.key, NewKey: &next.key, Wallets: wallets})
	}
	for _, name := range listIDs("successor", rotationCount) {
		f.expect(rotate(newActor(name), ids), "ok")
		current = newActor(name)
	}
	var lines []api.LostPayment
	for _, id := range ids {
		lines = append(lines, api.LostPayment{Wallet: id, RequestID: "lost", Payee: newPayee(0), Amount: 1, Agent: agent1.key})
	}
	half := len(ids) / 2
	f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
	f.expect(f.reconcile(lines...), "invalid_request")
	f.expect(f.reconcile(lines[:half]...), "ok")
	f.expect(f.reconcile(lines[half:]...), "ok")
	f.expect(rotate(agent1, ids), "invalid_request")
	f.expect(rotate(agent1, ids[:half]), "ok")

	// A new key that has paid crosses no rotation, nor does a return to an unused previous key.
	previous, added, rest := current, newActor("added"), ids[half:]
	for index := range lines {
		lines[index].RequestID, lines[index].Agent = "second", added.key
	}
	f.expect(f.reconcile(lines...), "ok")
	current = agent1
	f.expect(rotate(previous, ids[:half]), "ok")
	current = previous
	f.expect(rotate(added, ids), "ok")
	current = added
	f.expect(rotate(previous, ids), "ok")
	expectEqual(t, "total", f.store.LoadAgentSpending(f.store.LoadWallet(f.store.LoadBusiness("acme"), rest[0]), previous.key).Total, 2)
}

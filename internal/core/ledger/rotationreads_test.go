package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestChangeCrossesABoundedNumberOfRotations(t *testing.T) {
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
}

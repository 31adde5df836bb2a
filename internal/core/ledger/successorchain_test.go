package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestLostPaymentCountsForTheCurrentKeyAfterManyRotations(t *testing.T) {
	f, current := newFixture(t), agent1
	f.limitAgent(agent1, 1000, 1000)
	f.recoverShard(logformat.Recovery{})
	rotate := func(names ...string) {
		for _, name := range names {
			next := newActor(name)
			f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: current.key, NewKey: &next.key, Wallets: []string{"w"}}), "ok")
			current = next
		}
	}
	for round, amount := range []api.Amount{100, 300, 20} {
		rotate(listIDs(fmt.Sprint("successor-", round, "-"), 40>>(3*round)+1)...)
		line := newLostPayment("order", amount)
		line.Agent = agent1.key
		f.expect(f.reconcile(line), "ok")
		expectEqual(t, "the current key's total", f.store.LoadAgentSpending(f.store.LoadWallet(f.store.LoadBusiness("acme"), "w"), current.key).Total, amount)
	}
}

package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestDiscardedSealCountsOnceForItsAgent(t *testing.T) {
	for _, isRotated := range []bool{false, true} {
		f, payer := newFixture(t), agent1
		f.limitAgent(agent1, 1000, 150)
		f.sealPayment("uncommitted", 100)
		if isRotated {
			payer = unauthorized
			f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, NewKey: &payer.key, Wallets: []string{"w"}}), "ok")
		}
		f.recoverShard(logformat.Recovery{})
		f.advance(time.Hour) // The fixture starts shortly before midnight.
		f.reconcileAndUnfreeze()
		f.expectBudget(100, 0)
		f.expect(f.submit(f.signPayment(payer, "excess", "excess", 51)), "agent_total_cap_exceeded")
		f.expect(f.submit(f.signPayment(payer, "rest", "rest", 50)), "signing")
	}
}

// The fixture starts shortly before the end of a day, which may also end its month.
func TestDiscardedSealCountsOnceInItsMonth(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.MonthlyCap = new(api.Amount(150)) }), "ok")
	f.advance(time.Hour)
	f.sealPayment("uncommitted", 100)
	f.recoverShard(logformat.Recovery{})
	f.advance(24 * time.Hour)
	f.reconcileAndUnfreeze()
	f.expectBudget(100, 0)
	f.expect(f.reserve("excess", 51), "monthly_cap_exceeded")
	f.expect(f.reserve("rest", 50), "signing")
}

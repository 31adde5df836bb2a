package ledger

import (
	"fmt"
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

func TestListedSealThatVersion4DiscardedCountsOnceForItsAgent(t *testing.T) {
	for _, hadLimits := range []bool{false, true} {
		f := newFixtureOfVersion(t, logformat.EntryVersion4)
		if hadLimits {
			f.limitAgent(agent1, 1000, 1000)
		}
		f.sealPayment("uncommitted", 100)
		f.recoverShard(logformat.Recovery{})
		f.limitAgent(agent1, 1000, 1000)
		f.rotateKey(agent1, admin2)
		f.entryVersion = 0
		f.advance(time.Hour) // The fixture starts shortly before midnight.
		f.listLostPayment(agent1, "uncommitted", 100)
		expectEqual(t, "total of the agent", f.getAgentTotal(agent1), 100)
		expectEqual(t, "total of its successor", f.getAgentTotal(admin2), 100)
	}
}

// The fixture starts shortly before the end of a day, which may also end its month.
func TestDiscardedSealCountsOnceInItsMonth(t *testing.T) {
	otherPayment := newLostPayment("uncommitted", 100)
	otherPayment.Payee = newPayee(1)
	for name, test := range map[string]struct {
		lines                []api.LostPayment
		dayTotal, monthTotal api.Amount
	}{
		"no line":       {nil, 100, 100},
		"its line":      {[]api.LostPayment{newLostPayment("uncommitted", 100)}, 100, 100},
		"a larger line": {[]api.LostPayment{newLostPayment("uncommitted", 120)}, 120, 120},
		"another payee": {[]api.LostPayment{otherPayment}, 100, 200},
	} {
		for _, recoveryVersion := range []logformat.EntryVersion{logformat.EntryVersion4, logformat.EntryVersion5} {
			t.Run(fmt.Sprint(name, " after entry version ", recoveryVersion), func(t *testing.T) {
				f := newFixtureOfVersion(t, recoveryVersion)
				f.expect(f.editWallet(func(p *api.WalletPolicy) { p.MonthlyCap = new(test.monthTotal + 50) }), "ok")
				f.advance(time.Hour)
				f.sealPayment("uncommitted", 100)
				f.recoverShard(logformat.Recovery{})
				f.entryVersion = 0
				f.advance(24 * time.Hour)
				f.reconcileAndUnfreeze(test.lines...)
				f.expectBudget(test.dayTotal, 0)
				f.expect(f.reserve("excess", 51), "monthly_cap_exceeded")
				f.expect(f.reserve("rest", 50), "signing")
			})
		}
	}
}

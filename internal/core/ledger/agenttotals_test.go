package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) getAgentTotal(agent actor) api.Amount {
	return f.store.LoadAgentSpending(f.store.LoadWallet(f.store.LoadBusiness("acme"), "w"), agent.key).Total
}

func (f *fixture) listLostPayment(agent actor, requestID string, amount api.Amount) {
	f.t.Helper()
	line := newLostPayment(requestID, amount)
	line.Agent = agent.key
	f.expect(f.reconcile(line), "ok")
}

func TestRollbacksOfRotationsToTwoKeysCountEachPaymentOnce(t *testing.T) {
	compareVersions(t, "agent_total_cap_exceeded", "signing", func(f *fixture, expected string) {
		f.limitAgent(agent1, 1000, 100)
		f.expect(f.finish(f.pay(agent1, "first", 0, 60)), "signed")
		for index, successor := range []actor{admin2, admin3} {
			f.rotateKey(agent1, successor)
			f.limitAgent(agent1, 1000, 100)
			f.expect(f.finish(f.pay(agent1, fmt.Sprint("after", index), 0, 1)), "signed")
		}
		f.rotateKey(agent1, admin2)
		f.expect(f.pay(admin2, "rest", 0, 38), expected)
		f.expect(f.pay(admin2, "excess", 0, 1), "agent_total_cap_exceeded")
	})
}

func TestLostPaymentCountsForEveryKeyOfALongChain(t *testing.T) {
	for _, rotationVersion := range []logformat.EntryVersion{logformat.EntryVersion4, 0} {
		f, agents := newFixtureOfVersion(t, rotationVersion), []actor{agent1}
		f.limitAgent(agent1, 1000, 1000)
		for index, name := range listIDs("successor-", 40) {
			if agents = append(agents, newActor(name)); index == 30 {
				f.entryVersion = 0
			}
			f.rotateKey(agents[index], agents[index+1])
		}
		f.recoverShard(logformat.Recovery{})
		for _, amount := range []api.Amount{100, 300, 20} {
			f.listLostPayment(agent1, "order", amount)
			for index, agent := range agents {
				expectEqual(t, fmt.Sprint("total of key ", index), f.getAgentTotal(agent), amount)
			}
		}
	}
}

func TestRotationsOfEntryVersion4CountNothingTwice(t *testing.T) {
	f := newFixtureOfVersion(t, logformat.EntryVersion4)
	f.limitAgent(agent1, 100, 100)
	f.expect(f.finish(f.pay(agent1, "first", 0, 60)), "signed")
	f.rotateKey(agent1, admin2)
	f.limitAgent(agent1, 100, 100)
	f.rotateKey(agent1, admin2)
	f.entryVersion = 0
	f.expect(f.finish(f.pay(admin2, "second", 0, 5)), "signed")
	f.rotateKey(admin2, admin3)
	f.rotateKey(admin3, agent1)
	f.expectAgentBudget(agent1, 65, 65, 0)
}

// The model holds each key's set of request IDs. A lost payment precedes every rotation, since all follow the recovery.
func TestAgentTotalsMatchModelThroughRotationsAndReconciliations(t *testing.T) {
	for seed := range uint64(6) {
		f, random, agents := newFixture(t), rand.New(rand.NewPCG(seed, 4)), []actor{agent1, admin2, admin3, unauthorized, newActor("agent5")}
		sets, amounts, current := make(map[api.Key]map[string]bool), make(map[string]api.Amount), agent1
		for index, agent := range agents {
			sets[agent.key] = map[string]bool{fmt.Sprint("lost", index): true}
		}
		f.limitAgent(current, 1000, 1_000_000)
		f.recoverShard(logformat.Recovery{})
		f.reconcileAndUnfreeze()
		for step := range 50 {
			index := random.IntN(len(agents))
			switch choice, next := random.IntN(10), agents[index]; {
			case choice == 0:
				f.advance(13 * time.Hour)
			case choice == 1:
				f.limitAgent(next, 1000, 1_000_000)
				current = next
			case choice < 4:
				requestID := fmt.Sprint("lost", index)
				amounts[requestID] = api.Amount(1 + random.IntN(50))
				f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
				f.listLostPayment(next, requestID, amounts[requestID])
				f.expect(f.unfreezeBusiness(), "ok")
			case choice < 8 && next.key != current.key:
				f.rotateKey(current, next)
				maps.Copy(sets[next.key], sets[current.key])
				current = next
			default:
				requestID := fmt.Sprint(step)
				sets[current.key][requestID], amounts[requestID] = true, 3
				f.expect(f.finish(f.pay(current, requestID, 0, 3)), "signed")
			}
			for index, agent := range agents {
				var expected api.Amount
				for requestID := range sets[agent.key] {
					expected += amounts[requestID]
				}
				expectEqual(t, fmt.Sprintf("seed %d, step %d: total of key %d", seed, step, index), f.getAgentTotal(agent), expected)
			}
		}
	}
}

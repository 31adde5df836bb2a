package ledger

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var rotationSeedCount = flag.Uint64("rotation-seeds", 25, "seeds of the tests of rotations across the upgrade")

// rotationModel holds each key's set of request IDs.
type rotationModel struct {
	*fixture
	random  *rand.Rand
	agents  []actor
	sets    map[api.Key]map[string]bool
	amounts map[string]api.Amount
}

func newRotationModel(t *testing.T, seed uint64) *rotationModel {
	m := &rotationModel{
		fixture: newFixtureOfVersion(t, logformat.EntryVersion4), random: rand.New(rand.NewPCG(seed, 6)),
		agents: []actor{agent1, admin2, admin3, newActor("agent4")}, sets: make(map[api.Key]map[string]bool), amounts: make(map[string]api.Amount),
	}
	for _, agent := range m.agents {
		m.sets[agent.key] = make(map[string]bool)
	}
	return m
}

func (m *rotationModel) addPayment(agent actor) {
	requestID, amount := fmt.Sprint("order", len(m.amounts)), api.Amount(1+m.random.IntN(20))
	m.limitAgent(agent, 1000, 1000)
	m.expect(m.finish(m.pay(agent, requestID, 0, amount)), "signed")
	m.sets[agent.key][requestID], m.amounts[requestID] = true, amount
}

func (m *rotationModel) addRotation(agent, next actor) {
	m.limitAgent(agent, 1000, 1000)
	m.rotateKey(agent, next)
	maps.Copy(m.sets[next.key], m.sets[agent.key])
}

func (m *rotationModel) runForwardRotations() {
	for index := range 2 + m.random.IntN(2) {
		m.addPayment(m.agents[index])
		m.addRotation(m.agents[index], m.agents[index+1])
	}
}

func (m *rotationModel) runRandomStep() {
	if agent, next := m.agents[m.random.IntN(len(m.agents))], m.agents[m.random.IntN(len(m.agents))]; agent.key == next.key || m.random.IntN(4) == 0 {
		m.addPayment(agent)
	} else {
		m.addRotation(agent, next)
	}
}

func (m *rotationModel) checkTotals(allowsExcess bool) {
	for index, agent := range m.agents {
		var expected api.Amount
		for requestID := range m.sets[agent.key] {
			expected += m.amounts[requestID]
		}
		if total := m.getAgentTotal(agent); total < expected || total > expected && !allowsExcess {
			m.t.Fatalf("the total of key %d is %d at index %d, expected %d", index, total, m.GetHead().Index, expected)
		}
	}
}

func runRotationSeeds(t *testing.T, test func(*rotationModel)) {
	for seed := range *rotationSeedCount {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			t.Parallel()
			test(newRotationModel(t, seed))
		})
	}
}

func TestChainOfRotationsBeforeTheUpgradeCountsNothingTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRotationSeeds(t, func(m *rotationModel) {
		m.runForwardRotations()
		m.entryVersion = 0
		for range 8 {
			m.runRandomStep()
			m.checkTotals(false)
		}
	})
}

// The model counts a lost payment from its first line on, which is the latest time at which it can have been signed.
func TestNoTotalIsTooLowAfterAnUpgradeAndLostPayments(t *testing.T) {
	slowtest.SkipIfShort(t)
	runRotationSeeds(t, func(m *rotationModel) {
		m.runForwardRotations()
		for range m.random.IntN(3) * m.random.IntN(3) {
			m.runRandomStep()
		}
		m.entryVersion = 0
		m.recoverShard(logformat.Recovery{})
		m.reconcileAndUnfreeze()
		for range 14 {
			if index := m.random.IntN(5); index < 2 {
				agent, requestID := m.agents[index], fmt.Sprint("lost", index)
				m.sets[agent.key][requestID], m.amounts[requestID] = true, api.Amount(1+m.random.IntN(50))
				m.expect(m.call(admin1, "POST", "/freeze", nil), "ok")
				m.listLostPayment(agent, requestID, m.amounts[requestID])
				m.expect(m.unfreezeBusiness(), "ok")
			} else {
				m.runRandomStep()
			}
			m.checkTotals(true)
		}
	})
}

func TestRefundOfALostPaymentFollowsARotationBeforeTheUpgrade(t *testing.T) {
	m := newRotationModel(t, 0)
	m.addPayment(agent1)
	m.addRotation(agent1, admin2)
	m.entryVersion = 0
	m.recoverShard(logformat.Recovery{})
	m.listLostPayment(agent1, "lost", 50)
	m.addRotation(agent1, admin2)
	m.listLostPayment(agent1, "lost", 1)
	m.sets[agent1.key]["lost"], m.sets[admin2.key]["lost"], m.amounts["lost"] = true, true, 1
	m.expect(m.unfreezeBusiness(), "ok")
	m.addPayment(agent1)
	m.addRotation(agent1, admin2)
	m.checkTotals(false)
}

func TestLostPaymentCountsForASuccessorFromBeforeTheUpgrade(t *testing.T) {
	for _, isEarlierRecovery := range []bool{true, false} {
		m := newRotationModel(t, 0)
		if m.addPayment(agent1); isEarlierRecovery {
			m.recoverShard(logformat.Recovery{})
			m.reconcileAndUnfreeze()
		}
		m.sets[agent1.key]["lost"], m.amounts["lost"] = true, 50
		m.addRotation(agent1, admin2)
		if m.entryVersion = 0; isEarlierRecovery {
			m.addPayment(agent1)
			m.expect(m.call(admin1, "POST", "/freeze", nil), "ok")
		} else {
			m.recoverShard(logformat.Recovery{})
			m.addRotation(agent1, admin3)
		}
		m.listLostPayment(agent1, "lost", 50)
		m.checkTotals(false)
	}
}

package ledger

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The model holds each key's set of payments. One rotation precedes the upgrade.
func TestRotationBeforeTheUpgradeCountsNothingTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := range uint64(40) {
		f, random := newFixtureOfVersion(t, logformat.EntryVersion4), rand.New(rand.NewPCG(seed, 5))
		agents := []actor{agent1, admin2, admin3, newActor("agent4")}
		payments := map[api.Key]map[int]bool{agent1.key: {}, admin2.key: {}, admin3.key: {}, agents[3].key: {}}
		for step := range 14 {
			agent, next := agents[random.IntN(len(agents))], agents[random.IntN(len(agents))]
			isPayment := agent.key == next.key || random.IntN(3) == 0
			if step < 2 {
				agent, next, isPayment = agent1, admin2, step == 0
			} else {
				f.entryVersion = 0
			}
			if f.limitAgent(agent, 1000, 1000); isPayment {
				f.expect(f.finish(f.pay(agent, fmt.Sprint("order", step), 0, 1)), "signed")
				payments[agent.key][step] = true
				continue
			}
			f.rotateKey(agent, next)
			maps.Copy(payments[next.key], payments[agent.key])
			expectEqual(t, fmt.Sprintf("total at seed %d, step %d", seed, step), f.getAgentTotal(next), api.Amount(len(payments[next.key])))
		}
	}
}

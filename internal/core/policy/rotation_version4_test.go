package policy

import (
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// Entries of version 4 still use ComputeRotation. The model holds the set of each key's payments, with one bit for each step.
func TestRandomRotationsCountEveryPayment(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		agents, payments := make(map[api.Key]AgentSpending), make(map[api.Key]uint64)
		load := AgentLoader(func(key api.Key) AgentSpending { return agents[key] })
		for step := range 30 {
			oldKey, key := api.Key{byte(1 + random.IntN(5))}, api.Key{byte(1 + random.IntN(5))}
			if spending := agents[key]; oldKey == key || random.IntN(3) == 0 {
				spending.Charge(1, 0, day)
				agents[key], payments[key] = spending, payments[key]|1<<step
			} else {
				agents[oldKey], agents[key] = load.ComputeRotation(oldKey, key, day)
				payments[key] |= payments[oldKey]
			}
			if spending, minimum := agents[key], api.Amount(bits.OnesCount64(payments[key])); min(spending.Total, spending.Day.Get(day)) < minimum {
				t.Fatalf("seed %d, step %d: the spending is %+v, expected sums of at least %s", seed, step, spending, minimum)
			}
		}
	}
}

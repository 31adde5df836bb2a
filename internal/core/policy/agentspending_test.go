package policy

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// The model holds the set of each key's payments, with one bit for each step. A rotation takes their union.
func TestRandomRotationsCountEveryPaymentOnce(t *testing.T) {
	for seed := range uint64(1000) {
		random := rand.New(rand.NewPCG(seed, 1))
		agents, payments := make(map[api.Key]AgentSpending), make(map[api.Key]uint64)
		load := AgentLoader(func(key api.Key) AgentSpending { return agents[key] })
		var rotations []Rotation // newest first
		for step := range 64 {
			keyCount, now := 2+int(seed%20), int64(1+step/16)*day
			oldKey, key := api.Key{byte(1 + random.IntN(keyCount))}, api.Key{byte(1 + random.IntN(keyCount))}
			if spending := agents[key]; oldKey == key || random.IntN(3) == 0 {
				spending.Charge(1, 2, now)
				agents[key], payments[key] = spending, payments[key]|1<<step
			} else {
				rotation := Rotation{OldKey: oldKey, NewKey: key, Version: uint64(step + 2)}
				agents[oldKey], agents[key] = load.ComputeExactRotation(&rotation, slices.Values(rotations), now)
				rotations = slices.Insert(rotations, 0, rotation)
				payments[key] |= payments[oldKey]
			}
			spending, total, today := agents[key], api.Amount(bits.OnesCount64(payments[key])), api.Amount(bits.OnesCount64(payments[key]>>(step/16*16)))
			actual, expected := [...]api.Amount{spending.Total, spending.Day.Get(now), spending.Fees.Total, spending.Fees.Day.Get(now)}, [...]api.Amount{total, today, 2 * total, 2 * today}
			if actual != expected {
				t.Fatalf("seed %d, step %d: the sums are %d, expected %d", seed, step, actual, expected)
			}
		}
	}
}

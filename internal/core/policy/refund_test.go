package policy

import (
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cuvane/cuvane/api"
)

// The twin is charged only what remains of each payment after its refund.
func TestRandomRefundsEqualSmallerCharges(t *testing.T) {
	for seed := range uint64(200) {
		random, wallet, now := rand.New(rand.NewPCG(seed, 0)), new(Wallet), int64(30*day)
		if seed%2 == 0 {
			wallet.PayeeDailyCap = new(api.Amount(1))
		}
		var spending, twin Spending
		var refunds []func()
		payees := make(map[api.Address]bool)
		for range 200 {
			now += random.Int64N(int64(1+seed%40) * minute)
			payee, kept, refunded := api.Address{Bytes: [32]byte{byte(random.IntN(50))}}, api.Amount(random.IntN(9)), api.Amount(random.IntN(9))
			chargedAt, hasPayeeTotal := now, spending.NeedsPayeeTotal(wallet, &payee, now)
			spending.Charge(wallet, &api.Intent{Payee: payee, Amount: kept + refunded}, now)
			twin.Charge(wallet, &api.Intent{Payee: payee, Amount: kept}, now)
			refunds = append(refunds, func() { spending.Refund(&api.Intent{Payee: payee, Amount: refunded}, chargedAt, hasPayeeTotal) })
			payees[payee] = true
		}
		for _, refund := range refunds {
			refund()
		}
		actual, expected := spending.GetTotals(maps.Keys(payees), now), twin.GetTotals(maps.Keys(payees), now)
		// The window's oldest bucket keeps the charges from before the last 24 hours.
		isRollingExact := spending.amountWindow.sum(now, day-hour) == twin.amountWindow.sum(now, day-hour)
		if actual.Day != expected.Day || actual.Month != expected.Month || actual.Rolling < expected.Rolling || !isRollingExact || !maps.Equal(actual.Payees, expected.Payees) {
			t.Fatalf("seed %d: the totals are %+v, expected %+v", seed, actual, expected)
		}
	}
}

package relay

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestRunningSumsEqualASumOverAllHolds(t *testing.T) {
	random, now := rand.New(rand.NewPCG(1, 2)), time.Now()
	accounts, model, storedKeys := []*gasAccount{{}, {}}, make(map[holdKey]hold), make(map[holdKey]bool)
	table := newHoldTable(func(key holdKey) { delete(storedKeys, key) })
	generateKey := func() holdKey {
		return holdKey{api.Address{Bytes: [32]byte{byte(random.IntN(3))}}, fmt.Sprint(random.IntN(30))}
	}
	generateDuration := func(seconds int) time.Duration { return time.Duration(random.IntN(seconds*10)) * time.Second / 10 }
	for step := range 20_000 {
		key := generateKey()
		model[key], storedKeys[key] = hold{
			account: accounts[random.IntN(2)], amount: random.Uint64N(100), fee: random.Uint64N(3), rent: random.Uint64N(2),
			releaseTime: now.Add(generateDuration(40) - 15*time.Second), isStored: true, mayBeUnfunded: random.IntN(3) == 0,
		}, true
		if table.setHold(key, model[key]); random.IntN(2) == 0 {
			continue
		}
		now = now.Add(generateDuration(1))
		table.expireHolds(now)
		key, account, readAt := generateKey(), accounts[random.IntN(2)], now.Add(-generateDuration(10))
		var actual, expected struct{ amount, rent, ownFees, totalFees uint64 }
		balance := random.Uint64N(100)
		actual.amount, actual.rent = table.sumOtherFunds(key, balance, readAt)
		actual.ownFees, actual.totalFees = table.sumOtherFees(account, key)
		for otherKey, other := range model {
			if otherKey != key && otherKey.wallet == key.wallet && !other.releaseTime.Before(readAt) && (!other.mayBeUnfunded || other.amount <= balance) {
				expected.amount, expected.rent = expected.amount+other.amount, expected.rent+other.rent
			}
			if otherKey != key && !other.releaseTime.Before(now) {
				if expected.totalFees += other.fee; other.account == account {
					expected.ownFees += other.fee
				}
			}
		}
		if actual != expected {
			t.Fatalf("step %d: the sums are %+v, expected %+v", step, actual, expected)
		}
	}
	if table.expireHolds(now.Add(time.Hour)); len(table.entries)+len(table.walletFunds)+len(table.unfunded)+len(storedKeys) > 0 {
		t.Errorf("%d holds, %d sums and %d records remain, expected none", len(table.entries), len(table.walletFunds), len(storedKeys))
	}
}

func TestPreflightCostIsIndependentOfTheHoldCount(t *testing.T) {
	const holdCount, maxRatio = 20_000, 10
	f := newFixture(t, api.ChainBase)
	// The minimum of many calls excludes the scheduler's delays.
	measurePreflight := func() time.Duration {
		minimum, intent := time.Hour, api.Intent{Asset: api.AssetUSDC, Payee: f.payee, Amount: 1}
		for range 200 {
			startedAt := time.Now()
			must(f.checkAndHoldFunds(f.Context(), &api.PreflightRequest{Wallet: f.wallet, RequestID: "order", Intent: intent}))
			minimum = min(minimum, time.Since(startedAt))
		}
		return minimum
	}
	baseline := measurePreflight()
	for index := range holdCount {
		f.addHold(holdRecord{Wallet: f.wallet.Address, RequestID: fmt.Sprint(index), Amount: 1, Fee: 1}, f.accounts["acme"])
	}
	if duration := measurePreflight(); duration > maxRatio*baseline {
		t.Errorf("a preflight takes %s beside %d holds, expected at most %d times %s", duration, holdCount, maxRatio, baseline)
	}
}

package sim

import (
	"math"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestThreeOperatorsRefillTheirCorrelationPoolAfterARestart(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, followers := w.startClusterWithPool(api.ChainBase, 16*supply.BatchBytes)
		followers[2].kill()
		followers[3].kill()
		followers[0].stopCleanly()
		followers[0].start()
		w.runFor(recoveryTimeout)
		w.signPayments(10)
		isUnlimited := func() bool { return w.findLeader(0).process.set.GetPaymentLimit(api.ChainBase) == math.MaxInt }
		w.waitUntil(time.Second, "the leader knows that the correlation pool is lost", func() bool { return !isUnlimited() })
		w.waitUntil(recoveryTimeout, "the correlation pool is refilled", isUnlimited)
		w.blockOT()
		w.signPayments(100)
	})
}

func TestRoundTripDoesNotLimitTheBaseRateWithAnEmptyPool(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const rate, burstSize, duration, roundTrip = 300, 15, 4 * time.Second, 140 * time.Millisecond
	runScenario(t, 1, func(w *world) {
		_, followers := w.startClusterWithPool(api.ChainBase, 0)
		w.createWallets(w.businesses[0], api.ChainBase, burstSize-1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
		w.waitForCalls(setupTimeout)
		w.network.impair(w.nodes, w.nodes, impairment{delay: roundTrip / 2})
		for _, n := range followers {
			n.kill()
		}
		followers[0].start()
		followers[1].start()
		w.runFor(recoveryTimeout)
		for end := w.now + duration; w.now < end; w.runFor(burstSize * time.Second / rate) {
			for _, paying := range w.wallets {
				w.completePayment(w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1}))
			}
		}
		neededCount := int(rate * 5 * roundTrip.Seconds()) // A payment takes five round trips.
		if limit := w.findLeader(0).process.set.GetPaymentLimit(api.ChainBase); limit < neededCount || limit == math.MaxInt {
			w.fail("the leader admits %d payments at a time, expected a limit of at least %d", limit, neededCount)
		}
		w.waitUntil(history.MaxWait, "all payments are final", w.arePaymentsFinal)
	})
}

package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func (w *world) drawSharedCaps(policy *api.BusinessPolicy) {
	drawCap := func() *api.Amount { return new(drawItem[api.Amount](w, 500, 1500, 4000, 100_000, 100_000)) }
	policy.MonthlyCap = new(2 * *drawCap())
	policy.Groups = map[string]api.GroupLimits{"a": {DailyCap: drawCap(), MonthlyCap: drawCap()}, "b": {MonthlyCap: drawCap()}}
}

// The edits of this test move wallets between groups while their payments are open.
func TestRandomFaultsWithSharedCaps(t *testing.T) {
	runSeeds(t, max(*seedCount/8, 1), func(w *world) {
		w.createCluster(w.drawSettings())
		traffic := w.startWorkload()
		var editSharedCaps func()
		editSharedCaps = func() {
			switch edited := drawItem(w, w.wallets...); {
			case traffic.isStopped:
				return
			case edited.business.policy.Groups == nil || w.drawPercent(30):
				w.editBusinessPolicy(edited.business, w.drawSharedCaps)
			default:
				w.editWallet(edited, func(policy *api.WalletPolicy) { policy.Group = drawItem(w, "a", "a", "b") })
			}
			w.schedule(w.drawDuration(400*time.Millisecond), editSharedCaps)
		}
		editSharedCaps()
		w.runFaultsToCompletion(traffic)
	})
}

// The wallets race under faults around a month's end. A last burst on a healed cluster follows it, so the new month is used up
// whatever the faults have delayed.
func TestRacingWalletsReachEachSharedCapExactlyAcrossAMonthsEnd(t *testing.T) {
	const burstCount, burstSize, signedCount = 12, 4, 11
	runSeeds(t, max(*seedCount/8, 1), func(w *world) {
		monthEnd, limit := time.Date(2030, time.February, 1, 0, 0, 0, 0, time.UTC), new(api.Amount(signedCount*paymentAmount))
		settings := w.drawSettings()
		settings.startTime = monthEnd.Add(-faultDuration)
		w.createCluster(settings)
		for _, caps := range []api.BusinessPolicy{
			{Groups: map[string]api.GroupLimits{"a": {DailyCap: limit}}},
			{Groups: map[string]api.GroupLimits{"a": {MonthlyCap: limit}}},
			{Groups: map[string]api.GroupLimits{"a": {}}, MonthlyCap: limit},
		} {
			w.createBusiness(0)
			w.waitForCalls(setupTimeout)
			owner := w.businesses[len(w.businesses)-1]
			w.editBusinessPolicy(owner, func(policy *api.BusinessPolicy) { policy.Groups, policy.MonthlyCap = caps.Groups, caps.MonthlyCap })
			w.waitForCalls(setupTimeout)
			w.createWallets(owner, api.ChainSolana, 2, api.WalletPolicy{PerPaymentLimit: paymentAmount, DailyCap: api.Dollar, Group: "a"})
		}
		w.waitForCalls(setupTimeout)
		racing := w.wallets
		sendBurst := func(paying *wallet, size int) {
			for range size {
				w.retryUntilFinal(w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: paymentAmount}))
			}
		}
		for _, paying := range racing {
			for range burstCount {
				w.schedule(w.drawDuration(faultDuration), func() { sendBurst(paying, burstSize) })
			}
		}
		w.injectRandomFaults()
		w.waitForCompletion()
		w.healAll()
		w.runFor(time.Second)
		for _, paying := range racing {
			sendBurst(paying, signedCount)
		}
		w.waitForCompletion()
		w.finishRun()

		signedCounts := make(map[string]int)
		for _, p := range w.payments {
			if w.history.GetState(p.id) == history.StateSigned && p.answer.Day == monthEnd.Format(time.DateOnly) {
				signedCounts[p.wallet.business.name]++
			}
		}
		for _, owner := range w.businesses {
			if signedCounts[owner.name] != signedCount {
				w.fail("business %s has %d signed payments in the new month, expected %d", owner.name, signedCounts[owner.name], signedCount)
			}
		}
	})
}

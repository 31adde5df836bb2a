package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func (w *world) drawScopedCaps(policy *api.WalletPolicy) {
	policy.UnlistedPayees = &api.UnlistedPayees{
		PerPaymentLimit: drawItem[api.Amount](w, 60, perPaymentLimit), DailyCap: drawItem[api.Amount](w, 200, 600), RequiredApprovals: drawItem(w, 0, 0, 1),
	}
	policy.AgentLimits = map[api.Key]api.AgentLimits{w.credentials.agent.key: {
		DailyCap: new(drawItem[api.Amount](w, 1000, 100_000, 100_000)), TotalCap: new(drawItem[api.Amount](w, 2000, 100_000, 100_000)),
	}}
}

// The edits of this test also move payees out of the list and back while their payments are open.
func TestRandomFaultsWithScopedCaps(t *testing.T) {
	runSeeds(t, max(*seedCount/4, 1), runFaultsWithScopedCaps)
}

func runFaultsWithScopedCaps(w *world) {
	w.createCluster(w.drawSettings())
	traffic := w.startWorkload()
	var editScopedCaps func()
	editScopedCaps = func() {
		if edited := drawItem(w, w.wallets...); !traffic.isStopped {
			w.editWallet(edited, func(policy *api.WalletPolicy) {
				policy.Payees = edited.payees[w.random.IntN(len(edited.payees)):]
				w.drawScopedCaps(policy)
			})
			w.schedule(w.drawDuration(400*time.Millisecond), editScopedCaps)
		}
	}
	editScopedCaps()
	w.runFaultsToCompletion(traffic)
}

func TestRacingPaymentsReachEachScopedCapExactly(t *testing.T) {
	const burstCount, burstSize, signedCount = 12, 5, 37
	runSeeds(t, max(*seedCount/4, 1), func(w *world) {
		settings, limit := w.drawSettings(), api.Amount(signedCount*paymentAmount)
		settings.startTime = settings.startTime.Add(-time.Hour)
		w.createCluster(settings)
		w.createBusiness(0)
		w.waitForCalls(setupTimeout)
		for _, policy := range []api.WalletPolicy{
			{UnlistedPayees: &api.UnlistedPayees{PerPaymentLimit: paymentAmount, DailyCap: limit}},
			{AgentLimits: map[api.Key]api.AgentLimits{w.credentials.agent.key: {DailyCap: &limit}}},
			{AgentLimits: map[api.Key]api.AgentLimits{w.credentials.agent.key: {TotalCap: &limit}}},
		} {
			policy.PerPaymentLimit, policy.DailyCap = paymentAmount, api.Dollar
			w.createWallets(w.businesses[0], api.ChainSolana, 1, policy)
		}
		w.waitForCalls(setupTimeout)
		capped := w.wallets
		for _, paying := range capped {
			for range burstCount {
				w.schedule(w.drawDuration(faultDuration), func() {
					for range burstSize {
						request := history.Request{Payee: paying.payees[0], Amount: paymentAmount}
						if paying.policy.UnlistedPayees != nil {
							request.Payee = w.drawAddress(api.ChainSolana)
						}
						w.retryUntilFinal(w.newPayment(paying, request))
					}
				})
			}
		}
		w.runFaultsToCompletion(new(workload))
		signedCounts := make(map[*wallet]int)
		for _, p := range w.payments {
			if w.history.GetState(p.id) == history.StateSigned {
				signedCounts[p.wallet]++
			}
		}
		for _, paying := range capped {
			if signedCounts[paying] != signedCount {
				w.fail("wallet %s has %d signed payments, expected %d", paying.name, signedCounts[paying], signedCount)
			}
		}
	})
}

// retryUntilFinal is completePayment without decisions, which could cancel a payment that an outage has interrupted.
func (w *world) retryUntilFinal(p *payment) {
	w.putPayment(p, func() {
		if w.history.GetState(p.id) == history.StateOpen {
			w.schedule(pollInterval, func() { w.retryUntilFinal(p) })
		}
	})
}

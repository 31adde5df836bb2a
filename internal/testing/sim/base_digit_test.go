package sim

import (
	"strconv"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// These are message kinds of package dkls.
const kindMultiply, kindGadget = 5, 14

// The nodes sign without a pool. Each fault strikes during a burst, and one restart turns a node's setting off.
func TestNoDigitCorrelationServesTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, *firstSeed, func(w *world) {
		const faultCount, burstSize, halvesPerSignature = 3, 20, 12
		w.startClusterWithPool(api.ChainBase, 0)
		counts := map[byte]int{}
		w.tuning.AllowsDigitVOLE = true
		for _, n := range w.nodes {
			n.stopCleanly()
		}
		for _, n := range w.nodes {
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message *peerproto.ECDSAMessage) {
				if !supply.IsMessage(message.Data) {
					counts[message.Data[1]]++
				}
			})
			n.start()
		}
		w.runFor(recoveryTimeout)
		for i := range faultCount {
			victim := w.findLeader(0)
			w.signPayments(burstSize)
			if counts[kindGadget] == 0 || counts[kindMultiply] > 0 {
				w.fail("the nodes sent %d gadgets and %d batches of the bit VOLE", counts[kindGadget], counts[kindMultiply])
			}
			w.schedule(w.drawDuration(50*time.Millisecond), func() {
				if i == 0 {
					w.network.closeLinks(victim.process)
					return
				}
				victim.cutPower()
				w.tuning.AllowsDigitVOLE = i < faultCount-1
				victim.start()
			})
			for range burstSize {
				w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
			}
			w.runFor(recoveryTimeout)
		}
		w.signPayments(burstSize)
		if count := len(w.monitor.usedCorrelations); count < 2*faultCount*burstSize*halvesPerSignature || counts[kindMultiply] == 0 {
			w.fail("the monitor saw %d uses of correlations, and %d batches of the bit VOLE", count, counts[kindMultiply])
		}
		w.healAll()
		w.finishRun()
	})
}

// To run more seeds: go test ./internal/testing/sim -run TestRandomFaultsWithTheDigitVOLE -base-seeds 20
func TestRandomFaultsWithTheDigitVOLE(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("one seed takes over 100 s under the race detector")
	}
	for seed := *firstSeed; seed < *firstSeed+(*baseSeedCount+1)/2; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				w.hasBaseWallets = true
				settings := w.drawSettings()
				settings.tuning.AllowsDigitVOLE, settings.tuning.MaxCorrelationPoolBytes = true, 0
				w.createCluster(settings)
				w.runFaultsToCompletion(w.startWorkload())
			})
		})
	}
}

// With only three nodes, the restarted one is in every round, and its peers' channels with it must serve the same burst.
func TestNoDigitCorrelationServesTwiceAmongThreeNodes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const burstSize, halvesPerSignature = 12, 12
	runScenario(t, *firstSeed, func(w *world) {
		w.startClusterWithPool(api.ChainBase, 0)
		w.tuning.AllowsDigitVOLE = true
		signers := w.nodes[:cluster.Threshold]
		for _, n := range w.nodes {
			n.stopCleanly()
		}
		gadgetCount := 0
		for _, n := range signers {
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, message *peerproto.ECDSAMessage) {
				if !supply.IsMessage(message.Data) && message.Data[1] == kindGadget {
					gadgetCount++
				}
			})
			n.start()
		}
		w.runFor(recoveryTimeout)
		for _, injectFault := range []func(victim *node){
			func(victim *node) { w.network.closeLinks(victim.process) },
			(*node).kill,
			(*node).cutPower,
			func(victim *node) { victim.cutPower(); w.tuning.AllowsDigitVOLE = false },
		} {
			victim := drawItem(w, signers...)
			gadgetCount = 0
			w.signPayments(burstSize)
			for range burstSize {
				w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
			}
			w.runFor(w.drawDuration(50 * time.Millisecond))
			injectFault(victim)
			w.healOperators(cluster.NewOperatorSet(victim.id.Operator())) // After a power loss, its operator vouches.
			if w.waitUntil(recoveryTimeout, "the burst is final", w.arePaymentsFinal); gadgetCount == 0 {
				w.fail("the nodes sent no gadget")
			}
		}
		w.signPayments(burstSize)
		if count := len(w.monitor.usedCorrelations); count < len(w.payments)*halvesPerSignature {
			w.fail("the monitor saw only %d uses of correlations for %d payments", count, len(w.payments))
		}
		w.healAll()
		w.finishRun()
	})
}

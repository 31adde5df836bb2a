package sim

import (
	"math"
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

// blockOT leaves the correlation pool as the only supplier.
func (w *world) blockOT() {
	w.blockPrecomputation(func(data []byte) bool { return !supply.IsMessage(data) })
}

func (w *world) blockContributions() {
	w.blockPrecomputation(func(data []byte) bool { return supply.IsMessage(data) && len(data) > supply.BatchBytes })
}

func (w *world) blockPrecomputation(isBlocked func(data []byte) bool) {
	for _, n := range w.nodes {
		n.rewrite = func(sent *packet) []*packet {
			_, message, _ := peerproto.DecodeMessage(sent.data)
			if message, isECDSA := message.(*peerproto.ECDSAMessage); isECDSA && sent.isBulk && isBlocked(message.Data) {
				return nil
			}
			return []*packet{sent}
		}
	}
}

// Each fault strikes while payments are being signed from the correlation pool. The monitor checks every use.
func TestNoCorrelationServesTwice(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed := *firstSeed; seed < *firstSeed+*baseSeedCount; seed++ {
		t.Run(strconv.FormatUint(seed, 10), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, func(w *world) {
				const faultCount, burstSize, halvesPerSignature = 9, 12, 12
				w.startBaseCluster(api.ChainBase)
				w.blockOT()
				for i := range faultCount {
					victim := drawItem(w, w.nodes...)
					backup := victim.storage.disks.clone()
					w.signPayments(burstSize)
					w.schedule(w.drawDuration(50*time.Millisecond), func() {
						if i%3 == 0 {
							w.network.closeLinks(victim.process)
							return
						}
						if victim.cutPower(); i%3 == 2 {
							victim.storage.restore(backup)
						}
						victim.start()
					})
					w.signPayments(burstSize)
					w.runFor(50 * time.Millisecond)
					w.healAll()
				}
				if count := len(w.monitor.usedCorrelations); count < 2*faultCount*burstSize*halvesPerSignature {
					w.fail("the monitor saw only %d uses of correlations", count)
				}
				w.finishRun()
			})
		})
	}
}

func TestCorrelationPoolOutlastsARollingRestartAndThenTwoOutages(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.startBaseCluster(api.ChainBase)
		w.blockOT()
		for _, n := range w.nodes {
			n.kill()
			w.signPayments(4)
			w.healAll()
			w.runFor(3 * time.Second)
		}
		w.nodes[3].kill()
		w.nodes[4].kill()
		w.signPayments(40)
		w.network.closeLinks(w.nodes[0].process)
		w.signPayments(40)
	})
}

func TestEmptyCorrelationPoolLimitsOnlyBasePayments(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("using up the correlation pool takes a minute under the race detector")
	}
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, _ := w.startThreeBaseSigners()
		isLimited := func(id api.Chain) bool { return leader.process.set.GetPaymentLimit(id) < math.MaxInt }
		const burstSize, maxPool = 128, maxPoolBytes / supply.BatchBytes / (cluster.OperatorCount - 1) * supply.BatchSize
		for !isLimited(api.ChainBase) && len(w.payments) < 2*maxPool {
			w.signPayments(burstSize)
		}
		if len(w.payments) < maxPool || !isLimited(api.ChainBase) || isLimited(api.ChainSolana) {
			w.fail("after %d payments, Base is limited: %t, Solana: %t", len(w.payments), isLimited(api.ChainBase), isLimited(api.ChainSolana))
		}
		w.signPayments(burstSize / 4)
		w.healAll()
		w.waitUntil(time.Second, "the limit has ended", func() bool { return !isLimited(api.ChainBase) })
	})
}

// With one operator down, and too little memory for a batch from OT, a node that restarts gets no new pooled correlations.
func TestCoordinatorAvoidsTheSignerWithAnEmptyPool(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, followers := w.startBaseCluster(api.ChainBase)
		w.blockOT()
		w.signPayments(1)
		followers[0].kill()
		followers[1].kill()
		followers[1].start()
		w.runFor(3 * time.Second)
		w.signPayments(40)
		if count := leader.process.set.Coordinators.Counters.Hedges.Load(); count > 0 {
			w.fail("the leader hedged %d rounds, expected none", count)
		}
		if limit := leader.process.set.GetPaymentLimit(api.ChainBase); limit != math.MaxInt {
			w.fail("the leader admits %d Base payments although three signers have pooled correlations", limit)
		}
	})
}

// Each round uses pooled correlations, which three operators cannot replace.
func TestSignersThatCannotFinishGetFewRounds(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const paymentCount, faultSeconds = 40, 5
	for name, test := range map[string]struct {
		injectFault   func(w *world, leader *node, followers []*node)
		maxRoundCount uint64
	}{
		"broken link": {func(w *world, _ *node, followers []*node) { w.network.partition(followers[:1], followers[1:]) }, 0},
		"abstaining signer": {func(_ *world, leader *node, _ []*node) {
			leader.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) { request.Parameters = nil })
		}, 2*paymentCount + 10*faultSeconds},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				leader, followers := w.startThreeBaseSigners()
				test.injectFault(w, leader, followers)
				w.runFor(2 * deadLinkTimeout)
				for range paymentCount {
					w.completePayment(w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1}))
				}
				w.runFor(faultSeconds * time.Second)
				if count := leader.process.set.Coordinators.Counters.Rounds.Load(); count > test.maxRoundCount {
					w.fail("the leader started %d rounds, expected at most %d", count, test.maxRoundCount)
				}
				w.network.heal()
				leader.rewrite = nil
				w.waitUntil(history.MaxWait, "the backlog is signed", w.arePaymentsFinal)
			})
		})
	}
}

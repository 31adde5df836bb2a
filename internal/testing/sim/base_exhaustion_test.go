package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/crypto/supply"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// slowLinkTimePerByte lets OT sign about 100 payments a second.
const slowLinkTimePerByte = 200 * time.Nanosecond

// checkPoolThatEndsUnderLoad sends 2,500 payments a second from the fault on, and repeats no shed call.
func (w *world) checkPoolThatEndsUnderLoad(injectFault func(followers []*node)) error {
	const burstSize, interval, duration, roundTrip = 50, 20 * time.Millisecond, 2 * time.Second, 30 * time.Millisecond
	leader, followers := w.startBaseCluster(api.ChainSolana)
	for _, n := range w.nodes {
		w.limitBandwidth(n, slowLinkTimePerByte)
	}
	w.network.impair(w.nodes, w.nodes, impairment{delay: roundTrip / 2})
	w.createWallets(w.businesses[0], api.ChainBase, 1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
	w.waitForCalls(setupTimeout)
	w.runFor(2 * time.Second)
	injectFault(followers)

	paying, openCount, signedCount, longestWait := w.wallets[1], 0, 0, time.Duration(0)
	for end := w.now + duration; w.now < end; w.runFor(interval) {
		for range burstSize {
			request, sentAt := w.signPayment(w.newPayment(paying, history.Request{Payee: paying.payees[0], Amount: 1})), w.now
			openCount++
			w.submitWithReceipt(leader.process.set, request, func(outcome ledger.Outcome, _ error) {
				openCount, longestWait = openCount-1, max(longestWait, w.now-sentAt)
				if outcome.Payment != nil && outcome.Payment.Status == api.StatusSigned {
					signedCount++
				}
			})
		}
	}
	w.waitUntil(time.Minute, "each call has an answer", func() bool { return openCount == 0 })
	if signedCount < supply.BatchSize || !leader.process.set.Peers.GetView().IsCorrelationPoolExhausted {
		w.fail("%d payments are signed, expected enough to exhaust the pool", signedCount)
	}
	if longestWait > history.MaxWait {
		return fmt.Errorf("the longest wait is %v, expected at most %v", longestWait, history.MaxWait)
	}
	return nil
}

func skipExhaustionIfSlow(t *testing.T) {
	slowtest.SkipIfShort(t)
	if isRaceBuild {
		t.Skip("using up the correlation pool takes a minute under the race detector")
	}
}

func killLastTwo(followers []*node) {
	followers[2].kill()
	followers[3].kill()
}

func TestPoolThatEndsUnderLoadLeavesNoBacklogInTheLog(t *testing.T) {
	skipExhaustionIfSlow(t)
	t.Parallel()
	for name, injectFault := range map[string]func(followers []*node){
		"one operator is down":   func(followers []*node) { followers[3].kill() },
		"two operators are down": killLastTwo,
		"two operators are paused": func(followers []*node) {
			followers[2].process.pause(time.Hour)
			followers[3].process.pause(time.Hour)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, *firstSeed, func(w *world) {
				if err := w.checkPoolThatEndsUnderLoad(injectFault); err != nil {
					w.fail("%v", err)
				}
			})
		})
	}
}

// OT does not run while a pool exists, so its last measured rate can be far too high.
func TestPoolThatEndsOverLinksThatHaveSlowedLeavesNoBacklog(t *testing.T) {
	skipExhaustionIfSlow(t)
	t.Parallel()
	runScenario(t, *firstSeed, func(w *world) {
		knownbug.ExpectFailure(t, w.checkPoolThatEndsUnderLoad(func(followers []*node) {
			for _, n := range w.nodes {
				sendAsBefore := n.rewrite
				w.limitBandwidth(n, 16*slowLinkTimePerByte)
				sendSlowly := n.rewrite
				n.rewrite = func(sent *packet) []*packet {
					if sent.isBulk {
						return sendSlowly(sent)
					}
					return sendAsBefore(sent)
				}
			}
			killLastTwo(followers)
		}))
	})
}

package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// failPaymentWithBadShare makes followers[0] send wrong shares, and delays followers[2:] so that the leader chooses it.
func (w *world) failPaymentWithBadShare(followers []*node, delay time.Duration) {
	followers[0].isDishonest = true
	followers[0].rewrite = rewriteMemberReplies(func(reply *peerproto.MemberReply) { reply.Masked[16] ^= 1 })
	w.network.impair(followers[2:], w.nodes, impairment{delay: delay})
	w.runFor(time.Second)
	if w.checkPaymentIsSigned(w.wallets[0]) == nil {
		w.fail("the payment with a wrong share was signed")
	}
}

// startClusterWithSuspects creates a Base and a Solana wallet, and fails one Base payment. The leader then suspects
// its two other signers, which are healthy, and prefers the remaining two followers.
func (w *world) startClusterWithSuspects() (leader *node, preferred []*node) {
	leader, followers := w.startBaseCluster(api.ChainBase)
	w.createWallets(w.businesses[0], api.ChainSolana, 1, api.WalletPolicy{PerPaymentLimit: 1, DailyCap: api.Dollar})
	w.waitForCalls(setupTimeout)
	w.failPaymentWithBadShare(followers, 20*time.Millisecond)
	followers[0].rewrite = nil
	w.network.heal()
	w.network.impair(w.nodes, w.nodes, impairment{delay: 70 * time.Millisecond})
	if w.runFor(3 * time.Second); w.findLeader(0) != leader {
		w.fail("node %v no longer leads", leader.id)
	}
	return leader, followers[2:]
}

func TestECDSASuspectsSignOnSolanaWhenAnotherSignerSuppliesNoNonces(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		_, preferred := w.startClusterWithSuspects()
		preferred[0].rewrite = dropMessages[*peerproto.Commitments]
		for range 12 { // more than the pool holds
			if err := w.checkPaymentIsSigned(w.wallets[1]); err != nil {
				w.fail("%v", err)
			}
		}
	})
}

func TestECDSASuspectsReplaceStuckSignersInTheSecondRound(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for stuckCount := 1; stuckCount <= 2; stuckCount++ {
		t.Run(fmt.Sprint(stuckCount, " stuck"), func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				leader, preferred := w.startClusterWithSuspects()
				w.signPayments(1) // The round timeout adapts to the links.
				leader.rewrite = func(sent *packet) []*packet {
					if sent.to == preferred[0].id || sent.to == preferred[stuckCount-1].id {
						return dropMessages[*peerproto.ReplicaMessage](sent)
					}
					return []*packet{sent}
				}
				rounds := &leader.process.set.Coordinators.Counters.Rounds
				initialCount := rounds.Load()
				w.signPayments(1)
				if count := rounds.Load() - initialCount; count != 2 {
					w.fail("the payment took %d rounds, expected 2", count)
				}
			})
		})
	}
}

func TestECDSASuspectsSignOnlyIfTheOthersLackCorrelations(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, preferred := w.startClusterWithSuspects()
		others := cluster.NewOperatorSet(leader.id.Operator(), preferred[0].id.Operator(), preferred[1].id.Operator())
		var signers cluster.OperatorSet
		leader.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, request *peerproto.SignRequest) {
			if signers == 0 {
				signers = request.Signers
			}
		})
		signAfterPoolReport := func(reporter, depleted *node) {
			reporter.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, status *peerproto.NodeStatus) {
				status.LowCorrelationPools = []peerproto.LowCorrelationPool{{Node: depleted.id}}
			})
			w.runFor(time.Second)
			signers = 0
			w.signPayments(1)
			reporter.rewrite = nil
		}
		if signAfterPoolReport(w.listNodes(cluster.AllOperators &^ others)[0], preferred[1]); signers != others {
			w.fail("after a suspect's report the signers are %05b, expected %05b", signers, others)
		}
		if signAfterPoolReport(preferred[0], preferred[1]); signers == others {
			w.fail("the signers are %05b, which lack pooled correlations", signers)
		}
	})
}

// The round timeout has adapted to the suspects' links, so the distant signers' first rounds are hedged.
func TestECDSASuspectsDoNotReplaceDistantSigners(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, limitUnderRace(3), func(w *world) {
		_, followers := w.startBaseCluster(api.ChainBase)
		w.failPaymentWithBadShare(followers, 40*time.Millisecond)
		for range 8 {
			if err := w.checkPaymentIsSigned(w.wallets[0]); err != nil {
				w.fail("%v", err)
			}
		}
	})
}

// countFailuresBesideSlowSigners delays two honest signers after a faulty one has become a suspect.
func (w *world) countFailuresBesideSlowSigners(link impairment) (failureCount int) {
	_, followers := w.startBaseCluster(api.ChainBase)
	w.failPaymentWithBadShare(followers, 20*time.Millisecond)
	w.network.heal()
	w.network.impair(followers[2:], w.nodes, link)
	w.runFor(time.Second)
	payments := make([]*payment, 12)
	for i := range payments {
		payments[i] = w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1})
		w.putPayment(payments[i], nil)
		w.runFor(100 * time.Millisecond)
	}
	w.waitForCalls(setupTimeout)
	for _, p := range payments {
		if p.answer.Status != api.StatusSigned {
			failureCount++
		}
	}
	return failureCount
}

func TestECDSASuspectsDoNotReplaceSignersThatSlowDown(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		if count := w.countFailuresBesideSlowSigners(impairment{delay: 100 * time.Millisecond}); count > 0 {
			w.fail("%d payments failed", count)
		}
	})
}

// The leader cannot tell which suspect is faulty, so it asks them when the other signers are overdue.
func TestECDSASuspectFailsPaymentsOnlyWhileOtherSignersHaveJitter(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.countFailuresBesideSlowSigners(impairment{orderedJitter: 200 * time.Millisecond})
		for _, p := range w.payments {
			if p.answer.Status != api.StatusSigned && p.answer.Status != api.StatusFailed || p.answer.Day == "" {
				w.fail("payment %s is %+v, expected a counted one", p.requestID, p.answer)
			}
		}
		w.network.heal()
		w.runFor(time.Second)
		for range 8 {
			if err := w.checkPaymentIsSigned(w.wallets[0]); err != nil {
				w.fail("%v", err)
			}
		}
	})
}

func TestECDSASuspectSignsIfOnlyThreeSignersWork(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		leader, preferred := w.startClusterWithSuspects()
		suspect := w.listNodes(cluster.AllOperators &^ cluster.NewOperatorSet(leader.id.Operator(), preferred[0].id.Operator(), preferred[1].id.Operator()))[0]
		leader.rewrite = func(sent *packet) []*packet {
			if sent.to == preferred[0].id || sent.to == suspect.id {
				return dropMessages[*peerproto.SignRequest](sent)
			}
			return []*packet{sent}
		}
		p := w.newPayment(w.wallets[0], history.Request{Payee: w.wallets[0].payees[0], Amount: 1})
		w.putPayment(p, nil)
		if w.runFor(15 * time.Second); p.answer == nil || p.answer.Status != api.StatusSigned {
			w.fail("the answer is %+v, expected a signed payment", p.answer)
		}
	})
}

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

// banOperator restarts each of nodes in turn with a ban of operator.
func (s *scenario) banOperator(operator cluster.Operator, nodes []*node) {
	for _, n := range nodes {
		n.kill()
		n.bans = n.bans.With(operator)
		n.start()
		s.waitUntil(recoveryTimeout, "all replicas have converged", s.hasConverged)
	}
}

func TestShardSignsAfterItsLeaderIsBanned(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for banCount := 1; banCount <= 4; banCount++ {
		t.Run(fmt.Sprint("by ", banCount), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.wallet = s.addWallet(1000 * paymentAmount)
				s.banOperator(1, s.nodes[len(s.nodes)-banCount:])
				longest := s.measureLongestWait(3 * time.Second)
				s.require(longest < history.MaxWait, "the longest wait is %v", longest)
				// Operator 1 is the first to campaign in this shard.
				s.findLeader(0).kill()
				longest = s.measureLongestWait(3 * time.Second)
				s.require(longest < history.MaxWait, "the longest wait after the leader's crash is %v", longest)
			})
		})
	}
}

func TestNoRoundJoinsSignersOfWhichOneHasBannedAnother(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		s.banOperator(2, s.nodes[2:4])
		s.runFor(time.Second)
		s.measureLongestWait(2 * time.Second)
		counters := &s.findLeader(0).process.set.Coordinators.Counters
		s.require(counters.Signatures.Load() > 0 && counters.Abstentions.Load() == 0,
			"%d payments were signed after %d abstentions, expected no abstention", counters.Signatures.Load(), counters.Abstentions.Load())
	})
}

// Two followers report bans of all others, so a hedge could only repeat the round's own signers.
func TestSlowBaseRoundIsNotHedgedIfPeersBansLeaveNoOtherSigner(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		const paymentCount = 8
		leader, followers := w.startBaseCluster(api.ChainBase)
		for _, n := range followers[2:] {
			n.isDishonest = true
			n.rewrite = rewriteMessages(func(_ cluster.NodeID, _ cluster.Shard, status *peerproto.NodeStatus) {
				status.Banned = cluster.AllOperators.Without(n.id.Operator())
			})
		}
		w.network.impair(followers[:2], followers[:2], impairment{delay: 100 * time.Millisecond})
		w.runFor(time.Second)
		w.signPayments(paymentCount)
		if count := leader.process.set.Coordinators.Counters.Rounds.Load(); count != paymentCount {
			w.fail("the leader started %d rounds, expected %d", count, paymentCount)
		}
	})
}

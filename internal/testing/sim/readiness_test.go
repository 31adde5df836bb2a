package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/history"
)

func isUnready(n *node) bool { return !n.process.set.IsReady() }

// requireReadyFor runs the world for duration, throughout which nodes must be ready.
func (s *scenario) requireReadyFor(duration time.Duration, nodes []*node) {
	for end := s.now + duration; s.now < end; s.runFor(5 * time.Millisecond) {
		s.require(!slices.ContainsFunc(nodes, isUnready), "a node is not ready")
	}
}

func TestReadinessOutlastsAnElection(t *testing.T) {
	t.Parallel()
	for name, stop := range map[string]func(*node){"kill": (*node).kill, "power loss": (*node).cutPower} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.latency = 35 * time.Millisecond
				s.requireReadyFor(time.Second, s.nodes)
				stop(s.findLeader(0))
				s.requireReadyFor(2*time.Second, slices.DeleteFunc(slices.Clone(s.nodes), func(n *node) bool { return n.process == nil }))
				s.require(s.findLeader(0) != nil, "no successor was elected")
			})
		})
	}
}

func TestIsolatedNodesAreNotReady(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.network.partition(s.nodes[:2], s.nodes[2:])
		s.requireReadyFor(500*time.Millisecond, s.nodes[2:])
		s.require(isUnready(s.nodes[0]) && isUnready(s.nodes[1]), "a node without a quorum is ready")
	})
}

func TestLaggingNodeIsNotReady(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		lagging.storage.stalledUntil = s.now + 3*time.Second
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.requireReadyFor(1200*time.Millisecond, s.nodes[:4])
		s.require(isUnready(lagging) && lagging.getStatus(0).Leader != 0, "expected a node that has a leader and is not ready")
		s.waitUntil(recoveryTimeout, "the node is ready", func() bool { return !isUnready(lagging) })
	})
}

func TestLeadershipMovesAroundAPartialPartition(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.network.partition(s.nodes[:1], s.nodes[1:3])
		s.runFor(history.MaxWait + 500*time.Millisecond)
		s.requireReadyFor(5*time.Second, s.nodes)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

func TestBannedNodeAndShardWithoutSignersAreNotReady(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.banOperator(1, s.nodes[1:])
		s.runFor(time.Second)
		s.requireReadyFor(time.Second, s.nodes[1:])
		s.require(isUnready(s.nodes[0]), "the banned node is ready")
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(3 * time.Second)
		s.require(s.findLeader(0) != nil && isUnready(s.nodes[1]) && isUnready(s.nodes[2]), "expected a leader and no ready node")
	})
}

func TestReadinessOfANodeWithoutTheReplicaOutlastsAnElection(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(5))
		s.runFor(time.Second)
		s.findLeader(0).kill()
		s.requireReadyFor(2*time.Second, s.nodes[5:])
		s.nodes[1].kill()
		s.nodes[2].kill()
		s.runFor(2 * time.Second)
		s.require(isUnready(s.nodes[5]), "the node is ready although the shard has no quorum")
	})
}

func TestRecoveredShardIsNotReadyBeforeFourOperatorsJoin(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.killAll()
		for _, n := range s.nodes[2:] {
			n.storage.wipe()
		}
		s.monitor.damaged = cluster.AllOperators
		s.runRecoveryTool()
		s.healOperators(cluster.NewOperatorSet(1, 2, 3))
		s.runFor(3 * time.Second)
		for _, n := range s.nodes[:3] {
			reason := n.process.set.CheckReady()
			s.require(reason != nil && strings.Contains(reason.Error(), "until 4 operators"), "node %v is unready with the reason %v", n.id, reason)
		}
		s.nodes[3].start()
		s.waitUntil(recoveryTimeout, "four nodes are ready", func() bool { return !slices.ContainsFunc(s.nodes[:4], isUnready) })
	})
}

func TestNewcomerIsReadyOnlyOnceItCanSign(t *testing.T) {
	runScript(t, func(s *scenario) {
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.KeyProposal]
		}
		s.startEpoch("nrrrr")
		newcomer := s.nodes[0]
		s.waitUntil(epochTimeout, "the newcomer has caught up", func() bool { return newcomer.process.set.CheckCaughtUp() == nil })
		s.require(isUnready(newcomer), "the newcomer is ready without a key share")

		// An absent operator prevents the retirement, which readiness must not need.
		s.nodes[4].kill()
		for _, n := range s.nodes {
			n.rewrite = nil
		}
		s.waitUntil(time.Minute, "the newcomer is ready", func() bool { return !isUnready(newcomer) })
		s.nodes[3].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

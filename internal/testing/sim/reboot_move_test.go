package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func dropReplicaMessages(shard cluster.Shard) func(*packet) []*packet {
	return func(sent *packet) []*packet {
		id, message, err := peerproto.DecodeMessage(sent.data)
		mustSucceed(err)
		if _, isReplicaMessage := message.(*peerproto.ReplicaMessage); isReplicaMessage && id == shard {
			return nil
		}
		return []*packet{sent}
	}
}

// rebootDuringDeferredMove returns a stopped node of operator 2 that is the voter of one shard and a learner of the other.
// It has no link to operator 5, which defers that move.
func rebootDuringDeferredMove(w *world) (s *scenario, target *node, arriving cluster.Shard) {
	s = newScenarioWithShards(w, cluster.NewOperatorSet(2), 2)
	holder, target := s.nodes[1], s.nodes[5]
	s.waitUntil(time.Minute, "each sibling holds one shard", func() bool { return target.getStatus(0).IsCaughtUp != target.getStatus(1).IsCaughtUp })
	s.runFor(3 * time.Second)
	if target.getStatus(0).IsCaughtUp {
		arriving = 1
	}
	target.rewrite = dropReplicaMessages(arriving) // The learner waits until the cut has been detected.
	holder.setDraining(true)
	s.waitUntil(recoveryTimeout, "the move has begun", func() bool { return target.getStatus(arriving).IsHosted })
	s.network.partition([]*node{target}, s.nodes[4:5])
	s.runFor(5 * time.Second)
	target.rewrite = nil
	s.runFor(2 * time.Second)
	s.require(!target.getStatus(arriving).IsVoter && target.getStatus(arriving).Applied > 0, "the move is not deferred")
	target.cutPower()
	return s, target, arriving
}

// restartBesideTwoOperators reports whether both shards then have a leader.
func (s *scenario) restartBesideTwoOperators(target *node) bool {
	target.kill()
	s.nodes[3].kill()
	s.nodes[4].kill()
	target.start()
	s.runFor(recoveryTimeout)
	return s.findLeader(0) != nil && s.findLeader(1) != nil
}

func TestRebootedNodeProvesItsDiskDuringAMove(t *testing.T) {
	t.Parallel()
	for name, trust := range map[string]disk.Trust{"reboot": disk.TrustUnproven, "backup": disk.TrustRestored} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				s, target, arriving := rebootDuringDeferredMove(w)
				target.storage.trust = trust
				s.startInOrder(target)
				s.waitUntil(recoveryTimeout, "the node is ready", target.process.set.IsReady)
				s.runFor(time.Second)
				s.require(!target.getStatus(arriving).IsVoter, "the move has finished")
				s.require(s.restartBesideTwoOperators(target), "a shard has no leader")
			})
		})
	}
}

// The learner's disk may be an image from before its promotion.
func TestStoredLearnerThatHasNotCaughtUpKeepsItsDiskUnproven(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s, target, arriving := rebootDuringDeferredMove(w)
		target.rewrite = dropReplicaMessages(arriving)
		s.startInOrder(target)
		s.runFor(3 * time.Second)
		s.require(target.getStatus(1-arriving).IsCaughtUp && target.storage.trust == disk.TrustUnproven, "the node's trust is %d, expected an unproven disk", target.storage.trust)
	})
}

func TestReadyNodeWithALaggingLearnerVotesAfterARestart(t *testing.T) {
	t.Parallel()
	var violation error
	runScenario(t, 1, func(w *world) {
		s, target, arriving := rebootDuringDeferredMove(w)
		target.rewrite = dropReplicaMessages(arriving)
		s.startInOrder(target)
		s.waitUntil(recoveryTimeout, "the node is ready", target.process.set.IsReady)
		if !s.restartBesideTwoOperators(target) {
			violation = errors.New("a shard has no leader after the restart of a ready node")
		}
	})
	knownbug.ExpectFailure(t, violation)
}

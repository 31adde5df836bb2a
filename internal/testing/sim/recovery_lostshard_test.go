package sim

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// recoverWithoutShard recovers the other shards after all copies of lost are gone, and starts the nodes.
func (s *scenario) recoverWithoutShard(lost cluster.Shard) {
	s.killAll()
	s.monitor.references = nil
	for i, n := range s.nodes {
		if n.storage.disks[lost] = nil; i < 3 {
			n.storage.wipe()
		}
	}
	approvals := s.approvePlans(s.inspectNodes(nil))
	for _, n := range s.nodes {
		must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
		n.lostShards = approvals[0].LostShards
		n.start()
	}
}

func TestKeyEpochStartsAfterTheLossOfShardZero(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0, 2)
		s.recoverWithoutShard(0)
		for _, n := range s.nodes {
			s.waitUntil(2*recoveryTimeout, "the node is ready", n.process.set.IsReady)
		}
		s.submitProposal(s.draftProposal(s.credentials.manifest, "rrrrr"))
		s.runFor(epochTimeout)
		var violation error
		if s.findNewestChain().GetNewest().Epoch == 0 {
			violation = errors.New("the proposal has no certificate, although all five operators are ready")
		}
		knownbug.ExpectFailure(t, violation)
	})
}

func TestNodeDoesNotWaitForALostShard(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0, 2)
		s.recoverWithoutShard(1)
		for _, n := range s.nodes {
			s.waitUntil(2*recoveryTimeout, "the node has all its replicas", n.process.set.HasAllReplicas)
			s.waitUntil(2*recoveryTimeout, "the node is ready", n.process.set.IsReady)
			s.require(!n.process.set.IsSiblingMissingHistory(), "a drain of node %v would wait for the lost shard's segments", n.id)
		}
	})
}

package sim

import "testing"

func TestNodeDoesNotWaitForALostShard(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithShards(w, 0, 2)
		s.killAll()
		s.monitor.references = nil
		for i, n := range s.nodes {
			if n.storage.disks[1] = nil; i < 3 {
				n.storage.wipe()
			}
		}
		approvals := s.approvePlans(s.inspectNodes(nil))
		for _, n := range s.nodes {
			must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
			n.lostShards = approvals[0].LostShards
			n.start()
		}
		for _, n := range s.nodes {
			s.waitUntil(2*recoveryTimeout, "the node has all its replicas", n.process.set.HasAllReplicas)
			s.waitUntil(2*recoveryTimeout, "the node is ready", n.process.set.IsReady)
			s.require(!n.process.set.IsSiblingMissingHistory(), "a drain of node %v would wait for the lost shard's segments", n.id)
		}
	})
}

package sim

import (
	"testing"
	"time"
)

func TestNodeWithoutAnApprovalLearnsOfALostShardFromThreeOperators(t *testing.T) {
	t.Parallel()
	for _, informedCount := range []int{2, 3} {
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
			for i, n := range s.nodes {
				must(n.newParticipant().ApplyToStore(stoppedStore{n.storage}, nil, approvals))
				if i < informedCount {
					n.lostShards = approvals[0].LostShards
				}
				n.start()
			}
			s.waitUntil(2*recoveryTimeout, "an informed node is ready", s.nodes[0].process.set.IsReady)
			s.runFor(3 * time.Second)
			hasAll := s.nodes[4].process.set.HasAllReplicas()
			s.require(hasAll == (informedCount == 3), "HasAllReplicas is %t beside %d informed operators", hasAll, informedCount)
		})
	}
}

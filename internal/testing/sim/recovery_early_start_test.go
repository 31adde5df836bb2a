package sim

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/replica"
)

func TestApplyRejoinsASurvivorThatWasStartedTooEarly(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.killAll()
		s.monitor.references = nil
		for _, n := range s.nodes[2:] {
			n.storage.wipe()
		}
		source, survivor, approvals := s.nodes[0], s.nodes[1], s.approvePlans(s.inspectNodes(nil))
		must(source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals))
		s.startInOrder(s.nodes[:4]...)
		survivor.kill()
		result := must(survivor.newParticipant().ApplyToStore(stoppedStore{survivor.storage}, nil, approvals))
		s.require(result.LearnerCount == 1, "the result is %+v, expected one learner", result)
		s.startInOrder(survivor)
		s.waitForRecovery(cluster.AllOperators.Without(5))
	})
}

func TestApplyListsThePaymentsOfADroppedReplicaThatWasStartedTooEarly(t *testing.T) {
	t.Parallel()
	for _, hasNewID := range []bool{false, true} {
		t.Run(fmt.Sprint(hasNewID), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.recoverWithoutSigners(0)
				s.killAll()
				dropped, approvals := s.nodes[4], s.approvePlans(s.inspectNodes(s.inspectNodes(nil)))
				for _, n := range s.nodes[:4] {
					must(n.newParticipantAt(t.TempDir()).ApplyToStore(stoppedStore{n.storage}, nil, approvals))
				}
				if stored := dropped.storage.disks[0]; hasNewID {
					synchronousLog{stored.Log(), stored}.Append(must(replica.BuildRejoinWrite(stored.Log())), mustSucceed)
				}
				s.startInOrder(s.nodes...)
				for _, expectedCount := range []int{1, 0} {
					dropped.kill()
					result := must(dropped.newParticipantAt(t.TempDir()).ApplyToStore(stoppedStore{dropped.storage}, nil, approvals))
					s.require(len(result.DroppedPaymentFiles) == expectedCount, "the result is %+v, expected %d lists of payments", result, expectedCount)
					s.startInOrder(dropped)
					s.waitForRecovery(cluster.AllOperators)
				}
			})
		})
	}
}

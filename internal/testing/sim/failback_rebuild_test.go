package sim

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// The image of node 1 starts while node 5 is down, so of the two peers to which the original returns only node 4 has its incarnation.
func TestOriginalElectsNoLeaderAfterThePeerThatKnewItsImageWasRebuilt(t *testing.T) {
	for name, isImageDown := range map[string]bool{"beside the image": false, "while the image is cut off": true} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.payOnAllNodes()
				s.killAll()
				s.startInOrder(s.nodes[1:4]...)
				original := s.nodes[0].switchMachine(stoppedMachine{s.nodes[0].storage.disks.clone(), disk.TrustUnproven})
				waitForVoters := func(operators cluster.OperatorSet) {
					s.waitUntil(recoveryTimeout, "the operators are caught-up voters", func() bool { return s.listCaughtUp(operators) == operators })
				}
				waitForVoters(cluster.AllOperators.Without(5))
				s.nodes[4].start()
				waitForVoters(cluster.AllOperators)
				rebuilding := cluster.AllOperators
				if isImageDown {
					rebuilding = rebuilding.Without(1)
					s.network.partition(s.nodes[:1], s.nodes[1:])
				}
				s.replaceDisk(s.nodes[3])
				waitForVoters(rebuilding)
				s.network.heal()
				waitForVoters(cluster.AllOperators)
				s.expectNoLeaderAfterFailback(original)
			})
		})
	}
}

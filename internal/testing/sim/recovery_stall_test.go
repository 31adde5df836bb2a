package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// rebuildNode gives n a log that starts at a checkpoint.
func (s *scenario) rebuildNode(n *node) {
	running := s.listCaughtUp(cluster.AllOperators)
	s.payFromEachWallet()
	n.kill()
	n.storage.wipe()
	s.monitor.damaged = cluster.NewOperatorSet(n.id.Operator())
	n.start()
	s.waitUntil(recoveryTimeout, "the node is rebuilt", func() bool { return s.listCaughtUp(running) == running })
	s.runFor(time.Second)
}

// recoverFromLoss wipes the disks of lost, and requires a plan that continues from source's log.
func (s *scenario) recoverFromLoss(source cluster.Operator, lost ...*node) {
	s.killAll()
	s.monitor.references = nil
	for _, n := range lost {
		n.storage.wipe()
	}
	s.require(s.runRecoveryTool().Contains(source), "operator %d is not the source", source)
}

func (s *scenario) startInOrder(nodes ...*node) {
	for _, n := range nodes {
		n.start()
		s.runFor(2 * time.Second)
	}
}

// Three voters remain, but operator 5 needs a checkpoint that only three others could sign.
func TestRecoveryOfThreeVotersThatCannotCatchUp(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[4].kill()
		s.rebuildWithoutLog(s.nodes[0])
		s.rebuildWithoutLog(s.nodes[1])
		s.recoverFromLoss(1, s.nodes[2:4]...)
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

func TestRecoveryFinishesWithoutTheFirstJoiner(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.recoverFromLoss(1, s.nodes[2:]...)
		s.startInOrder(s.nodes[:2]...)
		s.nodes[1].kill()
		s.startInOrder(s.nodes[2:]...)
		s.waitForRecovery(cluster.AllOperators.Without(2))
	})
}

func TestRecoveryFinishesBesideARebuiltSurvivor(t *testing.T) {
	runScript(t, func(s *scenario) {
		rebuilt, source := s.nodes[0], s.nodes[1]
		s.rebuildNode(rebuilt)
		s.recoverFromLoss(2, s.nodes[2:]...)
		s.startInOrder(source, rebuilt)
		for i := 0; i < 10 && rebuilt.getStatus(0).Leader != rebuilt.id; i++ {
			source.kill()
			s.runFor(5 * time.Second)
			s.startInOrder(source)
		}
		s.startInOrder(s.nodes[2:]...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

func TestRecoveryFinishesIfEmptySiblingsStartFirst(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2, 3, 4))
		s.rebuildNode(s.nodes[0])
		s.recoverFromLoss(1, s.nodes[1:]...)
		running := cluster.AllOperators.Without(5)
		s.startInOrder(s.nodes[0])
		for _, n := range s.listNodes(running) {
			if n.storage.disks[0] == nil {
				s.startInOrder(n)
			}
		}
		s.startInOrder(s.listNodes(running)...)
		s.waitForRecovery(running)
	})
}

// The second plan continues from an imported state, at a lower index than the first.
func TestRecoveryCanBeBegunAgainWithoutTheSource(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.rebuildNode(s.nodes[0])
		s.payFromEachWallet()
		s.recoverFromLoss(1, s.nodes[1:]...)
		s.recoverFromLoss(2, s.nodes[0])
		s.startInOrder(s.nodes[2:]...)
		s.startInOrder(s.nodes[:2]...)
		s.waitForRecovery(cluster.AllOperators)
	})
}

func TestRecoveryFinishesIfAnOperatorStopsDuringThePromotions(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.recoverFromLoss(1, s.nodes[2:]...)
		s.healOperators(cluster.AllOperators)
		var promoted *node
		s.waitUntil(recoveryTimeout, "the shard has a second voter", func() bool {
			for i, voter := range s.nodes[0].getStatus(0).Voters {
				if i > 0 && voter != 0 {
					promoted = s.nodes[i]
				}
			}
			return promoted != nil
		})
		promoted.kill()
		s.waitForRecovery(cluster.AllOperators.Without(promoted.id.Operator()))
	})
}

func TestFourVotersElectALeaderWithOneDownAndOneRebooted(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.recoverFromLoss(1, s.nodes[2:]...)
		s.startInOrder(s.nodes[:4]...)
		s.nodes[1].kill()
		s.nodes[0].cutPower()
		s.startInOrder(s.nodes[0], s.nodes[4])
		s.waitForRecovery(cluster.AllOperators.Without(2))
	})
}

// The source has announced the commit of the expansion, but has stored neither that nor the membership. It
// restarts alone, while the new voters elect one of themselves.
func TestRecoveryFinishesAfterAPowerLossDuringTheExpansion(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.recoverFromLoss(1, s.nodes[2:]...)
		source := s.nodes[0]
		s.startInOrder(source)
		lastIndex := source.getStatus(0).LastIndex
		var image diskImage
		source.rewrite = func(sent *packet) []*packet {
			if image == nil && must(source.storage.disks[0].Log().Load()).LastIndex > lastIndex {
				image = source.storage.disks.clone()
			}
			return []*packet{sent}
		}
		for _, n := range s.nodes[1:] {
			n.start()
		}
		s.waitUntil(recoveryTimeout, "operator 2 is a voter", func() bool { return s.nodes[1].getStatus(0).IsVoter })
		source.cutPower()
		source.storage.restore(image)
		s.network.partition(s.nodes[:1], s.nodes[1:])
		s.startInOrder(source)
		status := source.getStatus(0)
		s.require(status.Commit == lastIndex+1, "the source alone has committed index %d, expected the expansion at %d", status.Commit, lastIndex+1)
		s.network.heal()
		s.waitForRecovery(cluster.AllOperators)
		s.checkAlarms()
	})
}

// Operator 2 ends before the source's log begins, and operator 3 has created an empty replica. Both are needed.
func TestRecoveryReplacesLaggingAndEmptyReplicas(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.nodes[1].kill()
		s.rebuildWithoutLog(s.nodes[0])
		s.killAll()
		for _, n := range s.nodes[2:] {
			n.storage.wipe()
		}
		_, _, err := s.nodes[2].storage.OpenShard(0)
		mustSucceed(err)
		lagging := s.approvePlans(s.inspectNodes(nil))[0].LaggingNodes
		s.require(slices.Equal(lagging, []string{"2.1"}), "the lagging nodes are %v, expected 2.1", lagging)
		s.recoverFromLoss(1)
		s.startInOrder(s.nodes[:4]...)
		s.waitForRecovery(cluster.AllOperators.Without(5))
	})
}

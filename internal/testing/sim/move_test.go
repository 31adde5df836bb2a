package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/peers"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// Operator 2 moves its replica while operators 4 and 5 are cut off, and then operators 1 and 3 lose their
// disks. Only the moved replica can give operators 4 and 5 the entries that they lack.
func TestMoveAmongThreeOperatorsKeepsTheLog(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
		lagging, wiped := cluster.NewOperatorSet(4, 5), cluster.NewOperatorSet(1, 3)
		siblings := s.listNodes(cluster.NewOperatorSet(2))
		s.network.partition(s.listNodes(lagging), s.listNodes(cluster.AllOperators&^lagging))
		siblings[0].setDraining(true)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return !siblings[0].getStatus(0).IsHosted })

		start := s.getTime()
		s.monitor.damaged = wiped
		for _, n := range s.listNodes(wiped) {
			n.kill()
			n.storage.wipe()
		}
		s.runFor(time.Second)
		s.healAll()
		s.history.RecordOutage(start, s.getTime())
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.finish()
	})
}

// newScenarioWithCheckpointedLeader stops operators 4 and 5. The log of leader starts at the checkpoint of a move
// from target, which is still draining. Operators 2 and 3 hold the whole log.
func newScenarioWithCheckpointedLeader(w *world) (s *scenario, leader, target *node) {
	s = newScenarioWithSiblings(w, cluster.NewOperatorSet(1))
	target, leader = s.nodes[0], s.nodes[5]
	target.setDraining(true)
	s.waitUntil(recoveryTimeout, "the first move has finished", func() bool { return !target.getStatus(0).IsHosted })
	s.forceLeader(s.nodes[1:5], func() bool { return leader.getStatus(0).IsLeader })
	s.nodes[3].kill()
	s.nodes[4].kill()
	s.runFor(3 * time.Second)
	status := leader.getStatus(0)
	s.require(status.IsLeader && status.BaseIndex > 0, "status is %+v, expected a leader with a positive BaseIndex", status)
	s.require(s.nodes[1].getStatus(0).BaseIndex == 0 && s.nodes[2].getStatus(0).BaseIndex == 0, "expected BaseIndex 0 at operators 2 and 3")
	return s, leader, target
}

func TestDrainWithTwoOperatorsDownAfterTheLeadersCheckpoint(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s, leader, target := newScenarioWithCheckpointedLeader(w)
		status := leader.getStatus(0)
		target.setDraining(false)
		leader.setDraining(true)
		s.runFor(45 * time.Second)
		s.require(!leader.getStatus(0).IsHosted, "node %v still holds its replica after 45 s", leader.id)
		electionCount := target.getStatus(0).Term - status.Term
		s.require(electionCount == 1, "the drain took %d elections, expected 1", electionCount)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

func TestReplicaStaysUntilItsSuccessorCanServe(t *testing.T) {
	t.Parallel()
	for name, impair := range map[string]func(s *scenario, successor *node){
		"missing link": func(s *scenario, successor *node) { s.network.partition([]*node{successor}, s.nodes[2:3]) },
		"wrong clock":  func(_ *scenario, successor *node) { successor.clockOffset = 10 * time.Minute },
		"no handover":  func(s *scenario, successor *node) { s.network.partition([]*node{successor}, s.nodes[1:2]) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				holder, successor := s.nodes[1], s.nodes[5]
				s.nodes[3].kill()
				s.nodes[4].kill()
				impair(s, successor)
				s.runFor(time.Second)
				holder.setDraining(true)
				s.runFor(2 * time.Second)
				s.require(!successor.getStatus(0).IsHosted, "a move to node %v has begun", successor.id)

				// This request stands for a move that began before the fault.
				successor.process.set.HandleMessage(peers.Link{Peer: holder.id}, 0, &peerproto.MoveRequest{})
				s.runFor(3 * time.Second)
				s.require(successor.getStatus(0).IsHosted && !successor.getStatus(0).IsVoter, "expected node %v to be a learner", successor.id)
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.healAll()
				s.require(successor.getStatus(0).IsVoter, "the move has not finished")
			})
		})
	}
}

// killOldNodeOfAMove stops operators 4 and 5, drains holder, and kills it as soon as successor is a voter.
func (s *scenario) killOldNodeOfAMove(holder, successor *node) {
	s.nodes[3].kill()
	s.nodes[4].kill()
	s.runFor(time.Second + s.drawDuration(time.Second))
	holder.setDraining(true)
	for deadline := s.now + recoveryTimeout; !successor.getStatus(0).IsVoter; s.runFor(20 * time.Microsecond) {
		s.require(s.now < deadline, "node %v was not promoted", successor.id)
	}
	holder.kill()
	s.runFor(5 * time.Second)
	s.require(s.findLeader(0) != nil && successor.getStatus(0).IsCaughtUp, "expected a leader, and node %v to be caught up", successor.id)
}

func TestLossOfTheOldNodeRightAfterAMoveWithTwoOperatorsDown(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(12), func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
		s.killOldNodeOfAMove(s.nodes[1], s.nodes[5])
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}

// Three operators have a connected voter, but the successor lacks both a handover and the heads of three others.
func TestLossOfTheOldNodeBeforeItsHandoverWithTwoOperatorsDown(t *testing.T) {
	t.Parallel()
	for name, returning := range map[string]int{"the old node returns": 1, "a fourth operator returns": 3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				holder, successor := s.nodes[1], s.nodes[5]
				holder.rewrite = func(sent *packet) []*packet {
					if sent.to == successor.id {
						return dropMessages[*peerproto.Heads](sent)
					}
					return []*packet{sent}
				}
				s.killOldNodeOfAMove(holder, successor)
				holder.rewrite = nil
				knownbug.ExpectFailure(t, s.checkPaymentIsSigned(s.wallet))

				s.nodes[returning].start()
				s.runFor(5 * time.Second)
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

// killNewNodeDuringPromotion moves operator 2's replica while operator 5 is down, and returns the index of the committed promotion.
func (s *scenario) killNewNodeDuringPromotion() uint64 {
	leader, successor := s.nodes[0], s.nodes[5]
	s.nodes[4].kill()
	s.runFor(time.Second)
	s.nodes[1].setDraining(true)
	s.waitUntil(recoveryTimeout, "the checkpoint is installed", func() bool { return successor.getStatus(0).Applied > 0 })
	lastIndex := leader.getStatus(0).LastIndex
	s.waitUntil(recoveryTimeout, "the promotion is proposed", func() bool { return leader.getStatus(0).LastIndex > lastIndex })
	successor.kill()
	s.waitUntil(time.Second, "the promotion is committed", func() bool { return leader.getStatus(0).Commit > lastIndex })
	return lastIndex + 1
}

// Four operators have a running voter. The next configuration has only three, and one of their votes is marked.
func TestLossOfTheNewNodeDuringItsPromotionBesideAReboot(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
		leader := s.nodes[0]
		s.killNewNodeDuringPromotion()
		leader.cutPower()
		leader.start()
		s.runFor(5 * time.Second)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))

		s.nodes[4].start()
		s.runFor(5 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

// The entry that ends the joint configuration may be committed, so the old node's vote no longer suffices.
func TestLossOfTheNewNodeAtTheEndOfItsMoveBesideAReboot(t *testing.T) {
	t.Parallel()
	for name, repair := range map[string]func(*scenario){
		"the new node returns":       func(s *scenario) { s.nodes[5].start() },
		"the fifth operator returns": func(s *scenario) { s.nodes[4].start() },
		"the operator vouches":       func(s *scenario) { s.healOperators(cluster.NewOperatorSet(1)) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				leader, promotionIndex := s.nodes[0], s.killNewNodeDuringPromotion()
				s.waitUntil(time.Second, "a follower has the end of the move", func() bool { return s.nodes[2].getStatus(0).LastIndex > promotionIndex })
				leader.cutPower()
				leader.start()
				s.runFor(5 * time.Second)
				knownbug.ExpectFailure(t, s.checkPaymentIsSigned(s.wallet))

				repair(s)
				s.runFor(5 * time.Second)
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

// No possible leader has the whole log, and two operators cannot sign a checkpoint for the learner.
func TestDrainWithTwoOperatorsDownAndNoLeaderWithTheWholeLog(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(1, 2, 3))
		for _, n := range s.nodes[:3] {
			n.setDraining(true)
			s.waitUntil(recoveryTimeout, "the earlier move has finished", func() bool { return !n.getStatus(0).IsHosted })
		}
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.runFor(3 * time.Second)

		target, source := s.nodes[0], s.nodes[5]
		target.setDraining(false)
		source.setDraining(true)
		s.runFor(45 * time.Second)
		s.require(!source.getStatus(0).IsHosted, "the draining node still holds its replica after 45 s")
		s.pay(s.newValidPayment(), api.StatusSigned)

		s.nodes[3].start()
		s.waitUntil(time.Minute, "the drain has finished", func() bool { return !source.getStatus(0).IsHosted })
	})
}

// Operators 2 and 3 hold the whole log, so one of them must lead.
func TestBalancingMoveWithTwoOperatorsDownAfterTheLeadersCheckpoint(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s, leader, target := newScenarioWithCheckpointedLeader(w)
		target.setDraining(false)
		s.runFor(time.Second)
		// This request stands for that of the balancer.
		target.process.set.HandleMessage(peers.Link{Peer: leader.id}, 0, &peerproto.MoveRequest{})
		s.waitUntil(recoveryTimeout, "the move has begun", func() bool { return target.getStatus(0).IsHosted })
		s.waitUntil(45*time.Second, "the move has finished", func() bool { return target.getStatus(0).IsVoter })
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

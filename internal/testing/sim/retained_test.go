package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// rebuildTwoBeyondALaggingOperator leaves operator 5 down, and operators 1 and 2 without the entries that it lacks.
func (s *scenario) rebuildTwoBeyondALaggingOperator() {
	s.wallet = s.addWallet(100 * paymentAmount)
	laggingIndex := s.nodes[4].getStatus(0).LastIndex
	s.nodes[4].kill()
	for _, n := range s.nodes[:2] {
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.archiveBeyond(s.nodes[2], laggingIndex)
		s.rebuildNode(n)
	}
}

func (s *scenario) checkLaggingOperatorSignsWithTwoOthers() error {
	s.nodes[2].kill()
	s.nodes[3].kill()
	s.nodes[4].start()
	s.runFor(10 * time.Second)
	return s.checkPaymentIsSigned(s.wallet)
}

func TestRetainedCheckpointOutlastsRestartsAndEndsWithTheOutage(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.rebuildTwoBeyondALaggingOperator()
		for _, n := range s.nodes[:2] {
			n.kill()
			s.startInOrder(n)
		}
		mustSucceed(s.checkLaggingOperatorSignsWithTwoOthers())
		s.healAll()
		s.waitUntil(recoveryTimeout, "no node retains a checkpoint", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.storage.spools[0].Retained != nil })
		})
		s.finish()
	})
}

func TestLaggingOperatorCatchesUpAfterTheRetainedCheckpointsAreUseless(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.rebuildTwoBeyondALaggingOperator()
		s.runFor(10 * time.Second) // until no snapshot keeps the log
		s.pay(s.newValidPayment(), api.StatusSigned)
		for _, n := range s.nodes[:2] { // as with low disks
			s.archiveBeyond(n, n.getStatus(0).BaseIndex)
			n.storage.OpenRetainedSpool(0).Remove()
		}
		knownbug.ExpectFailure(t, s.checkLaggingOperatorSignsWithTwoOthers())
	})
}

// Operators 3 and 4 stop before a retained checkpoint is renewed.
func TestLaggingOperatorCatchesUpRightAfterAKeyEpoch(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.rebuildTwoBeyondALaggingOperator()
		s.submitProposal(s.draftProposal(s.findNewestChain().GetNewest(), "rrrrc"))
		s.waitForSwitch(1)
		knownbug.ExpectFailure(t, s.checkLaggingOperatorSignsWithTwoOthers())
	})
}

// Each seed restarts one holder at another time of the renewal.
func TestRetainedCheckpointIsRenewedAfterAKeyEpoch(t *testing.T) {
	t.Parallel()
	runSeeds(t, limitUnderRace(8), func(w *world) {
		s := newScenarioWithSiblings(w, 0)
		s.rebuildTwoBeyondALaggingOperator()
		s.startEpoch("rrrrc")
		s.runFor(s.drawDuration(time.Second))
		s.nodes[0].kill()
		s.nodes[0].start()
		s.runFor(5 * time.Second)
		mustSucceed(s.checkLaggingOperatorSignsWithTwoOthers())
		s.healAll()
		s.waitUntil(recoveryTimeout, "no node retains a checkpoint", func() bool {
			return !slices.ContainsFunc(s.nodes, func(n *node) bool { return n.storage.spools[0].Retained != nil })
		})
		s.finish()
	})
}

// The moved replica's sibling has signed its checkpoint, and the other two signers then lose their disks.
func TestAbsentOperatorsCatchUpFromAMoveAmongThree(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(1))
		laggingIndex := s.nodes[4].getStatus(0).LastIndex
		s.nodes[3].kill()
		s.nodes[4].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
		for _, n := range s.nodes[:3] {
			s.archiveBeyond(n, laggingIndex)
		}
		s.nodes[0].setDraining(true)
		s.waitUntil(time.Minute, "the replica has moved", func() bool { return !s.nodes[0].getStatus(0).IsHosted })
		s.monitor.damaged = cluster.NewOperatorSet(2, 3)
		for _, n := range s.nodes[1:3] {
			n.kill()
			n.storage.wipe()
		}
		s.nodes[3].start()
		s.nodes[4].start()
		s.runFor(10 * time.Second)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}

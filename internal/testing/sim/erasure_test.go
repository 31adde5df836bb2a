package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// requireErasureOnlyAfterHealing takes a cluster that has retired epoch 0 while its nodes drop messages.
func (s *scenario) requireErasureOnlyAfterHealing() {
	hasOldKey := func(n *node) bool { return len(n.keyFiles.ListIdentityKeys()) > 1 }
	s.eraseKeysWhenAllowed(1)
	s.runFor(time.Second)
	for _, n := range s.nodes {
		s.require(hasOldKey(n), "node %v has erased a key that it may need", n.id)
		n.rewrite = nil
	}
	s.waitUntil(epochTimeout, "all nodes have erased their old keys", func() bool { return !slices.ContainsFunc(s.nodes, hasOldKey) })
	start := s.getTime()
	s.killAll()
	s.nodes[0].storage.wipe()
	s.healAll()
	s.endOutage(cluster.AllOperators, start)
	s.pay(s.newValidPayment(), api.StatusSigned)
}

// retireWithUnopenedSeal leaves all nodes dropping their mask shares.
func (s *scenario) retireWithUnopenedSeal() {
	for _, n := range s.nodes {
		n.rewrite = dropMessages[*peerproto.MaskShares]
	}
	submitCommand(s.findLeader(0).process.set, 0, s.signPayment(s.newValidPayment()), func(ledger.Outcome, error) {})
	s.runFor(100 * time.Millisecond)
	s.startEpoch("rrrrr")
	s.waitForRetirement()
}

func TestUnopenedSealPreventsErasure(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.retireWithUnopenedSeal()
		s.requireErasureOnlyAfterHealing()
	})
}

func TestStatusCountsTheSealsThatPreventErasureUntilAReconciliation(t *testing.T) {
	runScript(t, func(s *scenario) {
		requireStatus := func(expectedCount int, expectedEpoch api.KeyEpoch) {
			s.runFor(2 * time.Second)
			for _, n := range s.nodes {
				status := n.getStatus(0)
				s.require(status.UnreconciledSealCount == expectedCount && status.NeededEpoch == expectedEpoch,
					"node %v has %d seals and needs epoch %d, expected %d and %d", n.id, status.UnreconciledSealCount, status.NeededEpoch, expectedCount, expectedEpoch)
			}
		}
		s.retireWithUnopenedSeal()
		requireStatus(0, 0)
		s.killAll()
		s.loseAllButBackup(s.nodes[1].storage.disks.clone())
		for _, n := range s.nodes {
			n.rewrite = nil
		}
		s.runRecoveryTool()
		s.requireRefreshAfterRecovery()
		requireStatus(1, 0)
		s.reconcileAndUnfreeze()
		requireStatus(0, 1)
	})
}

func TestRetirementWithoutAForkCheckPreventsErasure(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.submitProposal(s.draftProposal(s.credentials.manifest, "rrrrr"))
		s.waitForSwitch(1)
		for _, n := range s.nodes {
			n.rewrite = dropMessages[*peerproto.Heads]
		}
		s.waitForRetirement()
		s.requireErasureOnlyAfterHealing()
	})
}

// An earlier leader may have returned the seal's signature, so a read must not show it as signing.
func TestReadWaitsForTheSealOfARetiredEpoch(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.retireWithUnopenedSeal()
		s.runFor(time.Second)
		s.findLeader(0).process.set.GetShards()[0].Read(s.wallet.business.name, func(_ *ledger.Ledger, err error) {
			s.require(err != nil, "a read did not wait for the seal")
		})
		s.runFor(time.Second)
	})
}

package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// A stoppedMachine is the data of a node, and what its anchor proves.
type stoppedMachine struct {
	disks diskImage
	trust disk.Trust
}

// switchMachine starts n on next, and returns the machine on which it ran. That one does not reboot.
func (n *node) switchMachine(next stoppedMachine) stoppedMachine {
	n.kill()
	previous := stoppedMachine{n.storage.disks, n.storage.trust}
	n.storage.disks, n.storage.trust = next.disks, next.trust
	n.storage.segments.restoreBackup()
	n.start()
	return previous
}

// expectNoLeaderAfterFailback signs a payment without operators 4 and 5, and then starts original in the place of node 1.
func (s *scenario) expectNoLeaderAfterFailback(original stoppedMachine) {
	p := s.payOnFirstThreeNodes()
	s.nodes[0].switchMachine(original)
	s.runFor(recoveryTimeout)
	s.require(s.findLeader(0) == nil, "the original has elected a leader that lacks payment %s", p.requestID)
	s.startInOrder(s.nodes[1:3]...)
	mustSucceed(s.checkSignatureIsStored(p))
}

func TestOriginalOfARestoredBackupElectsNoLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		s.startInOrder(s.nodes[1:]...)
		original := s.nodes[0].switchMachine(stoppedMachine{s.nodes[0].storage.disks.clone(), disk.TrustRestored})
		s.healAll()
		s.runFor(time.Second)
		s.expectNoLeaderAfterFailback(original)
	})
}

func TestOriginalOfARecoverySourceElectsNoLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		source := s.nodes[0].storage
		original := stoppedMachine{source.disks.clone(), disk.TrustProven}
		source.trust = disk.TrustRestored
		s.recoverFromLoss(1, s.nodes[1:]...)
		s.startInOrder(s.nodes...)
		s.waitForRecovery(cluster.AllOperators)
		s.reconcileAndUnfreeze()
		s.runFor(time.Second)
		s.expectNoLeaderAfterFailback(original)
	})
}

// An image that has its anchor cannot be told from a rebooted disk, so it keeps the ID.
func TestOriginalOfAnImageWithItsAnchorElectsNoLeader(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		s.startInOrder(s.nodes[1:]...)
		original := s.nodes[0].switchMachine(stoppedMachine{s.nodes[0].storage.disks.clone(), disk.TrustUnproven})
		s.healAll()
		s.expectNoLeaderAfterFailback(original)
	})
}

// Each round starts one node on a backup, or on a machine that has run before. Then the third holder of recent entries is cut off.
func TestRandomRollbacksWithFailbacks(t *testing.T) { runRandomFailbacks(t, disk.TrustRestored) }

// Each backup is an image with its anchor.
func TestRandomImagesWithFailbacks(t *testing.T) { runRandomFailbacks(t, disk.TrustUnproven) }

func runRandomFailbacks(t *testing.T, backupTrust disk.Trust) {
	runSeeds(t, *focusedSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		traffic, f, start := w.startWorkload(), w.newInjector(cluster.AllOperators), w.getTime()
		target := drawItem(w, w.listNodes(cluster.AllOperators&^w.largeOperators)...)
		others := cluster.AllOperators.Without(target.id.Operator())
		var machines []stoppedMachine
		var minority cluster.OperatorSet
		for range 4 {
			target.kill()
			machines = append(machines, stoppedMachine{target.storage.disks.clone(), backupTrust})
			if leader := w.findLeader(0); leader != nil && w.drawPercent(70) {
				leader.kill()
				leader.start()
			}
			for step := range 2 {
				w.network.heal()
				if step == 1 {
					w.network.partition(w.listNodes(others&^minority), w.listNodes(cluster.AllOperators&^(others&^minority)))
				}
				i := len(machines) - 1 - drawItem(w, 0, 0, w.random.IntN(len(machines)))
				f.addDamage(target)
				machines = append(slices.Delete(slices.Clone(machines), i, i+1), target.switchMachine(machines[i]))
				if backupTrust == disk.TrustUnproven { // An image keeps the original's ID, so each forgets the other's votes.
					w.monitor.noteRollback(target.id.Operator())
				}
				f.runTrackingDamage(w.drawDuration(3 * time.Second))
				if step == 0 {
					minority = w.drawOperators(others, 2)
					w.network.partition(w.listNodes(minority), w.listNodes(cluster.AllOperators&^minority))
					f.runTrackingDamage(w.drawDuration(time.Second))
				}
			}
			w.network.heal()
		}
		traffic.isStopped = true
		w.healOperators(cluster.AllOperators)
		w.endOutage(cluster.AllOperators, start)
		w.waitForCompletion()
		w.healAll()
		w.finishRun()
	})
}

func TestCopyCannotBeTheSourceUnderItsOriginalsID(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		source := s.nodes[0]
		approvals := s.approvePlans(s.inspectNodes(nil)[:1])
		source.storage.trust = disk.TrustRestored
		_, err := source.newParticipant().ApplyToStore(stoppedStore{source.storage}, nil, approvals)
		s.require(err != nil && strings.Contains(err.Error(), "may be a copy"), "apply returned %v, expected a refusal of the copy", err)
	})
}

func TestRecoveriesFromOneBackupHaveDifferentSources(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.payOnAllNodes()
		s.killAll()
		s.nodes[0].storage.trust = disk.TrustRestored
		first := s.approvePlans(s.inspectNodes(nil)[:1])[0].Plans[0]
		s.runFor(time.Second)
		second := s.approvePlans(s.inspectNodes(nil)[:1])[0].Plans[0]
		s.require(first.Source != second.Source, "both recoveries have source %x", first.Source)
	})
}

package sim

import (
	"flag"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/alarm"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var epochSeedCount = flag.Uint64("epoch-seeds", limitUnderRace(16), "number of seeds of each run with faults across key epochs")

// drawStates returns an argument of draftProposal in which three to five operators rotate.
func (w *world) drawStates(replaced cluster.OperatorSet) string {
	states := []byte("ccccc")
	for operator := range w.drawOperators(cluster.AllOperators&^replaced, 3+w.random.IntN(3)).All() {
		states[operator-1] = 'r'
	}
	for operator := range replaced.All() {
		states[operator-1] = 'n'
	}
	return string(states)
}

// To reproduce a failure: go test ./internal/testing/sim -run TestRandomFaultsAcross -first-seed N -epoch-seeds 1 -log
func TestRandomFaultsAcrossEpochs(t *testing.T) {
	runSeeds(t, *epochSeedCount, func(w *world) {
		w.hasBaseWallets = w.drawPercent(10)
		w.createCluster(w.drawSettings())
		traffic := w.startWorkload()
		if w.drawPercent(30) {
			w.startEpoch(w.drawStates(0))
		}
		w.replaced = w.drawOperators(cluster.AllOperators, w.random.IntN(2))
		current, delay := w.findNewestChain().GetNewest(), w.drawDuration(faultDuration)
		for range drawItem(w, 1, 1, 2) { // Two proposals compete.
			proposal := w.draftProposal(current, w.drawStates(w.replaced))
			w.schedule(delay, func() { w.submitProposal(proposal) })
		}
		w.eraseKeysWhenAllowed(current.Epoch + 1)
		w.injectRandomFaults()
		traffic.isStopped = true
		w.waitForCompletion()
		w.waitForSwitch(current.Epoch + 1)
		w.healOperators(cluster.AllOperators)
		w.waitForRetirement()
		w.healAll()
		w.finishRun()
	})
}

// TestPowerLossAtEachStepOfAnEpoch cuts the power of all nodes, or of the leader, shortly after each step has first been reached.
func TestPowerLossAtEachStepOfAnEpoch(t *testing.T) {
	runSeeds(t, *epochSeedCount, func(w *world) {
		s := newScenario(w)
		state, start := s.monitor.references[0].ledger, w.getTime()
		s.submitProposal(s.draftProposal(s.credentials.manifest, s.drawStates(s.drawOperators(cluster.AllOperators, s.random.IntN(2)))))
		s.eraseKeysWhenAllowed(1)
		s.completePayment(s.newValidPayment())
		for _, isReached := range []func() bool{
			func() bool { selected, _ := state.GetSelectedSuccessor(); return selected != nil },
			func() bool { return s.findNewestChain().GetNewest().Epoch > 0 },
			func() bool { return state.GetCertifiedManifests().GetNewest().Epoch > 0 },
			func() bool { return state.GetManifest().Epoch > 0 },
			func() bool { return s.monitor.references[0].changeCount > 1 },
			func() bool { return state.GetEpochStatus().SeedHolders != 0 },
			func() bool { return state.GetEpochStatus().LastBatch > state.GetEpochStatus().LastOldBatch+1 },
			func() bool { return state.GetEpochStatus().OldestEpoch > 0 },
			func() bool { return s.coverage["a node erased its old keys"] > 0 },
		} {
			s.waitUntil(epochTimeout, "the next step is reached", isReached)
			s.runFor(s.drawDuration(drawItem(w, time.Millisecond, 15*time.Millisecond)))
			victims := s.listMachines()
			if leader := s.findLeader(0); leader != nil && s.drawPercent(30) {
				victims = []*node{leader}
			}
			for _, n := range victims {
				n.cutPower()
				s.schedule(s.drawDuration(300*time.Millisecond), n.start)
			}
		}
		s.runFor(time.Second)
		s.endOutage(cluster.AllOperators, start)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.finish()
	})
}

// runTwinsAcrossEpochs offers each side of the fork its own successor. Either may replace an honest or a dishonest operator.
func runTwinsAcrossEpochs(s *forkScenario) {
	var proposals []*cluster.Candidate
	for range 2 {
		proposals = append(proposals, s.makeCandidate(s.draftProposal(s.credentials.manifest, s.drawStates(s.drawOperators(cluster.AllOperators, drawItem(s.world, 0, 1, 1))))))
	}
	a := newTwins(s)
	var certified *cluster.ManifestChain
	var advanceEpoch func()
	advanceEpoch = func() {
		s.schedule(20*time.Millisecond, advanceEpoch)
		for _, n := range s.nodes {
			if n.manifests.GetNewest().Epoch > 0 && certified == nil {
				certified = n.manifests
				s.schedule(s.drawDuration(time.Second), func() { a.startNewcomer(certified) })
			}
			s.require(n.manifests.GetNewest().Epoch == 0 || n.manifests.GetNewestHash() == certified.GetNewestHash(), "two successors have a certificate")
			if status := n.getStatus(0); status.IsLeader && certified == nil {
				_, _ = n.process.set.ProposeEpoch(drawItem(s.world, proposals...)) // The other one may be selected.
			} else if status.Progress.Epoch > 0 && s.hasAlarm(alarm.HeadConflict, n) {
				s.coverage["a forked shard switched"] = 1
			}
		}
	}
	s.schedule(s.drawDuration(drawItem(s.world, 0, 6*time.Second)), advanceEpoch)
	s.runFor(s.drawDuration(150 * time.Millisecond)) // The fork may begin at any step of the switch.
	a.runAttack()
}

// startNewcomer connects the newcomer to the copies of one side.
func (a *twins) startNewcomer(manifests *cluster.ManifestChain) {
	if len(a.sides) == 0 { // The attack has not begun.
		a.schedule(10*time.Millisecond, func() { a.startNewcomer(manifests) })
		return
	}
	for operator := range manifests.GetNewest().SelectSlots(cluster.SlotReplaced).All() {
		n, side := a.addNewcomer(operator, manifests), a.random.IntN(len(a.sides))
		a.network.partition([]*node{n}, slices.Concat(slices.Delete(slices.Clone(a.sides), side, side+1)...))
		a.coverage["a newcomer ran beside its predecessor"]++
	}
}

// To reproduce a failure: go test ./internal/testing/sim -run TestTwinNodesAcross -first-seed N -fork-seeds 1 -log
func TestTwinNodesAcrossEpochs(t *testing.T) {
	slowtest.SkipIfShort(t)
	runForkSeeds(t, runTwinsAcrossEpochs, "a forked shard switched", "a newcomer ran beside its predecessor", "one side of a fork signed")
}

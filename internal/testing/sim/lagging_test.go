package sim

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// rebuildWithoutLog is rebuildNode for a node that then archives its whole log, as it may with a low disk.
func (s *scenario) rebuildWithoutLog(n *node) {
	s.rebuildNode(n)
	n.archiveLog(0, n.getStatus(0).Applied)
	s.runFor(100 * time.Millisecond)
}

// Operator 5 is down while operators 1 and 2 take checkpoints, and returns to only those two.
func TestLaggingOperatorCatchesUpFromTwoRebuiltOnes(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for variant := range 16 {
		isArchived, isRestarted, isMoved, isWiped := variant&1 != 0, variant&2 != 0, variant&4 != 0, variant&8 != 0
		t.Run(fmt.Sprintf("archived=%t restarted=%t moved=%t wiped=%t", isArchived, isRestarted, isMoved, isWiped), func(t *testing.T) {
			t.Parallel()
			runScenario(t, uint64(variant), func(w *world) {
				var largeOperators cluster.OperatorSet
				if isMoved {
					largeOperators = cluster.NewOperatorSet(2)
				}
				s := newScenarioWithSiblings(w, largeOperators)
				if s.wallet = s.addWallet(100 * paymentAmount); isArchived {
					s.archiveContinuously(100 * time.Millisecond)
					s.runFor(10 * time.Second)
				}
				s.nodes[4].kill()
				s.pay(s.newValidPayment(), api.StatusSigned)
				if isRestarted { // No node then remembers how far operator 5 has come.
					for _, n := range s.nodes[:4] {
						n.kill()
						s.startInOrder(n)
					}
				}
				if s.rebuildNode(s.nodes[0]); isMoved {
					s.nodes[1].setDraining(true)
					s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return !s.nodes[1].getStatus(0).IsHosted })
				} else {
					s.rebuildNode(s.nodes[1])
				}
				s.require(s.coverage["checkpoint installed"] == 2, "%d checkpoints were installed, expected 2", s.coverage["checkpoint installed"])

				s.monitor.damaged = cluster.NewOperatorSet(3, 4)
				for _, n := range s.nodes[2:4] {
					if n.kill(); isWiped {
						n.storage.wipe()
					}
				}
				s.nodes[4].start()
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.healAll()
				s.finish()
			})
		})
	}
}

// A dishonest leader can give each follower another invalid membership change, and no head shows that.
func TestNodeIsRebuiltFromLogsThatDifferInRaftsOwnEntries(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.runFor(10 * time.Second)
		s.killAll()
		s.nodes[1].isDishonest = true // The monitor compares the logs of honest nodes.
		stored := s.nodes[1].storage.disks[0]
		entries := must(stored.Log().Entries(1, must(stored.Log().Load()).LastIndex+1, 1<<30))
		entries[0].Data = []byte("other")
		stored.Log().Append(disk.LogWrite{Entries: entries}, mustSucceed)
		stored.Sync()
		s.startInOrder(s.nodes[:4]...)
		s.rebuildNode(s.nodes[0])
		s.require(s.nodes[0].getStatus(0).BaseIndex > 0, "node %v has entries that only two operators signed", s.nodes[0].id)
	})
}

func TestNodeIsRebuiltWhileASignerCannotReadItsOldLog(t *testing.T) {
	t.Parallel()
	for index := 1; index <= 3; index++ {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			runScript(t, func(s *scenario) {
				s.nodes[4].kill()
				s.pay(s.newValidPayment(), api.StatusSigned)
				s.nodes[index].storage.tryEntriesErr = errors.New("checksum mismatch")
				s.rebuildNode(s.nodes[0])
				s.require(s.coverage["checkpoint installed"] == 1 && s.nodes[index].process != nil, "expected one checkpoint and a running signer")
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

func TestMoveIncludesEntriesThatOnlyTheSiblingHasArchived(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
		s.runFor(time.Second)
		laggingIndex, drained := s.nodes[4].getStatus(0).Applied, s.nodes[1]
		s.nodes[4].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.archiveBeyond(drained, laggingIndex)
		drained.setDraining(true)
		s.waitUntil(recoveryTimeout, "the replica has moved", func() bool { return !drained.getStatus(0).IsHosted })
		baseIndex := s.nodes[5].getStatus(0).BaseIndex
		s.require(baseIndex <= laggingIndex, "the moved log starts after index %d, expected at most %d", baseIndex, laggingIndex)
	})
}

// archiveBeyond archives n's whole log, which must end after index, and lets the peers learn that.
func (s *scenario) archiveBeyond(n *node, index uint64) {
	s.runFor(time.Second)
	n.archiveLog(0, n.getStatus(0).Applied)
	s.runFor(time.Second)
	s.require(n.getStatus(0).BaseIndex > index, "node %v has not archived beyond index %d", n.id, index)
}

// Only three operators can sign the checkpoints, and one of them lacks the entries.
func TestLaggingOperatorCatchesUpAfterOneSignerHasArchived(t *testing.T) {
	runScript(t, func(s *scenario) {
		laggingIndex := s.nodes[4].getStatus(0).LastIndex
		s.nodes[4].kill()
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.archiveBeyond(s.nodes[2], laggingIndex)
		s.rebuildNode(s.nodes[0])
		s.rebuildNode(s.nodes[1])
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.nodes[4].start()
		s.runFor(10 * time.Second)
		mustSucceed(s.checkPaymentIsSigned(s.wallet))
	})
}

// A replay copies much more than a checkpoint, which on a slow link delays the statuses further.
func TestRebuildWaitsForLateSignersInsteadOfReplayingTheLog(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ delayDuration, cutDuration time.Duration }{
		"late status":     {delayDuration: 3 * time.Second},
		"late connection": {cutDuration: 600 * time.Millisecond},
		"reconnection":    {delayDuration: time.Second, cutDuration: 3 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, func(s *scenario) {
				rebuilt := s.nodes[4]
				s.monitor.damaged = cluster.NewOperatorSet(5)
				rebuilt.kill()
				rebuilt.storage.wipe()
				s.runFor(time.Second)
				rebuilt.start()
				s.network.impair(s.nodes[1:4], s.nodes[4:], impairment{delay: 5 * time.Second})
				s.runFor(test.delayDuration)
				s.network.impair(s.nodes[1:4], s.nodes[4:], impairment{isCut: true})
				s.runFor(test.cutDuration)
				s.healAll()
				s.require(s.coverage["checkpoint installed"] == 1, "%d checkpoints were installed, expected 1", s.coverage["checkpoint installed"])
			})
		})
	}
}

func TestReplacedEntriesDoNotDelayARebuild(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1000 * paymentAmount)
		deposed := s.nodes[0]
		s.network.partition(s.nodes[:1], s.nodes[1:])
		for range 60 {
			submitCommand(deposed.process.set, 0, s.signPayment(s.newValidPayment()), func(ledger.Outcome, error) {})
			s.runFor(time.Millisecond)
		}
		s.runFor(2 * time.Second)
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.runFor(time.Second)
		for _, n := range s.nodes[1:] {
			n.archiveLog(0, n.getStatus(0).Applied)
		}
		s.runFor(stepDuration) // A replica that is connected again would hold the archiving back.
		lastIndex := deposed.getStatus(0).LastIndex
		// Until it has heard from three operators that could sign a checkpoint, the replica would ask for the archived entries.
		s.network.heal()
		s.network.partition([]*node{deposed}, []*node{s.findLeader(0)})
		s.runFor(2 * stepDuration)
		s.healAll()
		s.require(s.coverage["checkpoint installed"] == 1 && deposed.getStatus(0).LastIndex < lastIndex, "no checkpoint before index %d was installed", lastIndex)
	})
}

package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// transferTimeout is several times what one checkpoint of a slowTransfer takes.
const transferTimeout = 2 * time.Minute

var errArchivesDeleted = errors.New("the simulated archives were deleted")

// A slowTransfer is a scenario in which payments continue, and the log is archived many times during one checkpoint's transfer.
// All disks are low, so archiving does not wait for the learner.
type slowTransfer struct {
	*scenario
	learner   *node
	isStopped bool
}

// startSlowRebuild empties node 5.
func startSlowRebuild(w *world) *slowTransfer {
	s := newScenario(w)
	transfer := startSlowTransfer(s, s.nodes[4])
	transfer.learner.kill()
	transfer.learner.storage.wipe()
	transfer.learner.start()
	return transfer
}

func startSlowTransfer(s *scenario, learner *node) *slowTransfer {
	s.tuning.ChunkSize = 4
	s.wallet = s.addWallet(1_000_000 * paymentAmount)
	start := s.getTime()
	restartNodes(s.nodes...)
	s.endOutage(cluster.AllOperators, start)
	for range 20 {
		s.pay(s.newValidPayment(), api.StatusSigned)
	}
	transfer := &slowTransfer{scenario: s, learner: learner}
	s.network.impair(s.nodes, []*node{learner}, impairment{delay: 50 * time.Millisecond})
	s.archiveOnDisks(time.Second, true)
	transfer.payContinuously()
	return transfer
}

func (s *slowTransfer) payContinuously() {
	if !s.isStopped {
		s.putPayment(s.newValidPayment(), nil)
		s.schedule(250*time.Millisecond, s.payContinuously)
	}
}

// waitForInstallation returns once the learner runs on a new checkpoint, whose end the other four have archived.
func (s *slowTransfer) waitForInstallation() {
	count := s.coverage["checkpoint installed"]
	s.waitUntil(transferTimeout, "a checkpoint is installed", func() bool { return s.coverage["checkpoint installed"] > count })
	lastIndex := must(s.learner.storage.disks[0].Log().Load()).LastIndex
	for _, n := range s.nodes[:4] {
		s.require(n.getStatus(0).BaseIndex > lastIndex, "node %v still has the log after the checkpoint at index %d", n.id, lastIndex)
	}
}

// requireVoter waits until the learner votes while the payments continue, and then makes the checks of a random run.
func (s *slowTransfer) requireVoter(expectedCheckpointCount, expectedCopyCount int) {
	s.waitUntil(transferTimeout, "the learner votes", func() bool { return new(s.learner.getStatus(0)).IsTrusted() })
	checkpointCount, copyCount := s.coverage["checkpoint installed"], s.coverage["replica quarantined"]
	s.require(checkpointCount == expectedCheckpointCount && copyCount == expectedCopyCount,
		"installed %d checkpoints and quarantined %d replicas, expected %d and %d", checkpointCount, copyCount, expectedCheckpointCount, expectedCopyCount)
	s.isStopped = true
	s.finish()
}

func (s *slowTransfer) setArchiveError(nodes []*node, err error) {
	for _, n := range nodes {
		n.storage.archiveErr = err
	}
}

func restartNodes(nodes ...*node) {
	for _, n := range nodes {
		n.kill()
		n.start()
	}
}

func TestRebuildOutlastsTheRetentionOfTheLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	for name, afterInstallation := range map[string]func(*slowTransfer){
		"no further fault":          func(*slowTransfer) {},
		"the leader has no archive": func(s *slowTransfer) { s.findLeader(0).storage.archiveErr = errArchivesDeleted },
		"the leader fails":          func(s *slowTransfer) { s.findLeader(0).kill() },
		"all sources restart":       func(s *slowTransfer) { restartNodes(s.nodes[:4]...) },
		"the link loses messages": func(s *slowTransfer) {
			s.network.impair(s.nodes, []*node{s.learner}, impairment{lossPercent: 20, duplicatePercent: 20, jitter: 50 * time.Millisecond})
		},
		"the learner is down for 20 s": func(s *slowTransfer) {
			s.learner.kill()
			s.runFor(20 * time.Second)
			s.learner.start()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runScenario(t, 1, func(w *world) {
				s := startSlowRebuild(w)
				s.waitForInstallation()
				afterInstallation(s)
				s.requireVoter(1, 0)
			})
		})
	}
}

func TestMoveOutlastsTheRetentionOfTheLog(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		siblings := newScenarioWithSiblings(w, cluster.NewOperatorSet(5))
		s := startSlowTransfer(siblings, siblings.nodes[5])
		s.nodes[4].setDraining(true)
		s.waitForInstallation()
		s.requireVoter(1, 0)
	})
}

func TestRebuildFinishesAfterItsSourcesRestartDuringTheTransfer(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := startSlowRebuild(w)
		s.waitUntil(transferTimeout, "the download has started", func() bool { return s.learner.getStatus(0).Download.WrittenSize > 0 })
		restartNodes(s.nodes[:4]...)
		s.waitForInstallation()
		s.requireVoter(1, 0)
	})
}

func TestStalledLearnerHoldsNoLog(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := startSlowRebuild(w)
		s.waitForInstallation()
		s.learner.storage.stalledUntil = s.now + 10*time.Second
		s.runFor(5 * time.Second)
		appliedIndex := s.findLeader(0).getStatus(0).Applied
		s.runFor(3 * time.Second)
		for _, n := range s.nodes[:4] {
			s.require(n.getStatus(0).BaseIndex >= appliedIndex, "node %v has not archived index %d", n.id, appliedIndex)
		}
		s.requireVoter(1, 0)
	})
}

func TestRepeatedCheckpointKeepsOnlyACopyThatCannotBeArchived(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := startSlowRebuild(w)
		s.setArchiveError(s.nodes[:4], errArchivesDeleted)
		s.waitForInstallation()
		s.waitForInstallation()
		s.require(s.coverage["replica quarantined"] == 0, "a replica that has never voted was quarantined")
		s.learner.storage.archiveErr = errDiskFull
		s.waitForInstallation()
		s.setArchiveError(s.nodes, nil)
		s.requireVoter(3, 1)
	})
}

// Its checkpoint has voted since, so the replica is no new copy.
func TestRebuiltVoterThatFallsBehindIsQuarantined(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		s := startSlowRebuild(w)
		s.waitUntil(transferTimeout, "the learner votes", func() bool { return new(s.learner.getStatus(0)).IsTrusted() })
		s.runFor(time.Second)
		s.learner.kill()
		s.runFor(3 * time.Second)
		s.learner.start()
		s.waitForInstallation()
		s.requireVoter(2, 1)
	})
}

// The archives take longer than the leader needs to find that it cannot commit.
func TestThreeOperatorsCatchUpFromArchivesOnLowDisks(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.wallet = s.addWallet(1_000_000 * paymentAmount)
		lagging := s.nodes[4]
		lagging.kill()
		s.archiveOnDisks(100*time.Millisecond, true)
		s.measureLongestWait(5 * time.Second)
		s.runFor(time.Second)
		s.nodes[2].kill()
		s.nodes[3].kill()
		s.impairLinks(lagging, impairment{delay: 80 * time.Millisecond})
		lagging.start()
		s.waitUntil(recoveryTimeout, "the lagging voter has caught up", func() bool { return lagging.getStatus(0).IsCaughtUp })
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.require(s.coverage["checkpoint installed"] == 0, "a checkpoint was installed without three signers")
	})
}

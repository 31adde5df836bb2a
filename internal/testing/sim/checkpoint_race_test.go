package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/ledger"
	"github.com/cuvane/cuvane/internal/core/peerproto"
)

// archivePastNode isolates lagging, the last node, and makes the leader archive entries that it lacks.
func (s *scenario) archivePastNode(lagging *node) {
	side := s.nodes[:4]
	s.connectSides(side)
	s.extendLog(side, lagging.getStatus(0).LastIndex)
	side[0].archiveLog(0, side[0].getStatus(0).Applied)
	s.runFor(stepDuration)
}

// A checkpoint is compared with the replica's state at the start of its fetch, so it may lack what the replica applies later.
func TestReplicaThatAppliesEntriesDuringAFetchFetchesAgain(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		lagging.storage.isSyncScheduled = true // No sync starts, so the replica cannot apply the payments.
		s.require(s.spend(s.nodes[:1]) == dailyCap, "the cluster did not spend the cap")
		s.archivePastNode(lagging)
		release := holdMessages[*peerproto.Chunk](s)
		s.network.heal()
		s.waitUntil(recoveryTimeout, "the transfer has begun", func() bool { return s.coverage["held message"] > 0 })
		applied, fetchCount := lagging.getStatus(0).Applied, s.coverage["checkpoint fetch"]
		lagging.storage.isSyncScheduled = false
		lagging.storage.scheduleSync()
		s.waitUntil(time.Second, "the replica applies more entries", func() bool { return lagging.getStatus(0).Applied > applied })
		s.require(lagging.getStatus(0).NeedsRebuild, "the replica has caught up without a checkpoint")
		release()
		s.waitUntil(recoveryTimeout, "a checkpoint is installed", func() bool { return s.coverage["checkpoint installed"] > 0 })
		s.require(s.coverage["checkpoint fetch"] > fetchCount, "the replica installed a checkpoint that it had compared only with index %d", applied)
	})
}

func TestRestartedReplicaReplaysItsLogBeforeAFetch(t *testing.T) {
	runScript(t, func(s *scenario) {
		lagging := s.nodes[4]
		for range 4000 { // A pass applies at most 256 KiB.
			refused := s.newValidPayment()
			refused.body.Intent.Amount++
			submitCommand(s.nodes[0].process.set, 0, s.signPayment(refused), func(ledger.Outcome, error) {})
		}
		s.runFor(500 * time.Millisecond)
		applied, backup := lagging.getStatus(0).Applied, lagging.storage.disks.clone()
		s.archivePastNode(lagging)
		lagging.kill()
		lagging.storage.disks, lagging.passDelay = backup, 300*time.Millisecond // The backup has the same log, but an older state.
		s.network.heal()
		lagging.start()
		s.waitUntil(recoveryTimeout, "the replica needs a checkpoint", func() bool { return lagging.getStatus(0).NeedsRebuild })
		s.require(lagging.getStatus(0).Applied < applied, "the replay ended before the replica needed a checkpoint")
		s.waitUntil(recoveryTimeout, "the replay has ended", func() bool { return lagging.getStatus(0).Applied >= applied })
		s.require(s.coverage["checkpoint fetch"] == 0, "the fetch began before the replay reached index %d", applied)
		s.waitUntil(recoveryTimeout, "the fetch has begun", func() bool { return s.coverage["checkpoint fetch"] > 0 })
	})
}

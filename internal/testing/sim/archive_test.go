package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/ledger/inspect"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

var archiveSeedCount = flag.Uint64("archive-seeds", limitUnderRace(12), "number of seeds of TestRandomFaultsWithArchiving")

// archiveLog archives a shard's log as a node does: up to index, and as far as the replica and its stored state allow.
func (n *node) archiveLog(id cluster.Shard, index uint64) {
	p, stored, repairCount := n.process, n.storage.disks[id], n.storage.repairCount
	p.set.GetShards()[id].ReleaseLog(index, func(releasedIndex uint64) {
		p.schedule(n.world.drawDuration(n.world.syncLatency), func() {
			if stored == nil || stored != n.storage.disks[id] || repairCount != n.storage.repairCount {
				return
			}
			appliedIndex, _ := inspect.ReadAppliedIndex(stored.State()) // zero if it is damaged
			if last := min(releasedIndex, appliedIndex); last > must(stored.Log().Load()).BaseIndex {
				n.world.coverage["log archived"]++
				stored.ArchiveLog(last)
			}
		})
	})
}

// archiveContinuously lets all nodes archive with a log_retention of zero, at random intervals up to maxInterval.
func (w *world) archiveContinuously(maxInterval time.Duration) { w.archiveOnDisks(maxInterval, false) }

// archiveOnDisks is archiveContinuously with the argument of shard.Set.GetArchivableIndex.
func (w *world) archiveOnDisks(maxInterval time.Duration, isDiskLow bool) {
	for _, n := range w.nodes {
		for id := range cluster.Shard(w.shardCount) {
			if status := n.getStatus(id); status.IsTrusted() && n.isResponsive() {
				n.archiveLog(id, min(status.Applied, n.process.set.GetArchivableIndex(id, isDiskLow)))
			}
		}
	}
	w.schedule(w.drawDuration(maxInterval), func() { w.archiveOnDisks(maxInterval, isDiskLow) })
}

func TestRandomFaultsWithArchiving(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, *archiveSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		w.archiveContinuously(drawItem(w, 20*time.Millisecond, 500*time.Millisecond))
		w.runFaultsToCompletion(w.startWorkload())
	})
}

func TestRandomFaultsWithArchivingOnLowDisks(t *testing.T) {
	slowtest.SkipIfShort(t)
	runSeeds(t, *archiveSeedCount, func(w *world) {
		w.createCluster(w.drawSettings())
		w.archiveOnDisks(drawItem(w, 20*time.Millisecond, 500*time.Millisecond), true)
		w.runFaultsToCompletion(w.startWorkload())
	})
}

// Three operators can sign no checkpoint for one of them, so the follower must continue from its own log.
func TestFollowerThatLostOnlyItsCommitIndexNeedsNoCheckpoint(t *testing.T) {
	runScript(t, func(s *scenario) {
		follower := s.nodes[4]
		s.pay(s.newValidPayment(), api.StatusSigned)
		baseIndex := s.nodes[0].getStatus(0).Applied + 1
		s.waitUntil(time.Second, "the signature's record is applied", func() bool { return follower.getStatus(0).Applied == baseIndex })
		follower.kill()
		stored := must(follower.storage.disks[0].Log().Load())
		s.require(stored.HardState.Commit < baseIndex, "the follower has stored the commit of index %d", baseIndex)
		s.pay(s.newValidPayment(), api.StatusSigned)
		for _, n := range s.nodes[:4] {
			n.archiveLog(0, baseIndex)
		}
		s.runFor(time.Second)
		s.nodes[0].kill()
		s.nodes[1].kill()
		follower.start()
		s.waitUntil(recoveryTimeout, "the follower has caught up", func() bool { return follower.getStatus(0).IsCaughtUp })
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// The damaged replica has no archives, and its last head is in a segment that only its peers have.
func TestRepairKeepsItsCheckpointWhileItLoadsAHash(t *testing.T) {
	runScript(t, func(s *scenario) {
		damaged := s.nodes[4]
		s.pay(s.newValidPayment(), api.StatusSigned)
		s.rebuildFromCheckpoint(damaged)
		s.runFor(time.Second)
		damaged.rewrite = dropMessages[*peerproto.ChunkRequest]
		damaged.storage.disks[0].DamageState(allKeys)
		s.extendLog(s.nodes[:1], damaged.getStatus(0).Applied+300)
		s.runFor(7 * time.Second)
		s.require(damaged.getStatus(0).IsDamaged, "the state was replaced too early")
		damaged.rewrite = nil
		attemptCount := s.coverage["state staged"]
		s.waitUntilRepaired()
		attemptCount = s.coverage["state staged"] - attemptCount
		s.require(attemptCount <= 2, "the repair took %d more attempts, expected at most a replay and one checkpoint", attemptCount)
		s.monitor.checkStates()
	})
}

func TestDamagedLeaderHandsItsShardToAnIntactVoter(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.pay(s.newValidPayment(), api.StatusSigned)
		damaged := s.findLeader(0)
		s.rebuildFromCheckpoint(damaged)
		s.forceLeader(s.nodes, func() bool { return s.findLeader(0) == damaged })
		damaged.rewrite = dropMessages[*peerproto.ChunkRequest]
		damaged.storage.disks[0].DamageState(eventKeys)
		s.scrubDisks()
		s.runFor(3 * time.Second)
		for range 200 {
			s.require(damaged.getStatus(0).IsDamaged && s.findLeader(0) != damaged, "expected a damaged follower, but its status is %+v", damaged.getStatus(0))
			s.runFor(100 * time.Millisecond)
		}
	})
}

func TestThreeDamagedStatesWithoutArchivesAreRepairedFromTheOthers(t *testing.T) {
	runScript(t, func(s *scenario) {
		s.pay(s.newValidPayment(), api.StatusSigned)
		damaged := s.nodes[:3]
		for _, n := range damaged {
			s.rebuildFromCheckpoint(n)
		}
		for _, n := range damaged {
			n.damageState(allKeys)
		}
		s.runFor(time.Minute)
		s.require(!slices.ContainsFunc(damaged, func(n *node) bool { return n.getStatus(0).IsDamaged }), "three states stay damaged, although two operators have the whole log")
	})
}

// These seeds have exceeded their limits in a repair or in a copy of hundreds of segments.
func TestSeedsWithSlowRepairsAndCopies(t *testing.T) {
	slowtest.SkipIfShort(t)
	for seed, run := range map[uint64]func(*world){
		4000508: runFaultsWithScopedCaps, 4000525: runRandomDamage, 4001499: runRandomDamage,
		4001930: func(w *world) { w.runFaultsAfterUpgrade(true) },
	} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runScenario(t, seed, run)
		})
	}
}

package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/peerproto"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// Operator 5 is down. Operator 4 has a connection at least every few seconds, but signs no checkpoint.
func TestDrainFinishesWhileTheThirdSignerIsFlapping(t *testing.T) {
	t.Parallel()
	for name, isReconnecting := range map[string]bool{"open connection": false, "reconnections": true} {
		t.Run(name, func(t *testing.T) {
			runScenario(t, 1, func(w *world) {
				s := newScenarioWithSiblings(w, cluster.NewOperatorSet(2))
				drained, flapping, others := s.nodes[1], s.nodes[3:4], s.listNodes(cluster.AllOperators.Without(4))
				s.nodes[4].kill()
				s.network.impair(flapping, others, impairment{lossPercent: 100})
				s.runFor(time.Second)
				drained.setDraining(true)
				for range 3 {
					s.network.impair(flapping, others, impairment{lossPercent: 100})
					s.runFor(time.Second)
					s.network.impair(flapping, others, impairment{lossPercent: 100, isCut: isReconnecting})
					s.runFor(2 * time.Second)
				}
				s.require(!drained.getStatus(0).IsHosted, "node %v still holds its replica after 9 s", drained.id)
				s.healAll()
				s.pay(s.newValidPayment(), api.StatusSigned)
			})
		})
	}
}

// Eight shards are downloading when the statuses become late, and the other eight wait for their turn.
func TestQueuedShardsDoNotReplayWhileDownloadsDelayTheStatuses(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const shardCount = 16
	runScenario(t, 1, func(w *world) {
		w.createCluster(settings{
			shardCount: shardCount, tuning: shard.Tuning{NoncePoolSize: 4, CheckpointThreshold: 1, ChunkSize: 1},
			latency: 5 * time.Millisecond, syncLatency: time.Millisecond, schedulingDelay: 100 * time.Microsecond,
			startTime: time.Date(2030, time.February, 1, 12, 0, 0, 0, time.UTC),
		})
		w.waitUntil(setupTimeout, "all replicas have converged", w.hasConverged)
		s, rebuilt := &scenario{world: w}, w.nodes[4]
		s.monitor.damaged = cluster.NewOperatorSet(5)
		rebuilt.kill()
		rebuilt.storage.wipe()
		s.runFor(time.Second)
		rebuilt.start()
		s.waitUntil(recoveryTimeout, "the node has joined", func() bool { return rebuilt.getStatus(0).IsHosted })
		s.runFor(300 * time.Millisecond)
		s.require(s.coverage["checkpoint installed"] == 0, "a download ended before the delay began")
		s.nodes[0].rewrite = dropMessages[*peerproto.Chunk] // Otherwise the downloads could all end with this source.
		s.network.impair(s.nodes[1:4], s.nodes[4:], impairment{delay: 7 * time.Second})
		s.runFor(100 * time.Millisecond)
		s.network.heal()
		s.runFor(7 * time.Second)
		s.nodes[0].rewrite = nil
		s.healAll()
		s.require(s.coverage["checkpoint installed"] == shardCount, "%d checkpoints were installed, expected %d", s.coverage["checkpoint installed"], shardCount)
	})
}

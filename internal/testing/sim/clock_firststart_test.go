package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/shard"
)

func TestShardServesAfterAFirstStartWithClocksAhead(t *testing.T) {
	t.Parallel()
	runScenario(t, 1, func(w *world) {
		w.createCluster(settings{
			shardCount: 1, tuning: shard.Tuning{NoncePoolSize: 4}, latency: 5 * time.Millisecond, syncLatency: time.Millisecond,
			schedulingDelay: 100 * time.Microsecond, startTime: time.Date(2030, time.February, 1, 12, 0, 0, 0, time.UTC),
		})
		s := &scenario{world: w}
		setClockOffsets(s.nodes, 6*time.Hour)
		s.restartAfterOutage(s.nodes)
		s.runFor(time.Minute)
		setClockOffsets(s.nodes, 0)
		s.restartAfterOutage(s.nodes)
		w.createBusiness(0)
		w.waitForCalls(setupTimeout)
		s.wallet = s.addWallet(dailyCap)
		s.pay(s.newValidPayment(), api.StatusSigned)
	})
}

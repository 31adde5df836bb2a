package sim

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestLeaderChoosesTheKindOfRoundByTheRoundTrip(t *testing.T) {
	requireDirectRounds(t)
	runScript(t, func(s *scenario) {
		s.wallet, s.tuning.MinDirectRoundTrip = s.addWallet(api.Dollar), 6*time.Millisecond
		s.killAll()
		s.healAll()
		for _, step := range []struct {
			delay         time.Duration
			expectedCount uint64
		}{{time.Millisecond, 0}, {15 * time.Millisecond, 1}, {time.Millisecond, 0}} {
			s.latency = step.delay
			s.runFor(3 * time.Second)
			counter := &s.findLeader(0).process.set.Coordinators.Counters.DirectRounds
			initialCount := counter.Load()
			s.pay(s.newValidPayment(), api.StatusSigned)
			count := counter.Load() - initialCount
			s.require(count == step.expectedCount, "one-way delays of %v gave %d direct rounds, expected %d", step.delay, count, step.expectedCount)
		}
	})
}

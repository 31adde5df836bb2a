package node

import (
	"math"
	"testing"
	"time"
)

func TestOnlyWithheldCPUIsLost(t *testing.T) {
	const coreCount, elapsed = 4, 100 * time.Millisecond
	for name, test := range map[string]struct {
		probeGap               time.Duration
		usedShare, utilization float64
		expected               float64
	}{
		"idle":                      {stallProbeInterval + time.Millisecond, 0, 0, 0},
		"saturated by its own load": {20 * time.Millisecond, 1, 1, 0},
		"stopped while idle":        {50 * time.Millisecond, 0, 0, 0.92},
		"sharing its cores":         {stallProbeInterval, 0.5, 1, 0.5},
	} {
		meter := &cpuMeter{coreCount: coreCount, measuredAt: time.Now()}
		computeCPUTime := func(duration time.Duration) time.Duration {
			return time.Duration(test.usedShare * coreCount * float64(duration))
		}
		meter.stalledTime.Store(int64(elapsed / test.probeGap * meter.computeStall(test.probeGap, computeCPUTime(test.probeGap))))
		sample := meter.measureCPU(meter.measuredAt.Add(elapsed), computeCPUTime(elapsed), test.utilization)
		if math.Abs(sample.LostShare-test.expected) > 0.01 {
			t.Errorf("%s: the lost share is %.2f, expected %.2f", name, sample.LostShare, test.expected)
		}
	}
}

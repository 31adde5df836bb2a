package node

import (
	"math"
	"testing"
	"time"

	"github.com/prometheus/procfs"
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

func TestStolenShareCoversTheLatestInterval(t *testing.T) {
	var meter cpuMeter
	for index, step := range []struct {
		times    procfs.CPUStat
		expected float64
	}{
		{procfs.CPUStat{}, 0}, {procfs.CPUStat{User: 50, Idle: 50}, 0}, {procfs.CPUStat{User: 54, Idle: 52, Steal: 2}, 0.25}, {procfs.CPUStat{User: 54, Idle: 52, Steal: 2}, 0},
	} {
		if share := meter.measureStolenShare(step.times); share != step.expected {
			t.Errorf("step %d: the stolen share is %v, expected %v", index, share, step.expected)
		}
	}
}

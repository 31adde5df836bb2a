package node

import (
	"testing"
	"time"
)

func TestHeapFollowsTheRateOfAllocations(t *testing.T) {
	const mebibyte = 1 << 20
	var plan heapPlan
	for _, phase := range []struct {
		name                                  string
		duration                              time.Duration
		live, correlationPool, allocationRate float64 // in MiB and MiB/s
		minPercent, maxPercent                int
		minHugeSize, maxHugeSize              float64
	}{
		{"before the first collection", time.Second, 0, 0, 0, 800, 800, 0, 0},
		{"idle", time.Minute, 8, 0, 0, 800, 800, 0, 32},
		{"start of load", time.Second, 128, 0, 128, 200, 250, 256, 512},
		{"load", time.Minute, 128, 0, 128, 390, 400, 640, 768},
		{"short pause", 30 * time.Second, 128, 0, 0, 370, 400, 640, 768},
		{"peak", time.Minute, 256, 0, 2000, 399, 400, 1280, 1536},
		{"long pause", time.Hour, 128, 0, 0, 200, 200, 256, 320},
		{"full correlation pool", time.Minute, 1280, 1024, 0, 20, 20, 1536, 1792},
		{"many wallets", time.Minute, 2048, 0, 2000, 100, 100, 2560, 3072},
	} {
		var percent int
		for range phase.duration / heapTuningInterval {
			percent = plan.update(phase.live*mebibyte, phase.correlationPool*mebibyte, phase.allocationRate*mebibyte*heapTuningInterval.Seconds(), softMemoryLimit)
		}
		if hugeSize := plan.hugeSize / mebibyte; percent < phase.minPercent || percent > phase.maxPercent ||
			hugeSize < phase.minHugeSize || hugeSize > phase.maxHugeSize {
			t.Errorf("%+v: percent is %d, and %.0f MiB get huge pages", phase, percent, hugeSize)
		}
	}
}

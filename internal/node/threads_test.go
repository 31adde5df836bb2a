package node

import "testing"

func TestThreadCountFollowsTheLoad(t *testing.T) {
	tuner := threadTuner{count: 16, maxCount: 16}
	for _, step := range []struct {
		demandedCores                float64
		intervalCount, expectedCount int
	}{
		{0, spareIntervalCount - 1, 16}, {0, 40, minThreadCount}, {2.9, 40, minThreadCount},
		{100, 1, 7}, {100, 2, 16}, {5, 40, 8},
	} {
		for range step.intervalCount {
			tuner.update(min(step.demandedCores, float64(tuner.count)))
		}
		if tuner.count != step.expectedCount {
			t.Fatalf("%+v: the count is %d", step, tuner.count)
		}
	}
	if small := (threadTuner{count: 2, maxCount: 2}); small.update(2) != 2 {
		t.Errorf("a node with 2 cores has %d threads", small.count)
	}
}

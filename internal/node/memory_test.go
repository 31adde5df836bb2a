package node

import "testing"

func TestHeapGrowthFollowsAllocationsWithinBounds(t *testing.T) {
	const mebibyte = 1 << 20
	for _, c := range []struct {
		liveMebibytes, recentMebibytes float64
		expectedPercent                int
	}{{0, 0, 800}, {128, 10, 200}, {128, 512, 400}, {256, 9000, 400}, {2048, 9000, 100}} {
		if percent := computeGCPercent(c.liveMebibytes*mebibyte, c.recentMebibytes*mebibyte); percent != c.expectedPercent {
			t.Errorf("%+v: percent is %d", c, percent)
		}
	}
}

package node

import (
	"cmp"
	"testing"
	"time"
)

func TestCopyProgressExtrapolatesSinceThePeak(t *testing.T) {
	var progress copyProgress
	for second, step := range []struct {
		missingSize     int
		expectedSeconds int64
	}{{0, 0}, {600, 0}, {1000, 0}, {900, 10}, {900, 19}, {400, 3}, {0, 0}, {50, 0}} {
		progress.update(step.missingSize, time.Unix(int64(second), 0))
		if actual := *cmp.Or(progress.secondsLeft.Load(), new(int64)); actual != step.expectedSeconds {
			t.Errorf("at second %d, %d s are left, expected %d", second, actual, step.expectedSeconds)
		}
	}
}

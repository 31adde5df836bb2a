package work

import (
	"testing"
	"time"
)

func TestSpareCapacityFallsAtOnceAndKeepsAMinimum(t *testing.T) {
	var spare SpareCapacity
	expectPause := func(updateCount int, isCongested bool, expected time.Duration) {
		t.Helper()
		for range updateCount {
			spare.Update(isCongested)
		}
		if pause := spare.ComputePause(time.Millisecond); pause != expected {
			t.Errorf("the pause is %v after %d updates with isCongested %v, expected %v", pause, updateCount, isCongested, expected)
		}
	}
	expectPause(0, false, 0)
	expectPause(10, true, 15*time.Millisecond)
	expectPause(1000, true, 15*time.Millisecond)
	expectPause(100, false, 0)
}

package retry

import (
	"testing"
	"time"
)

func TestOnlyFastestDownloadContinues(t *testing.T) {
	const step = 100 * time.Millisecond
	for name, test := range map[string]struct {
		rates         [MaxConcurrentAttempts]int
		expectedIndex int
	}{
		"shared link":         {[...]int{100, 105, 95}, 0},
		"one congested node":  {[...]int{100, 300, 280}, 1},
		"two congested nodes": {[...]int{100, 100, 300}, 2},
	} {
		var downloads downloadSet
		var isCanceled [MaxConcurrentAttempts]bool
		now := origin
		for stepCount := range 20 {
			now += step
			for i, rate := range test.rates {
				if size := (stepCount - 4*i) * rate; size > 0 && !isCanceled[i] && !downloads.recordProgress(i, size, now) {
					isCanceled[i] = true
					downloads.recordEnd(i)
				}
			}
		}
		for i := range test.rates {
			if _, isSelected := downloads.getState(i, now); isSelected != (i == test.expectedIndex) || isSelected == isCanceled[i] {
				t.Errorf("%s: download %d has isSelected=%t and isCanceled=%t, expected only %d to continue", name, i, isSelected, isCanceled[i], test.expectedIndex)
			}
		}
	}
}

package node

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSlowMeasurementOfTheDiskDelaysNoStatus(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var usage diskUsage
		var count int64
		var size *int64
		for range 300 {
			startedAt := time.Now()
			size = usage.getSize(func() *int64 {
				time.Sleep(9 * time.Second)
				count++
				return new(count)
			})
			if time.Since(startedAt) > diskUsageTimeout {
				t.Fatalf("getSize took %s", time.Since(startedAt))
			}
			time.Sleep(time.Second)
		}
		if size == nil || *size != 1 {
			t.Errorf("after 5 minutes, the size is %v, expected that of the only measurement", size)
		}
	})
}

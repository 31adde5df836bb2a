package shard

import (
	"testing"
	"time"
)

func TestDiskLatencyFollowsOnlyASlowDisk(t *testing.T) {
	const ms = time.Millisecond
	var set Set
	for _, phase := range []struct {
		name                           string
		intervalCount                  int
		write, input, minimum, maximum time.Duration
	}{
		{"saturated CPUs", 50, 40 * ms, 20 * ms, 0, 0},
		{"a stall", 1, 5000 * ms, 0, 0, 70 * ms},
		{"a fast disk", 1, ms, 0, ms, ms},
		{"a slow disk", 50, 40 * ms, ms, 36 * ms, 40 * ms},
	} {
		set.meter.writeDuration = phase.write
		for range phase.intervalCount {
			set.meter.updateDiskLatency(phase.input)
		}
		if actual := set.GetDiskLatency(); actual < phase.minimum || actual > phase.maximum {
			t.Errorf("GetDiskLatency() = %v with %s, expected %v to %v", actual, phase.name, phase.minimum, phase.maximum)
		}
	}
}

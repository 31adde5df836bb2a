package node

import (
	"runtime"
	"testing"
	"time"
)

const mebibyte = 1 << 20

// A heapLoad describes a phase in MiB and MiB/s.
type heapLoad struct {
	duration                              time.Duration
	live, correlationPool, allocationRate float64
	markingTime                           time.Duration
}

// simulateHeap collects whenever the heap reaches the plan's goal. It returns the fraction of time spent marking, and the
// largest heap in the phase's second half.
func simulateHeap(plan *heapPlan, load heapLoad, hasSpareCapacity bool) (markingFraction, largestMiB float64) {
	sample, stepCount := plan.previous, int(load.duration/heapTuningInterval)
	sample.liveSize = load.live * mebibyte
	for step := range stepCount {
		allocatedSize := load.allocationRate * mebibyte * heapTuningInterval.Seconds()
		sample.usedSize, sample.allocatedSize = max(sample.usedSize, sample.liveSize)+allocatedSize, sample.allocatedSize+allocatedSize
		if step >= stepCount/2 {
			largestMiB = max(largestMiB, sample.usedSize/mebibyte)
		}
		if percent := plan.update(sample, load.correlationPool*mebibyte, hasSpareCapacity); sample.usedSize >= sample.liveSize*float64(100+percent)/100 {
			sample.usedSize, sample.collectionCount = sample.liveSize, sample.collectionCount+1
			sample.markingSeconds += load.markingTime.Seconds()
			markingFraction += load.markingTime.Seconds() / load.duration.Seconds()
		}
	}
	return markingFraction, largestMiB
}

func TestHeapFollowsTheLoadWithinTheLimit(t *testing.T) {
	high, light := heapLoad{10 * time.Minute, 300, 0, 400, 80 * time.Millisecond}, heapLoad{2 * time.Hour, 150, 0, 20, 30 * time.Millisecond}
	for _, test := range []struct {
		name                string
		limitMiB            float64
		loads               []heapLoad
		maxFraction, maxMiB float64
	}{
		{"idle", 28 << 10, []heapLoad{{time.Hour, 40, 0, 1, 5 * time.Millisecond}}, 0.001, 320},
		{"light load", 28 << 10, []heapLoad{light}, 0.004, 512},
		{"high load", 28 << 10, []heapLoad{high}, 0.004, 12 << 10},
		{"light load long after a high one", 28 << 10, []heapLoad{high, light}, 0.004, 1024},
		{"high load in 4 GiB", 3 << 10, []heapLoad{high}, 0.025, 2 << 10},
		{"full correlation pool", 28 << 10, []heapLoad{{time.Hour, 1124, 1024, 1, 5 * time.Millisecond}}, 0.001, 1400},
	} {
		plan := heapPlan{memoryLimit: test.limitMiB * mebibyte}
		var fraction, largestMiB float64
		for _, load := range test.loads {
			fraction, largestMiB = simulateHeap(&plan, load, true)
		}
		if fraction > test.maxFraction || largestMiB > test.maxMiB {
			t.Errorf("%s: marking takes %.4f of the time in %.0f MiB, expected at most %.4f in %.0f MiB", test.name, fraction, largestMiB, test.maxFraction, test.maxMiB)
		}
	}
}

// The load allocates 12 GiB in the 30 s, each page of which could be new to the machine.
func TestHeapExtendsGraduallyAndOnlyWithSpareCapacity(t *testing.T) {
	for _, test := range []struct {
		duration         time.Duration
		hasSpareCapacity bool
		maxMiB           float64
	}{{30 * time.Second, true, 4 << 10}, {10 * time.Minute, false, 3 << 10}} {
		plan, load := heapPlan{memoryLimit: 28 << 30}, heapLoad{test.duration, 300, 0, 400, 80 * time.Millisecond}
		if _, largestMiB := simulateHeap(&plan, load, test.hasSpareCapacity); largestMiB > test.maxMiB {
			t.Errorf("%+v: the heap has grown to %.0f MiB", test, largestMiB)
		}
	}
}

func TestHeapSampleCountsACollection(t *testing.T) {
	before := readHeapSample()
	runtime.GC()
	if after := readHeapSample(); after.collectionCount <= before.collectionCount || after.liveSize == 0 || after.markingSeconds < before.markingSeconds {
		t.Errorf("a collection changed the sample from %+v to %+v", before, after)
	}
}

func TestMarkingCoresFollowTheRuntimesRounding(t *testing.T) {
	for coreCount, expected := range map[int]float64{1: 0.25, 2: 0.5, 3: 0.75, 5: 1, 6: 1.5, 7: 2, 8: 2, 32: 8} {
		if actual := countMarkingCores(coreCount); actual != expected {
			t.Errorf("%d cores give %v, expected %v", coreCount, actual, expected)
		}
	}
}

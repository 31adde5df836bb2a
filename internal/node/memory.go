package node

import (
	"context"
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/cuvane/cuvane/internal/lib/hugepage"
	"github.com/cuvane/cuvane/internal/node/config"
)

const (
	// While the garbage collector marks, every stage of a payment takes about three times as long. The heap therefore grows
	// by the allocations of an interval in which one collection takes targetMarkingFraction of the time (journal/heap.md).
	targetMarkingFraction                        = 0.003
	minCollectionInterval, maxCollectionInterval = 4 * time.Second, 40 * time.Second
	minHeapGrowth                                = 256 << 20
	// The first use of a page can cost as much as the payments that fill it, if a virtual machine's host must supply it. So beyond
	// minCollectionInterval, one collection lets the heap extend by only maxExtension of its size, and only with spare capacity.
	maxExtension = 0.25
	// rateAveragingTime is the time constant of the rate of allocations.
	rateAveragingTime = 4 * time.Second
	// heapShrinkTime is the time constant with which the heap shrinks after a peak of load.
	heapShrinkTime = 10 * time.Minute

	heapTuningInterval = 250 * time.Millisecond
	// conversionTime is how long one tuning step converts pages. A new huge page can take 8 ms in a virtual machine, so the
	// heap grows into small ones. Otherwise the onset of a load would lose a third of the CPUs.
	conversionTime = 5 * time.Millisecond
	// fragmentationFactor is the address space that the heap takes for each byte of its objects.
	fragmentationFactor = 1.125
	// cacheFraction is the part of the memory limit that the ledgers' caches may fill. 1 GiB holds about a million small wallets.
	cacheFraction = 1.0 / 3
)

// setMemoryLimit sets the runtime's soft limit, unless GOMEMLIMIT has set it, and returns it in bytes.
func setMemoryLimit(settings *config.Node) int64 {
	limit := config.ComputeHeapLimit(settings.GetMemoryBytes())
	if os.Getenv("GOMEMLIMIT") == "" {
		debug.SetMemoryLimit(limit)
	} else if override := debug.SetMemoryLimit(-1); override != math.MaxInt64 {
		return override
	}
	return limit
}

// A heapSample holds the runtime's counters. Sizes are in bytes.
type heapSample struct {
	// usedSize also has the garbage since the last collection.
	liveSize, usedSize float64
	// These only grow.
	allocatedSize, collectionCount, markingSeconds float64
}

func readHeapSample() heapSample {
	samples := []metrics.Sample{
		{Name: "/gc/heap/live:bytes"}, {Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/heap/allocs:bytes"},
		{Name: "/gc/cycles/total:gc-cycles"}, {Name: "/cpu/classes/gc/mark/dedicated:cpu-seconds"},
	}
	metrics.Read(samples)
	getCount := func(index int) float64 { return float64(samples[index].Value.Uint64()) }
	return heapSample{
		liveSize: getCount(0), usedSize: getCount(1), allocatedSize: getCount(2), collectionCount: getCount(3),
		markingSeconds: samples[4].Value.Float64() / countMarkingCores(runtime.GOMAXPROCS(0)),
	}
}

// countMarkingCores returns the cores that the runtime reserves while it marks: a quarter, rounded if that changes it by at most 30%.
func countMarkingCores(coreCount int) float64 {
	quarter := float64(coreCount) / 4
	if rounded := math.Round(quarter); math.Abs(rounded/quarter-1) <= 0.3 {
		return rounded
	}
	return quarter
}

// A heapPlan sizes the heap from the rate of allocations and the duration of a collection. Sizes are in bytes.
type heapPlan struct {
	memoryLimit float64
	previous    heapSample
	// allocationRate is in bytes a second, and markingSeconds is the duration of the latest collection.
	allocationRate, markingSeconds float64
	// peakSize is the decaying maximum of heapSample.usedSize, and collectedPeakSize that up to the latest collection.
	peakSize, collectedPeakSize float64
}

// update takes a sample every heapTuningInterval, and returns the value of GOGC.
// The live size includes correlationPoolSize, which has no pointers, and so gives no reason to collect less often.
func (p *heapPlan) update(sample heapSample, correlationPoolSize float64, hasSpareCapacity bool) (gcPercent int) {
	const minLiveSize, step = 32 << 20, float64(heapTuningInterval)
	p.allocationRate += ((sample.allocatedSize-p.previous.allocatedSize)/heapTuningInterval.Seconds() - p.allocationRate) * step / float64(rateAveragingTime)
	if count := sample.collectionCount - p.previous.collectionCount; count > 0 {
		p.markingSeconds, p.collectedPeakSize = (sample.markingSeconds-p.previous.markingSeconds)/count, p.peakSize
	}
	const decay = 1 - step/float64(heapShrinkTime)
	p.peakSize, p.collectedPeakSize, p.previous = max(sample.usedSize, p.peakSize*decay), p.collectedPeakSize*decay, sample

	interval := min(max(p.markingSeconds/targetMarkingFraction, minCollectionInterval.Seconds()), maxCollectionInterval.Seconds())
	growth := max(p.allocationRate*minCollectionInterval.Seconds(), p.collectedPeakSize-sample.liveSize)
	if hasSpareCapacity {
		growth = max(growth, min(p.allocationRate*interval, p.collectedPeakSize*(1+maxExtension)-sample.liveSize))
	}
	// Half of the limit stays for live objects, and for the page cache while they do not need it.
	growth = min(growth, p.memoryLimit/2, p.memoryLimit/fragmentationFactor-sample.liveSize)
	growth = max(growth, sample.liveSize-correlationPoolSize, minHeapGrowth)
	return int(100 * growth / max(sample.liveSize, minLiveSize))
}

// newHeapTuner returns a function to call every heapTuningInterval. It does nothing if GOGC is set.
func (n *Node) newHeapTuner() func(context.Context) error {
	plan := heapPlan{memoryLimit: float64(n.memoryLimit), previous: readHeapSample()}
	var currentPercent int
	var convertedSize int64
	return func(context.Context) error {
		if os.Getenv("GOGC") != "" {
			return nil
		}
		var correlationPoolSize float64
		if correlationPool := n.set.GetCorrelationPoolStatus(); correlationPool != nil {
			correlationPoolSize = float64(correlationPool.Bytes)
		}
		percent := plan.update(readHeapSample(), correlationPoolSize, n.set.SpareCapacity.GetFraction() == 1)
		for start := time.Now(); convertedSize+hugepage.Size <= int64(plan.peakSize) && time.Since(start) < conversionTime; convertedSize += hugepage.Size {
			hugepage.ConvertHeap(convertedSize)
		}
		// SetGCPercent stops the world, so small changes are not worth it.
		if max(percent-currentPercent, currentPercent-percent) > currentPercent/16 {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		return nil
	}
}

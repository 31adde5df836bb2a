package node

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"github.com/cuvane/cuvane/internal/lib/hugepage"
)

const (
	// softMemoryLimit keeps a node with a million wallets under 4 GiB, besides its correlation pool for Base payments.
	// GOMEMLIMIT overrides it.
	softMemoryLimit = 3 << 30
	// regionSize is the part of the heap that gets huge pages.
	regionSize = 4 << 30

	// A node allocates a few kilobytes for each payment, and each garbage collection slows it for about
	// 70 ms. The heap may therefore grow by collectionInterval's worth of allocations, within these bounds.
	collectionInterval           = 4 * time.Second
	minHeapGrowth, maxHeapGrowth = 256 << 20, 1 << 30
	// heapShrinkTime is the time constant with which the heap shrinks after a peak of load.
	heapShrinkTime = 10 * time.Minute

	heapTuningInterval = 250 * time.Millisecond
	// conversionTime is how long one tuning step converts pages. A new huge page can take 8 ms in a virtual machine, so the
	// heap grows into small ones. Otherwise the onset of a load would lose a third of the CPUs (journal/heap.md).
	conversionTime = 5 * time.Millisecond
	// fragmentationFactor is the address space that the heap takes for each byte of its objects.
	fragmentationFactor = 1.125
)

// prepareHeap reserves the heap's address space, once for all nodes of a process.
var prepareHeap = sync.OnceValue(func() *hugepage.Region { return hugepage.ReserveRegion(regionSize) })

// A heapPlan sizes the heap from the rate of allocations. Sizes are in bytes.
type heapPlan struct {
	// recentSize was allocated in about the last collectionInterval, and peakSize is its decaying maximum.
	recentSize, peakSize float64
	// hugeSize is the part of the heap that should have huge pages.
	hugeSize float64
}

// update takes the size that was allocated in the last heapTuningInterval, and returns the value of GOGC.
// liveSize includes correlationPoolSize, which has no pointers, and so gives no reason to collect less often.
func (p *heapPlan) update(liveSize, correlationPoolSize, allocatedSize, memoryLimit float64) (gcPercent int) {
	const minLiveSize = 32 << 20
	p.recentSize += allocatedSize - p.recentSize*float64(heapTuningInterval)/float64(collectionInterval)
	p.peakSize = max(min(p.recentSize, maxHeapGrowth), p.peakSize-p.peakSize*float64(heapTuningInterval)/float64(heapShrinkTime))
	p.hugeSize = min((liveSize+max(liveSize-correlationPoolSize, p.peakSize))*fragmentationFactor, memoryLimit/fragmentationFactor)
	growth := max(p.hugeSize/fragmentationFactor-liveSize, liveSize-correlationPoolSize, minHeapGrowth)
	return int(100 * growth / max(liveSize, minLiveSize))
}

// newHeapTuner returns a function to call every heapTuningInterval. If GOGC is set, it only sets the memory limit.
func (n *Node) newHeapTuner() func(context.Context) error {
	region, samples := prepareHeap(), []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}, {Name: "/gc/gomemlimit:bytes"}}
	metrics.Read(samples)
	var plan heapPlan
	var currentPercent int
	var convertedSize int64
	return func(context.Context) error {
		previousTotal := samples[1].Value.Uint64()
		metrics.Read(samples)
		var correlationPoolSize int64
		if correlationPool := n.set.GetCorrelationPoolStatus(); correlationPool != nil {
			correlationPoolSize = int64(correlationPool.Bytes)
		}
		// SetMemoryLimit and SetGCPercent stop the world, so small changes are not worth it.
		limit := int64(samples[2].Value.Uint64())
		if expected := softMemoryLimit + correlationPoolSize + n.settings.GetIndexFilterBytes(); os.Getenv("GOMEMLIMIT") == "" && max(limit-expected, expected-limit) > expected/32 {
			debug.SetMemoryLimit(expected)
		}
		if os.Getenv("GOGC") != "" {
			return nil
		}
		percent := plan.update(float64(samples[0].Value.Uint64()), float64(correlationPoolSize), float64(samples[1].Value.Uint64()-previousTotal), float64(limit))
		for start := time.Now(); convertedSize < min(int64(plan.hugeSize), regionSize) && time.Since(start) < conversionTime; {
			convertedSize = region.Convert(convertedSize)
		}
		if max(percent-currentPercent, currentPercent-percent) > currentPercent/16 {
			debug.SetGCPercent(percent)
			currentPercent = percent
		}
		return nil
	}
}

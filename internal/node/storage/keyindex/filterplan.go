package keyindex

import (
	"math"
	"slices"
)

// This file divides the filters' memory. While it holds Bloom filters for all keys, runs use those, which are faster to
// write and to search. Beyond that only the newest runs do, and the others get the planes of ribbon filters that save
// the most reads.

// bloomDivisor leaves the Bloom filters that fraction of the memory, once they do not cover all keys.
const bloomDivisor = 128

// A filterAllowance is what one index may hold in memory.
type filterAllowance struct {
	// bloomKeyCount bounds the keys from the oldest run with a Bloom filter on, and size the bytes of all filters.
	bloomKeyCount, size int64
}

// computeFilterAllowance gives each key of all indexes the same memory.
func (x *Index) computeFilterAllowance() filterAllowance {
	count, totalCount, size := x.recordCount.Load(), x.directory.recordCount.Load(), x.directory.filterSize
	if keyCount := size / filterBlockSize * keysPerFilterBlock; totalCount <= keyCount {
		return filterAllowance{keyCount, size}
	}
	size = int64(float64(count) / float64(totalCount) * float64(size))
	return filterAllowance{size / bloomDivisor / filterBlockSize * keysPerFilterBlock, size}
}

// A filterChoice is a run's stored Bloom filter, or else the depth of its ribbon filter.
type filterChoice struct {
	usesBloom bool
	depth     int
}

// estimateReads returns the reads that a lookup of an absent key makes in runs with these filters.
func estimateReads(choices []filterChoice) (readCount float64) {
	for _, choice := range choices {
		if !choice.usesBloom {
			readCount += math.Ldexp(1-float64(choice.depth%stepsPerPlane)/(2*stepsPerPlane), -choice.depth/stepsPerPlane)
		}
	}
	return readCount
}

// estimatePlaneSize includes the spare slots, the words of the blocks whose first seeds fail, and the allocator's rounding.
func (r *run) estimatePlaneSize() int64 {
	size := (r.RecordCount+r.RecordCount/54)/8 + 8*wordsPerEquation
	return size + min(size/16, 4<<10)
}

// planFilters returns the choice for each run.
func planFilters(runs []filteredRun, allowance filterAllowance) []filterChoice {
	choices, freeSize := make([]filterChoice, len(runs)), allowance.size
	var newerCount int64
	for i, r := range slices.Backward(runs) {
		if newerCount += r.RecordCount; r.FilterSize > 0 && newerCount <= allowance.bloomKeyCount {
			choices[i].usesBloom, freeSize = true, freeSize-r.FilterSize
		}
	}
	for {
		// The next plane of a run saves half of its remaining reads.
		best, bestCost := -1, int64(math.MaxInt64)
		for i, choice := range choices {
			if cost := runs[i].estimatePlaneSize() << (choice.depth / stepsPerPlane); !choice.usesBloom && choice.depth < maxDepth && cost < bestCost {
				best, bestCost = i, cost
			}
		}
		if best < 0 {
			return choices
		}
		if choices[best].depth == 0 {
			freeSize -= (runs[best].RecordCount/keysPerBlock + 1) * blockHeaderSize
		}
		planeSize := runs[best].estimatePlaneSize()
		choices[best].depth += int(min(max(freeSize, 0)*stepsPerPlane/planeSize, stepsPerPlane))
		if freeSize -= planeSize; freeSize < 0 {
			return choices
		}
	}
}

// needsChange reports whether the filter in memory differs from choice. It tolerates one missing step, so that small changes
// of the allowance cause no read of the file.
func (r filteredRun) needsChange(choice filterChoice) bool {
	switch depth := r.ribbon.getDepth(); {
	case r.awaitsFilter || choice.depth < depth:
		return true
	case choice.usesBloom:
		return len(r.filter) == 0
	default:
		return len(r.filter) > 0 || choice.depth > depth+1 && r.postponedSize.Load() == 0
	}
}

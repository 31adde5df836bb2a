package keyindex

import "slices"

// This file decides which runs merge and which have a filter. Each plan is the index of the oldest run to merge, or the
// number of runs for none.

const (
	// Only the oldest maxUnfilteredRuns runs may lack a filter, which bounds the reads for an absent key.
	maxUnfilteredRuns = 2
	// A merge of buffers takes only runs of at most maxBufferMergeRatio times their size, so that it ends soon.
	maxBufferMergeRatio = 8
)

// computeFilterAllowance returns the number of keys for which the index may hold filters: the same fraction for all indexes.
func (x *Index) computeFilterAllowance() int64 {
	count, totalCount := x.recordCount.Load(), x.directory.recordCount.Load()
	if totalCount <= x.directory.filterCapacity {
		return x.directory.filterCapacity
	}
	return int64(float64(count) / float64(totalCount) * float64(x.directory.filterCapacity))
}

// shouldFilter reports whether the run at index gets a filter. recordCount includes the newer runs.
func shouldFilter(index int, recordCount, allowance int64) bool {
	return index >= maxUnfilteredRuns || recordCount <= allowance
}

// findFilterChange returns the index of the newest run whose filter must be loaded or dropped, or -1.
func findFilterChange(runs []filteredRun, allowance int64) int {
	for i, r := range slices.Backward(runs) {
		if r.awaitsFilter || len(r.filter) > 0 && !shouldFilter(i, countRecords(runs[i:]), allowance) {
			return i
		}
	}
	return -1
}

func countRecords(runs []filteredRun) (count int64) {
	for _, r := range runs {
		count += r.RecordCount
	}
	return count
}

func countBufferedRecords(buffers []keyBuffer) (count int64) {
	for i := range buffers {
		count += int64(len(buffers[i].records))
	}
	return count
}

// planGeometricMerge keeps each run at least half as large again as the next, after addedCount newer records. So the number
// of runs and the writes of each key grow logarithmically.
func planGeometricMerge(runs []filteredRun, addedCount int64) int {
	start := len(runs)
	for ; start > 0 && 2*runs[start-1].RecordCount < 3*addedCount; start-- {
		addedCount += runs[start-1].RecordCount
	}
	return start
}

func planBufferMerge(buffers []keyBuffer, runs []filteredRun) int {
	count := countBufferedRecords(buffers)
	start := planGeometricMerge(runs, count)
	if start < len(runs) && runs[start].RecordCount > maxBufferMergeRatio*count {
		return len(runs)
	}
	return start
}

// planRunMerge leaves out the first busyCount runs.
func planRunMerge(runs []filteredRun, busyCount int, allowance int64) int {
	start, last := len(runs), len(runs)-1
	if last > busyCount {
		if first := busyCount + planGeometricMerge(runs[busyCount:last], runs[last].RecordCount); first < last {
			start = first
		}
	}
	switch excessCount := countRecords(runs[min(maxUnfilteredRuns, len(runs)):]); {
	case busyCount > 0:
	case slices.ContainsFunc(runs, filteredRun.isPlain):
		return 0
	case excessCount > allowance:
		// The first run is rewritten once the rewrites of the second have cost as much.
		if secondCount := float64(countRecords(runs[1:])); secondCount*secondCount >= 2*float64(excessCount)*float64(runs[0].RecordCount) {
			return 0
		}
		return min(start, 1)
	}
	return start
}

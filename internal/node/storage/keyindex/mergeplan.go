package keyindex

import "slices"

// This file decides which runs merge. Each plan is the index of the oldest run to merge, or the number of runs for none.

const (
	// A merge of buffers takes only runs of at most maxBufferMergeRatio times their size, so that it ends soon.
	maxBufferMergeRatio = 8
	// Filters need the least memory if one run has nearly all keys. So while an absent key takes over targetReadCount reads,
	// the first run stays minFirstRunRatio times as large as all others. A Base payment looks up two keys.
	targetReadCount, minFirstRunRatio = 0.04, 16
	// The third and later runs merge into the second once an absent key takes maxLaterReadCount reads of them.
	maxLaterReadCount = 0.1
)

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
func planRunMerge(runs []filteredRun, busyCount int, choices []filterChoice) int {
	start, last := len(runs), len(runs)-1
	if last > busyCount {
		if first := busyCount + planGeometricMerge(runs[busyCount:last], runs[last].RecordCount); first < last {
			start = first
		}
	}
	switch {
	case busyCount > 0:
	case slices.ContainsFunc(runs, filteredRun.isPlain), len(runs) > 1 && estimateReads(choices) > targetReadCount && minFirstRunRatio*countRecords(runs[1:]) > runs[0].RecordCount:
		return 0
	case len(runs) > 2 && estimateReads(choices[2:]) > maxLaterReadCount:
		return min(start, 1)
	}
	return start
}

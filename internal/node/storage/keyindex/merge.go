package keyindex

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// needsMerger reports whether the view has a full buffer, or a filter that is not loaded.
func (v *View) needsMerger() bool {
	return len(v.buffers) > 1 || slices.ContainsFunc(v.runs, filteredRun.lacksFilter)
}

func (r filteredRun) lacksFilter() bool { return int64(len(r.filter)) < r.FilterSize }

// BeginMerge reports whether Merge has work and is not running. The caller must then call it.
func (x *Index) BeginMerge() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isMerging || !x.view.Load().needsMerger() {
		return false
	}
	x.isMerging = true
	return true
}

// IsMerged reports whether Merge has no work and is not running.
func (x *Index) IsMerged() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return !x.isMerging && !x.view.Load().needsMerger()
}

// A Publisher atomically stores runList and deletes the journal values in [firstSerial, endSerial).
type Publisher func(runList []byte, firstSerial, endSerial uint64) error

// Merge loads the filters and merges the full buffers. After an error no further merge begins.
func (x *Index) Merge(ctx context.Context, publish Publisher) error {
	if err := x.loadFilters(); err != nil {
		return err
	}
	if err := x.mergeFullBuffers(ctx, publish); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isMerging = false
	return nil
}

// loadFilters reads the stored filters after LoadRunList. Until then a lookup reads about two pages of each run.
func (x *Index) loadFilters() error {
	for i, r := range slices.Backward(x.view.Load().runs) {
		if r.lacksFilter() {
			filter, err := r.readFilter()
			if err != nil {
				return err
			}
			x.updateView(func(v *View) { v.runs[i].filter = filter })
		}
	}
	return nil
}

// mergeFullBuffers replaces all buffers but the newest, and some of the newest runs, by one run.
func (x *Index) mergeFullBuffers(ctx context.Context, publish Publisher) error {
	view := x.view.Load()
	if len(view.buffers) <= 1 {
		return nil
	}
	buffers := view.buffers[:len(view.buffers)-1]
	keptCount := countKeptRuns(buffers, view.runs)
	merged, err := x.writeMergedRun(ctx, buffers, view.runs[keptCount:])
	if err != nil {
		return err
	}
	runs := append(slices.Clone(view.runs[:keptCount]), merged)
	if err := publish(encodeRunList(runs), buffers[0].firstSerial, buffers[len(buffers)-1].endSerial); err != nil {
		return err
	}
	x.updateView(func(v *View) {
		v.buffers, v.runs = slices.Delete(v.buffers, 0, len(buffers)), slices.Replace(v.runs, keptCount, len(v.runs), merged)
	})
	x.directory.retireRuns(view.runs[keptCount:])
	return nil
}

// countKeptRuns returns how many of the oldest runs stay out of the merge of buffers. Each run stays at least
// half as large again as the next, so the number of runs and the writes of each key grow logarithmically.
func countKeptRuns(buffers []keyBuffer, runs []filteredRun) int {
	var mergedCount int64
	for i := range buffers {
		mergedCount += int64(len(buffers[i].records))
	}
	keptCount := len(runs)
	for ; keptCount > 0 && 2*runs[keptCount-1].RecordCount < 3*mergedCount; keptCount-- {
		mergedCount += runs[keptCount-1].RecordCount
	}
	return keptCount
}

// writeMergedRun returns disk.ErrClosed soon after ctx ends.
func (x *Index) writeMergedRun(ctx context.Context, buffers []keyBuffer, runs []filteredRun) (filteredRun, error) {
	fileCount := min(int64(len(runs))+2, x.directory.maxMergeFiles) // The output is also read, for its filter.
	if x.directory.mergeFiles.Acquire(ctx, fileCount) != nil {
		return filteredRun{}, disk.ErrClosed
	}
	defer x.directory.mergeFiles.Release(fileCount)
	writer, err := x.directory.createRun()
	if err != nil {
		return filteredRun{}, err
	}
	writer.file = x.directory.pacer.PaceFile(ctx, writer.file)
	var writeErr error
	readErr := mergeRecords(buffers, runs, nil, false, func(record Record) bool {
		if writeErr = writer.addRecord(record); writeErr == nil && ctx.Err() != nil {
			writeErr = disk.ErrClosed
		}
		return writeErr == nil
	})
	if err := cmp.Or(readErr, writeErr); err != nil {
		writer.abort()
		return filteredRun{}, err
	}
	var replacedFilterSize int64
	for _, r := range runs {
		replacedFilterSize += r.FilterSize
	}
	return writer.finish(replacedFilterSize)
}

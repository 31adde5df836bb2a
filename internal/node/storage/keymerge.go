package storage

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// needsMerger reports whether the view has a full buffer, or a filter that is not loaded.
func (v *indexView) needsMerger() bool {
	return len(v.buffers) > 1 || slices.ContainsFunc(v.runs, filteredRun.lacksFilter)
}

func (r filteredRun) lacksFilter() bool { return int64(len(r.filter)) < r.FilterSize }

// startMerger starts the shard's merger if it has work and is not running. Only the merger changes runs.
func (s *shardState) startMerger() {
	x := &s.index
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isMerging || !x.view.Load().needsMerger() || !s.guard.enter() {
		return
	}
	x.isMerging = true
	go func() {
		defer s.guard.leave()
		err := s.loadFilters()
		if err == nil {
			err = s.mergeFullBuffers()
		}
		if errors.Is(err, ErrClosed) || s.store.failure.set(err) != nil {
			return
		}
		x.mutex.Lock()
		x.isMerging = false
		x.mutex.Unlock()
		s.startMerger()
	}()
}

// loadFilters reads the stored filters after Open. Until then a lookup reads about two pages of each run.
func (s *shardState) loadFilters() error {
	for i, r := range slices.Backward(s.index.view.Load().runs) {
		if r.lacksFilter() {
			filter, err := r.readFilter()
			if err != nil {
				return err
			}
			s.index.updateView(func(v *indexView) { v.runs[i].filter = filter })
		}
	}
	return nil
}

// mergeFullBuffers replaces all buffers but the newest, and some of the newest runs, by one run.
func (s *shardState) mergeFullBuffers() error {
	view := s.index.view.Load()
	if len(view.buffers) <= 1 {
		return nil
	}
	buffers := view.buffers[:len(view.buffers)-1]
	keptCount := countKeptRuns(buffers, view.runs)
	merged, err := s.writeMergedRun(buffers, view.runs[keptCount:])
	if err != nil {
		return err
	}
	runs := append(slices.Clone(view.runs[:keptCount]), merged)
	if err := s.store.writeBatch(func(batch *pebble.Batch) error {
		start, end := s.generation.encodeJournalKey(buffers[0].firstSerial), s.generation.encodeJournalKey(buffers[len(buffers)-1].endSerial)
		return errors.Join(setRunList(batch, s.generation, runs), batch.DeleteRange(start, end, nil))
	}); err != nil {
		return err
	}
	s.index.updateView(func(v *indexView) {
		v.buffers, v.runs = slices.Delete(v.buffers, 0, len(buffers)), slices.Replace(v.runs, keptCount, len(v.runs), merged)
	})
	s.store.runs.retireRuns(view.runs[keptCount:])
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

// writeMergedRun returns ErrClosed soon after the shard starts to close.
func (s *shardState) writeMergedRun(buffers []keyBuffer, runs []filteredRun) (filteredRun, error) {
	fileCount := min(int64(len(runs))+2, s.store.maxMergeFiles) // The output is also read, for its filter.
	if s.store.mergeFiles.Acquire(s.lifetime, fileCount) != nil {
		return filteredRun{}, ErrClosed
	}
	defer s.store.mergeFiles.Release(fileCount)
	writer, err := s.store.runs.createRun()
	if err != nil {
		return filteredRun{}, err
	}
	writer.file = &pacedFile{File: writer.file, sliceStart: time.Now(), isClosing: &s.isClosing}
	var writeErr error
	readErr := mergeRecords(buffers, runs, nil, false, func(record hashedRecord) bool {
		if writeErr = writer.addRecord(record); writeErr == nil && s.isClosing.Load() {
			writeErr = ErrClosed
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

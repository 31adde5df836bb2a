package keyindex

import (
	"cmp"
	"context"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// hasWork reports whether Merge would change the view.
func (x *Index) hasWork() bool {
	view := x.view.Load()
	choices := planFilters(view.runs, x.computeFilterAllowance())
	for i, r := range view.runs {
		if r.needsChange(choices[i]) {
			return true
		}
	}
	return len(view.buffers) > 1 || planRunMerge(view.runs, countPostponedRuns(view.runs), choices) < len(view.runs)
}

// BeginMerge reports whether Merge has work and is not running. The caller must then call it.
func (x *Index) BeginMerge() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	if x.isMerging || !x.hasWork() {
		return false
	}
	x.isMerging = true
	return true
}

// IsMerged reports whether Merge has no work and is not running.
func (x *Index) IsMerged() bool {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	return !x.isMerging && !x.hasWork()
}

// A Publisher atomically stores runList and deletes the journal values in [firstSerial, endSerial).
type Publisher func(runList []byte, firstSerial, endSerial uint64) error

// Merge loads or drops filters, and merges the full buffers and some runs. After an error no further merge begins.
// It returns disk.ErrClosed soon after ctx ends.
func (x *Index) Merge(ctx context.Context, publish Publisher) error {
	if x.directory.merges.Acquire(ctx, 1) != nil {
		return disk.ErrClosed
	}
	defer x.directory.merges.Release(1)
	if err := x.updateFilters(ctx, publish); err != nil {
		return err
	}
	if err := x.mergeAfter(ctx, publish, 0); err != nil {
		return err
	}
	x.mutex.Lock()
	defer x.mutex.Unlock()
	x.isMerging = false
	return nil
}

// updateFilters loads the filters after LoadRunList, and adapts them to the allowance. Writing the filter file of a large
// run can take minutes, so that pauses for the merges of newer keys.
func (x *Index) updateFilters(ctx context.Context, publish Publisher) error {
	runs := x.view.Load().runs
	for i, choice := range slices.Backward(planFilters(runs, x.computeFilterAllowance())) {
		if !runs[i].needsChange(choice) {
			continue
		}
		var nestedErr error
		updated, err := runs[i].applyChoice(ctx, choice, func() error {
			if x.view.Load().runs[i].awaitsFilter { // Lookups read the run for a while.
				x.updateView(func(v *View) { v.runs[i].awaitsFilter = false })
			}
			nestedErr = x.mergeAfter(ctx, publish, i+1)
			return nestedErr
		})
		if err != nil {
			reservation := spaceReservation{size: planeCount * runs[i].estimatePlaneSize()}
			if err = cmp.Or(nestedErr, reservation.postponeIfFull(runs[i:], err)); err != nil {
				return err
			}
		}
		x.updateView(func(v *View) { v.runs[i] = updated })
	}
	return nil
}

// applyChoice returns r with the chosen filter. After an error it has at most its previous ribbon filter.
func (r filteredRun) applyChoice(ctx context.Context, choice filterChoice, pause func() error) (updated filteredRun, err error) {
	switch updated.run = r.run; {
	case choice.usesBloom:
		if updated.filter = r.filter; len(r.filter) == 0 {
			updated.filter, err = r.readFilter()
		}
	case choice.depth > r.ribbon.getDepth():
		updated.ribbon, err = r.loadRibbonFilter(ctx, choice.depth, pause)
		updated.ribbon = cmp.Or(updated.ribbon, r.ribbon)
	case choice.depth > 0:
		updated.ribbon = r.ribbon.reduceDepth(choice.depth)
	}
	return updated, err
}

// mergeAfter makes the merges that are due, apart from those that need the first busyCount runs or a postponed one.
func (x *Index) mergeAfter(ctx context.Context, publish Publisher, busyCount int) error {
	if view := x.view.Load(); len(view.buffers) > 1 {
		buffers, skippedCount := view.buffers[:len(view.buffers)-1], max(busyCount, countPostponedRuns(view.runs))
		if err := x.replaceByRun(ctx, publish, buffers, skippedCount+planBufferMerge(buffers, view.runs[skippedCount:])); err != nil {
			return err
		}
	}
	runs := x.view.Load().runs
	if start := planRunMerge(runs, max(busyCount, countPostponedRuns(runs)), planFilters(runs, x.computeFilterAllowance())); start < len(runs) {
		return x.replaceByRun(ctx, publish, nil, start)
	}
	return nil
}

// replaceByRun replaces buffers, and the runs from start on, by one run, or postpones that. A merge without buffers can take
// minutes, so it pauses for the merges of newer keys.
func (x *Index) replaceByRun(ctx context.Context, publish Publisher, buffers []keyBuffer, start int) error {
	inputs := x.view.Load().runs[start:]
	end, reservation := start+len(inputs), x.directory.newSpaceReservation(buffers, inputs)
	defer reservation.release()
	var nestedErr error
	merged, err := x.writeRun(ctx, buffers, start, reservation, func() error {
		if len(buffers) == 0 {
			nestedErr = x.mergeAfter(ctx, publish, end)
		}
		return nestedErr
	})
	if err != nil {
		return cmp.Or(nestedErr, reservation.postponeIfFull(inputs, err))
	}
	var firstSerial, endSerial uint64
	if len(buffers) > 0 {
		firstSerial, endSerial = buffers[0].firstSerial, buffers[len(buffers)-1].endSerial
	}
	if err := publish(encodeRunList(slices.Replace(slices.Clone(x.view.Load().runs), start, end, merged)), firstSerial, endSerial); err != nil {
		return err
	}
	x.updateView(func(v *View) {
		v.buffers, v.runs = slices.Delete(v.buffers, 0, len(buffers)), slices.Replace(v.runs, start, end, merged)
	})
	for _, input := range inputs {
		x.directory.markObsolete(input.run)
	}
	return nil
}

// writeRun merges buffers and the runs from start on into a new run with its filter. It calls pause at intervals.
func (x *Index) writeRun(ctx context.Context, buffers []keyBuffer, start int, reservation *spaceReservation, pause func() error) (filteredRun, error) {
	const recordsPerCheck, recordsPerSpaceCheck = 1 << 10, 1 << 16
	if err := reservation.update(0); err != nil {
		return filteredRun{}, err
	}
	writer, err := x.directory.createRun()
	if err != nil {
		return filteredRun{}, err
	}
	inputs := x.view.Load().runs[start:]
	writer.file = x.directory.pacer.PaceFile(ctx, writer.file)
	if count := countRecords(inputs) + countBufferedRecords(buffers); count <= x.computeFilterAllowance().bloomKeyCount {
		writer.filter = NewFilter(int(count))
	}
	var writeErr error
	readErr := mergeRecords(buffers, inputs, nil, false, func(record Record) bool {
		switch writeErr = writer.addRecord(record); {
		case writeErr != nil || writer.run.RecordCount%recordsPerCheck != 0:
		case ctx.Err() != nil:
			writeErr = disk.ErrClosed
		case writer.run.RecordCount%recordsPerSpaceCheck == 0:
			writeErr = reservation.update(writer.run.PageCount * pageSize)
		default:
			writeErr = pause()
		}
		return writeErr == nil
	})
	if err := cmp.Or(readErr, writeErr); err != nil {
		writer.abort()
		return filteredRun{}, err
	}
	written, err := writer.finish()
	if err != nil {
		return filteredRun{}, err
	}
	choices := planFilters(slices.Replace(slices.Clone(x.view.Load().runs), start, start+len(inputs), written), x.computeFilterAllowance())
	if written, err = written.applyChoice(ctx, choices[start], pause); err != nil {
		_ = written.removeFiles() // RemoveOrphans removes what remains.
	}
	return written, err
}

package wal

import (
	"errors"
	"slices"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// A recordSpan is the position of a record and the index of its first entry.
type recordSpan struct{ position, firstIndex uint64 }

// RebuildIndex computes the index file again from the segments, if it may be the cause of GetDamage. It proceeds backwards and
// stops at a damaged segment, because a lost record may have replaced the entries of earlier ones. No append may be in progress.
func (l *Log) RebuildIndex() error {
	if err := l.rebuildIndex(); !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	return nil
}

func (l *Log) rebuildIndex() error {
	damage := l.damage.Load()
	if damage == nil {
		return nil
	}
	if err := l.logs.SaveCatalog(); err != nil {
		return err
	}
	state, err := l.Load()
	if err != nil {
		return err
	}
	// In the other order, a segment that starts in between would make the last one in starts look truncated.
	endPosition, starts := l.logs.CloneCatalog().EndPosition, l.logs.getSegmentStarts()
	bounds := slices.Concat(starts, []uint64{endPosition})
	// Damage is far more often in a segment, and reading that one saves reading all later ones.
	if positions, _ := l.logs.findPositions(l.Generation, damage.index, damage.index+1); len(positions) > 0 {
		segment := max(findSegment(starts, positions[0]), 0)
		if _, err := l.listSpans(bounds[segment], bounds[segment+1]); err != nil {
			return err
		}
	}
	// state.LastIndex is the last entry whose position is not written yet.
	for segment := len(starts) - 1; segment >= 0 && state.LastIndex > state.BaseIndex; segment-- {
		spans, err := l.listSpans(bounds[segment], bounds[segment+1])
		if err != nil {
			return err
		}
		if state.LastIndex, err = l.writePositions(state, spans); err != nil {
			return err
		}
	}
	return nil
}

// writePositions stores the positions of those entries of state that spans hold, and returns the index before them.
func (l *Log) writePositions(state disk.LogState, spans []recordSpan) (uint64, error) {
	l.logs.saveMutex.Lock()
	defer l.logs.saveMutex.Unlock()
	log, index := l.logs.CloneCatalog().Logs[l.Generation], state.LastIndex
	if log == nil {
		return 0, disk.ErrClosed
	}
	log.LastIndex, log.recentPositions = index, nil
	for _, span := range slices.Backward(spans) {
		for ; index >= span.firstIndex && index > state.BaseIndex; index-- {
			log.recentPositions = append(log.recentPositions, span.position)
		}
	}
	slices.Reverse(log.recentPositions)
	return index, l.logs.failure.Set(l.logs.writeIndexFile(l.Generation, log))
}

// listSpans returns the log's records with entries in the segment that covers the positions [start, end).
func (l *Log) listSpans(start, end uint64) (spans []recordSpan, err error) {
	reader := l.logs.newMirroredReader(start)
	defer reader.closeFiles()
	for position := start; position < end; {
		record, next, err := reader.readRecord(position)
		if err != nil {
			return nil, err
		}
		if entries := record.Write.Entries; record.Generation == l.Generation && len(entries) > 0 {
			spans = append(spans, recordSpan{position, entries[0].Index})
		}
		position = next
	}
	return spans, nil
}

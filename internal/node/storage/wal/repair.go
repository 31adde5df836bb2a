package wal

import (
	"errors"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// This file repairs the logs of a stopped node for a recovery. A repair changes only the catalog, so it is atomic.

// A damagedReplay replays segments past records that cannot be read. Such a gap may have changed any log.
type damagedReplay struct {
	*Store
	// hasGap says that gapPosition is set. That is the start of the last gap, and the position of each unknown entry.
	hasGap      bool
	gapPosition uint64
	// hasRecordAfterGap holds the logs that have a record after the last gap.
	hasRecordAfterGap map[Generation]bool
}

// ReplayPastDamage continues a replay that has ended at an invalid record. hasGap is false if only zeros follow.
func (l *Store) ReplayPastDamage() (hasGap bool, err error) {
	replay := damagedReplay{Store: l}
	for i := max(findSegment(l.segmentStarts, l.Catalog.EndPosition), 0); i < len(l.segmentStarts); i++ {
		start := l.segmentStarts[i]
		data, _, err := l.readSegmentTail(l.formatPath(start, segmentSuffix), 0)
		if err != nil {
			return false, err
		}
		if i+1 < len(l.segmentStarts) {
			data = data[:min(uint64(len(data)), l.segmentStarts[i+1]-start)]
		}
		replay.skipTo(start)
		replay.replayValidRecords(data, start)
	}
	return replay.hasGap, nil
}

// skipTo records a gap if position is after the catalog's end.
func (r *damagedReplay) skipTo(position uint64) {
	if position > r.Catalog.EndPosition {
		r.hasGap, r.gapPosition, r.hasRecordAfterGap = true, r.Catalog.EndPosition, map[Generation]bool{}
		r.Catalog.EndPosition = position
	}
}

// replayValidRecords tries every offset of a gap. A record's checksum covers its position.
func (r *damagedReplay) replayValidRecords(data []byte, start uint64) {
	damagedEnd := uint64(0)
	for offset := r.Catalog.EndPosition - start; offset+recordHeaderSize < uint64(len(data)); {
		if next, size := probeRecord(data[offset:], start+offset); size > 0 {
			r.skipTo(start + offset)
			r.applyRecord(&next)
			offset += uint64(size)
			r.Catalog.EndPosition = start + offset
			continue
		}
		if offset++; data[offset-1] != 0 {
			damagedEnd = start + offset
		}
	}
	r.skipTo(damagedEnd)
}

// applyRecord ignores a record that depends on a lost one, such as the creation of its log.
func (r *damagedReplay) applyRecord(next *Record) {
	if log := r.Catalog.Logs[next.Generation]; log != nil && next.Kind == RecordAppend && r.hasGap {
		firstIndex, endIndex := log.LastIndex+1, log.LastIndex+1
		// Only the leader of a later term replaces entries, and only uncommitted ones.
		//guard:reject I8 storage.TestRepairKeepsNoEntryThatALostRecordReplaced only=hasRecordAfterGap
		if !r.hasRecordAfterGap[next.Generation] && !log.IsPrepared && !r.hasTermOfLastEntry(next) {
			firstIndex = log.GetCommitIndex() + 1
		}
		if len(next.Write.Entries) > 0 {
			endIndex = max(endIndex, next.Write.Entries[0].Index)
		}
		unknown := Record{Kind: RecordAppend, Generation: next.Generation}
		for index := firstIndex; index < endIndex; index++ {
			unknown.Write.Entries = append(unknown.Write.Entries, disk.Entry{Index: index})
		}
		r.applyIfValid(&unknown, r.gapPosition)
		r.hasRecordAfterGap[next.Generation] = true
	}
	r.applyIfValid(next, r.Catalog.EndPosition)
}

// hasTermOfLastEntry reports whether the term of next's hard state is known to be that of its log's last entry.
func (r *damagedReplay) hasTermOfLastEntry(next *Record) bool {
	term := next.Write.HardState.Term
	return term != 0 && term == r.readTerm(next.Generation, r.Catalog.Logs[next.Generation].LastIndex)
}

func (r *damagedReplay) applyIfValid(next *Record, position uint64) {
	if r.Catalog.stage(next) == nil {
		r.Catalog.apply(next, position)
	}
}

// GetCommitIndex returns the stored commit index, limited to the log's range.
func (l *CatalogLog) GetCommitIndex() uint64 {
	return min(max(l.HardState.Commit, l.BaseIndex), l.LastIndex)
}

// MarkIncomplete sets IsIncomplete.
func (l *CatalogLog) MarkIncomplete() { l.IsIncomplete, l.staged.IsIncomplete = true, true }

// setLastIndex truncates the log, or extends it by entries that its base must then cover.
func (l *CatalogLog) setLastIndex(index uint64) {
	if firstRecentIndex := l.getFirstRecentIndex(); index >= firstRecentIndex && index <= l.LastIndex {
		l.recentPositions = l.recentPositions[:index+1-firstRecentIndex]
	} else {
		l.recentPositions = nil
	}
	l.LastIndex, l.LastTerm = index, 0
}

// readTerm returns zero if the entry at index cannot be read.
func (l *Store) readTerm(g Generation, index uint64) uint64 {
	if log := l.Catalog.Logs[g]; index == log.BaseIndex {
		return log.BaseTerm
	}
	entries, err := l.NewLog(g).TryEntries(index, index+1, 0)
	if err != nil {
		return 0
	}
	return entries[0].Term
}

// findDamage returns the last damaged index up to appliedIndex, and the first after it. Zero stands for none.
func (l *Log) findDamage(appliedIndex uint64) (lastApplied, firstUnapplied uint64, err error) {
	state, err := l.Load()
	for index, count := state.BaseIndex+1, uint64(positionsPerRead); index <= state.LastIndex && err == nil; {
		switch entries, readErr := l.TryEntries(index, min(index+count, state.LastIndex+1), verificationReadSize); {
		case !errors.Is(readErr, disk.ErrCorrupt):
			index, count, err = index+uint64(len(entries)), min(2*count, positionsPerRead), readErr
		case count > 1:
			count = 1
		case index > appliedIndex:
			return lastApplied, index, nil
		default:
			lastApplied, index = index, index+1
		}
	}
	return lastApplied, 0, err
}

// A LogEnd holds what a truncation changes. The segments and the index file keep the truncated entries.
type LogEnd struct {
	LastIndex, LastTerm, CommitIndex uint64
	IsIncomplete                     bool
}

// UndoTruncation restores the entries that an earlier RepairLog has truncated. RepairLog must follow.
func (l *CatalogLog) UndoTruncation() {
	if end := l.Untruncated; end != nil {
		l.LastIndex, l.LastTerm, l.HardState.Commit, l.IsIncomplete = end.LastIndex, end.LastTerm, end.CommitIndex, end.IsIncomplete
		l.Untruncated, l.staged = nil, l.LogState
	}
}

// FindBaseAfterUnappliedDamage is FindBaseAfterDamage for the first damaged entry after appliedIndex. If there is no
// such entry or base, the result is at most appliedIndex.
func (l *Log) FindBaseAfterUnappliedDamage(appliedIndex uint64) (index, term uint64, err error) {
	if _, firstUnapplied, err := l.findDamage(appliedIndex); err != nil || firstUnapplied == 0 {
		return 0, 0, err
	}
	index, term, isFound, err := l.FindBaseAfterDamage(appliedIndex)
	if !isFound {
		return 0, 0, err
	}
	return index, term, err
}

// RepairLog reduces a log in the catalog to the readable entries around appliedIndex. If hasLostRecords is set,
// the log's last records may be missing.
func (l *Store) RepairLog(g Generation, appliedIndex uint64, hasLostRecords bool) error {
	log := l.Catalog.Logs[g]
	// Such a record may have replaced the uncommitted entries before the state applied them.
	if hasLostRecords && appliedIndex > log.GetCommitIndex() {
		log.setLastIndex(log.GetCommitIndex())
	}
	lastApplied, firstUnapplied, err := l.NewLog(g).findDamage(appliedIndex)
	if err != nil {
		return err
	}
	if firstUnapplied != 0 {
		if err := l.writeIndexFile(g, log); err != nil {
			return err
		}
		mayLoseBaseTerm := lastApplied != 0 && lastApplied == appliedIndex
		log.Untruncated = &LogEnd{log.LastIndex, log.LastTerm, log.HardState.Commit, log.IsIncomplete || hasLostRecords || mayLoseBaseTerm}
		log.setLastIndex(firstUnapplied - 1)
	}
	isIncomplete := hasLostRecords || firstUnapplied != 0
	switch {
	case appliedIndex > log.LastIndex || lastApplied != 0 && lastApplied == appliedIndex:
		// Terms never decrease, so an earlier entry's is a lower bound. With it, the log outranks no longer one.
		var term uint64
		for index := min(appliedIndex, log.LastIndex) + 1; term == 0 && index > log.BaseIndex; index-- {
			term = l.readTerm(g, index-1)
		}
		term = max(term, 1)
		isIncomplete = isIncomplete || term != log.HardState.Term && term != l.readTerm(g, appliedIndex+1)
		log.setLastIndex(max(log.LastIndex, appliedIndex))
		log.BaseIndex, log.BaseTerm = appliedIndex, term
	case lastApplied != 0:
		entries, err := l.NewLog(g).TryEntries(lastApplied+1, lastApplied+2, 0)
		if err != nil {
			return err
		}
		log.BaseIndex, log.BaseTerm = entries[0].Index, entries[0].Term
	case !isIncomplete:
		return nil
	}
	log.HardState.Commit, log.IsIncomplete = log.GetCommitIndex(), log.IsIncomplete || isIncomplete
	log.staged = log.LogState
	return nil
}

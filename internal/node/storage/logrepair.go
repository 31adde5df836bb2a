package storage

import (
	"errors"
	"maps"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// This file implements OpenAndRepair. A repair changes only the catalog and the pinned base indexes, so it is atomic.

// A damagedReplay replays segments past records that cannot be read. Such a gap may have changed any log.
type damagedReplay struct {
	*logStore
	// hasGap says that gapPosition is set. That is the start of the last gap, and the position of each unknown entry.
	hasGap      bool
	gapPosition uint64
	// hasRecordAfterGap holds the logs that have a record after the last gap.
	hasRecordAfterGap map[generation]bool
}

// replayPastDamage continues a replay that has ended at an invalid record. hasGap is false if only zeros follow.
func (l *logStore) replayPastDamage() (hasGap bool, err error) {
	replay := damagedReplay{logStore: l}
	for i := max(findSegment(l.segmentStarts, l.catalog.EndPosition), 0); i < len(l.segmentStarts); i++ {
		start := l.segmentStarts[i]
		data, err := readFile(l.fileSystem, l.formatPath(start, segmentSuffix))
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
	if position > r.catalog.EndPosition {
		r.hasGap, r.gapPosition, r.hasRecordAfterGap = true, r.catalog.EndPosition, map[generation]bool{}
		r.catalog.EndPosition = position
	}
}

// replayValidRecords tries every offset of a gap. A record's checksum covers its position.
func (r *damagedReplay) replayValidRecords(data []byte, start uint64) {
	damagedEnd := uint64(0)
	for offset := r.catalog.EndPosition - start; offset+recordHeaderSize < uint64(len(data)); {
		// The kind is checked first, because a checksum may cover the rest of the segment.
		if kind := recordKind(data[offset+recordHeaderSize]); kind >= recordAppend && kind <= recordPrepare {
			if next, size := decodeRecord(data[offset:], start+offset); size > 0 {
				r.skipTo(start + offset)
				r.applyRecord(&next)
				offset += uint64(size)
				r.catalog.EndPosition = start + offset
				continue
			}
		}
		if offset++; data[offset-1] != 0 {
			damagedEnd = start + offset
		}
	}
	r.skipTo(damagedEnd)
}

// applyRecord ignores a record that depends on a lost one, such as the creation of its log.
func (r *damagedReplay) applyRecord(next *record) {
	if log := r.catalog.Logs[next.generation]; log != nil && next.kind == recordAppend && r.hasGap {
		firstIndex, endIndex := log.LastIndex+1, log.LastIndex+1
		// Only the leader of a later term replaces entries, and only uncommitted ones.
		//guard:reject I8 TestRepairKeepsNoEntryThatALostRecordReplaced only=hasRecordAfterGap
		if !r.hasRecordAfterGap[next.generation] && !log.IsPrepared && r.readTerm(next.generation, log.LastIndex) != next.write.HardState.Term {
			firstIndex = log.getCommitIndex() + 1
		}
		if len(next.write.Entries) > 0 {
			endIndex = max(endIndex, next.write.Entries[0].Index)
		}
		unknown := record{kind: recordAppend, generation: next.generation}
		for index := firstIndex; index < endIndex; index++ {
			unknown.write.Entries = append(unknown.write.Entries, disk.Entry{Index: index})
		}
		r.applyIfValid(&unknown, r.gapPosition)
		r.hasRecordAfterGap[next.generation] = true
	}
	r.applyIfValid(next, r.catalog.EndPosition)
}

func (r *damagedReplay) applyIfValid(next *record, position uint64) {
	if r.catalog.stage(next) == nil {
		r.catalog.apply(next, position)
	}
}

// getCommitIndex returns the stored commit index, limited to the log's range.
func (l *catalogLog) getCommitIndex() uint64 {
	return min(max(l.HardState.Commit, l.BaseIndex), l.LastIndex)
}

// setLastIndex truncates the log, or extends it by entries that its base must then cover.
func (l *catalogLog) setLastIndex(index uint64) {
	if firstRecentIndex := l.getFirstRecentIndex(); index >= firstRecentIndex && index <= l.LastIndex {
		l.recentPositions = l.recentPositions[:index+1-firstRecentIndex]
	} else {
		l.recentPositions = nil
	}
	l.LastIndex = index
}

// readTerm returns zero if the entry at index cannot be read.
func (l *logStore) readTerm(g generation, index uint64) uint64 {
	if log := l.catalog.Logs[g]; index == log.BaseIndex {
		return log.BaseTerm
	}
	entries, err := (&shardLog{logs: l, generation: g}).TryEntries(index, index+1, 0)
	if err != nil {
		return 0
	}
	return entries[0].Term
}

// findDamage returns the last damaged index up to appliedIndex, and the first after it. Zero stands for none.
func (l *shardLog) findDamage(appliedIndex uint64) (lastApplied, firstUnapplied uint64, err error) {
	state, err := l.Load()
	for index, count := state.BaseIndex+1, uint64(positionsPerRead); index <= state.LastIndex && err == nil; {
		switch entries, readErr := l.TryEntries(index, min(index+count, state.LastIndex+1), archiveRecordSize); {
		case !errors.Is(readErr, ErrCorrupt):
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

// repairLog reduces a log in the catalog to the readable entries around appliedIndex. If hasLostRecords is set,
// the log's last records may be missing.
func (l *logStore) repairLog(g generation, appliedIndex uint64, hasLostRecords bool) error {
	log := l.catalog.Logs[g]
	// Such a record may have replaced the uncommitted entries before the state applied them.
	if hasLostRecords && appliedIndex > log.getCommitIndex() {
		log.setLastIndex(log.getCommitIndex())
	}
	lastApplied, firstUnapplied, err := (&shardLog{logs: l, generation: g}).findDamage(appliedIndex)
	if err != nil {
		return err
	}
	if firstUnapplied != 0 {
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
		entries, err := (&shardLog{logs: l, generation: g}).TryEntries(lastApplied+1, lastApplied+2, 0)
		if err != nil {
			return err
		}
		log.BaseIndex, log.BaseTerm = entries[0].Index, entries[0].Term
	case !isIncomplete:
		return nil
	}
	log.HardState.Commit, log.IsIncomplete = log.getCommitIndex(), log.IsIncomplete || isIncomplete
	log.staged = log.LogState
	return nil
}

// repairLogs reads all logs. Before it stores a change, it keeps a copy of the store.
func (s *Store) repairLogs() error {
	directory, isChanged := s.formatSetAsidePath("damaged"), s.hasLostRecords
	for generation, log := range s.logs.catalog.Logs {
		previous := log.LogState
		appliedIndex, err := s.options.ReadAppliedIndex(s.states.newShardState(generation))
		if err == nil {
			err = s.logs.repairLog(generation, appliedIndex, s.hasLostRecords)
		}
		if err == nil && log.BaseIndex != previous.BaseIndex {
			err = s.states.pinBaseIndex(generation, log.BaseIndex)
			s.options.Logger.Warn("discarding the damaged start of a log; audit replay needs these entries from another node or an archive",
				"shard", log.Shard, "first_index", previous.BaseIndex+1, "last_index", log.BaseIndex)
		}
		if err != nil {
			return err
		}
		if log.IsIncomplete {
			s.options.Logger.Warn("a damaged log may have lost its last entries; it is no voter, so do not start the node before recover apply",
				"shard", log.Shard, "last_index", log.LastIndex)
		}
		isChanged = isChanged || log.BaseIndex != previous.BaseIndex || log.LastIndex != previous.LastIndex || log.IsIncomplete != previous.IsIncomplete
	}
	if !isChanged {
		return nil
	}
	if err := s.copyStore(directory); err != nil {
		return err
	}
	s.options.Logger.Warn("kept a copy of the damaged data", "directory", directory)
	orphans, err := s.states.listOrphans(s.logs.catalog.Logs)
	if err != nil {
		return err
	}
	if s.hasLostRecords && len(orphans) > 0 {
		s.options.Logger.Warn("discarding states without a log; the record that created a shard may be damaged", "generations", orphans)
	}
	return s.logs.saveCatalog()
}

// setAsideIncompleteLogs keeps a node from running with a log that may lack an acknowledged entry, a vote or a membership
// change. The complete logs stay, because a recovery counts them as voters.
func (s *Store) setAsideIncompleteLogs() error {
	complete := maps.Clone(s.logs.catalog.Logs)
	maps.DeleteFunc(complete, func(_ generation, log *catalogLog) bool { return log.IsIncomplete })
	incompleteCount := len(s.logs.catalog.Logs) - len(complete)
	if incompleteCount == 0 {
		return nil
	}
	directory := s.formatSetAsidePath("store")
	if err := s.copyStore(directory); err != nil {
		return err
	}
	s.options.Logger.Error("set aside the shards whose logs are incomplete", "directory", directory, "shard_count", incompleteCount)
	s.logs.catalog.Logs = complete
	return s.logs.saveCatalog()
}

// copyStore is linkFiles, except that it copies the index files, which are overwritten in place. Only a
// complete copy gets the name directory.
func (s *Store) copyStore(directory string) error {
	temporary := filepath.Join(s.directory, incomingDirectoryName)
	if err := s.linkFiles(temporary); err != nil {
		return err
	}
	generations, err := s.logs.listFiles(indexSuffix)
	if err != nil {
		return err
	}
	logDirectory := filepath.Join(temporary, logDirectoryName)
	for _, number := range generations {
		source := s.logs.formatPath(number, indexSuffix)
		target := filepath.Join(logDirectory, filepath.Base(source))
		if err := s.fileSystem.Remove(target); err != nil {
			return err
		}
		if err := vfs.Copy(s.fileSystem, source, target); err != nil {
			return err
		}
	}
	if err := syncDirectory(s.fileSystem, logDirectory); err != nil {
		return err
	}
	if err := s.fileSystem.Rename(temporary, directory); err != nil {
		return err
	}
	return errors.Join(syncDirectory(s.fileSystem, s.options.DataDir), syncDirectory(s.fileSystem, s.directory))
}

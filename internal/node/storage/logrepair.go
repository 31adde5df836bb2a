package storage

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

// DiscardDamagedEntries reads the shard's whole log. If that finds damage in entries that the state has applied, it
// keeps a copy as SetAsideShard does, and makes the log start after them. Later damage is an error, but does
// not fail the store. It needs Options.ReadAppliedIndex, and nothing else may use the shard meanwhile.
func (s *Store) DiscardDamagedEntries(shard cluster.Shard) error {
	return s.runExclusive(func() error {
		opened := s.shards[shard]
		if opened == nil {
			return ErrClosed
		}
		damagedIndex, scanErr := opened.log.findLastDamagedIndex()
		appliedIndex, err := s.options.ReadAppliedIndex(opened.state)
		if err := cmp.Or(scanErr, err); err != nil || damagedIndex == 0 {
			return err
		}
		// The new base needs a term, so it is the first sound entry.
		if damagedIndex >= appliedIndex {
			return newCorruptionError("log entry %d is damaged, and the state at index %d needs it", damagedIndex, appliedIndex)
		}
		entries, err := opened.log.Entries(damagedIndex+1, damagedIndex+2, 0)
		if err != nil {
			return err
		}
		directory := s.formatSetAsidePath(fmt.Sprintf("shard-%d", shard))
		if err := s.linkFiles(directory); err != nil {
			return err
		}
		s.options.Logger.Warn("discarding the damaged start of a log", "shard", shard, "last_damaged_index", damagedIndex, "directory", directory)
		return s.moveBase(record{kind: recordMoveBase, generation: opened.log.generation, baseIndex: entries[0].Index, baseTerm: entries[0].Term})
	})
}

// findLastDamagedIndex returns zero if all entries can be read.
func (l *shardLog) findLastDamagedIndex() (damagedIndex uint64, err error) {
	state, err := l.Load()
	for index, count := state.BaseIndex+1, uint64(positionsPerRead); index <= state.LastIndex && err == nil; {
		switch entries, readErr := l.TryEntries(index, min(index+count, state.LastIndex+1), archiveRecordSize); {
		case !errors.Is(readErr, ErrCorrupt):
			index, count, err = index+uint64(len(entries)), min(2*count, positionsPerRead), readErr
		case count > 1:
			count = 1
		default:
			damagedIndex, index = index, index+1
		}
	}
	return damagedIndex, err
}

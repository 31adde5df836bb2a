package storage

import (
	"bytes"
	"cmp"
	"iter"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// isStateOfReplay reports whether a replay of the archives and of log gives the state's Options.ReadAmbiguousHead. Only
// OpenAndRepair tries that, because it starts at index 1.
func (s *Store) isStateOfReplay(log *wal.CatalogLog, opened *openedShard) bool {
	if s.options.Mode != OpenAndRepair || s.options.ReadAmbiguousHead == nil {
		return false
	}
	head, err := s.options.ReadAmbiguousHead(opened.state)
	if head == nil || err != nil {
		return false
	}
	s.options.Logger.Warn("replaying a log from index 1 to compare it with a state of an earlier release", "shard", log.Shard)
	replayedHead, err := s.computeReplayedHead(log, opened)
	if err != nil {
		s.options.Logger.Warn("could not replay a log", "shard", log.Shard, "reason", err)
	}
	return err == nil && bytes.Equal(head, replayedHead)
}

// computeReplayedHead requires that the state has applied an entry after the base of log.
func (s *Store) computeReplayedHead(log *wal.CatalogLog, opened *openedShard) ([]byte, error) {
	appliedIndex, readErr := s.readAppliedIndex(opened.state)
	last, err := opened.log.TryEntries(appliedIndex, appliedIndex+1, 0)
	if err := cmp.Or(readErr, err); err != nil {
		return nil, err
	}
	staged, err := s.StageState(log.Shard)
	if err != nil {
		return nil, err
	}
	defer staged.Abort()
	entries := ReadEntriesFromStart(s.readArchivesOfLog(log.Shard, log.LogState, 1), opened.log, log.BaseIndex, appliedIndex)
	if err := s.options.ReplayArchives(log.Shard, staged, entries, disk.LogState{BaseIndex: appliedIndex, BaseTerm: last[0].Term}); err != nil {
		return nil, err
	}
	return s.options.ReadAmbiguousHead(staged)
}

// ReadEntriesFromStart yields the entries of archives up to baseIndex, and then those of log up to lastIndex.
func ReadEntriesFromStart(archives iter.Seq2[disk.Entry, error], log disk.Log, baseIndex, lastIndex uint64) iter.Seq2[disk.Entry, error] {
	return func(yield func(disk.Entry, error) bool) {
		if baseIndex > 0 {
			for entry, err := range archives {
				if !yield(entry, err) || err != nil {
					return
				}
				if entry.Index == baseIndex {
					break
				}
			}
		}
		for index := baseIndex + 1; index <= lastIndex; index++ {
			entries, err := log.Entries(index, index+1, 0)
			if err != nil {
				yield(disk.Entry{}, err)
				return
			}
			if !yield(entries[0], nil) {
				return
			}
		}
	}
}

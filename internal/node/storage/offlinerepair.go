package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// This file implements OpenAndRepair.

// repairLogs reads all logs and states. Before it stores a change, it keeps a copy of the store.
func (s *Store) repairLogs() error {
	isChanged := s.hasLostRecords
	var truncated []*wal.CatalogLog
	for _, log := range s.logs.Catalog.Logs {
		previous := log.LogState
		if err := s.repairLog(log); err != nil {
			return err
		}
		isChanged = isChanged || log.BaseIndex != previous.BaseIndex || log.LastIndex != previous.LastIndex || log.IsIncomplete != previous.IsIncomplete
		if log.Untruncated != nil && log.LastIndex != previous.LastIndex {
			truncated = append(truncated, log)
		}
	}
	if !isChanged {
		return nil
	}
	directory := s.formatSetAsidePath("damaged")
	if err := s.closeStates(); err != nil {
		return err
	}
	if err := s.copyStore(directory); err != nil {
		return err
	}
	s.options.Logger.Warn("kept a copy of the damaged data", "directory", directory)
	orphans, err := s.listOrphans()
	if s.hasLostRecords && len(orphans) > 0 {
		s.options.Logger.Warn("discarding states without a log; the record that created a shard may be damaged", "states", orphans)
	}
	if err := cmp.Or(err, s.logs.SaveCatalog(), s.openStates()); err != nil {
		return err
	}
	for _, log := range truncated {
		if err := s.archiveCommittedEntries(log); err != nil {
			s.options.Logger.Warn("could not archive the intact entries of a damaged log", "shard", log.Shard, "error", err)
		}
	}
	return nil
}

// archiveCommittedEntries copies a truncated log to the first archive directory, for other nodes with earlier damage.
func (s *Store) archiveCommittedEntries(log *wal.CatalogLog) error {
	handle := s.shards[log.Shard].log
	ranges, err := handle.ListIntactRanges(log.GetCommitIndex())
	if err != nil || len(ranges) == 0 || len(s.options.ArchiveDirectories) == 0 {
		return err
	}
	if err := s.checkFreeSpace(ranges[0].Size, ranges[0].Size); err != nil {
		return err
	}
	return s.ArchiveRanges(handle, ranges, s.options.ArchiveDirectories[0])
}

// replayPastDamage takes the state past the log's damaged committed entries, as far as the archives have them.
// It returns the new applied index.
func (s *Store) replayPastDamage(shard cluster.Shard, appliedIndex uint64) (uint64, error) {
	for {
		index, term, err := s.logs.NewLog(s.shards[shard].log.Generation).FindBaseAfterUnappliedDamage(appliedIndex)
		if err != nil || index <= appliedIndex {
			return appliedIndex, err
		}
		if err := s.resetState(shard, disk.LogState{BaseIndex: index, BaseTerm: term}); err != nil {
			s.options.Logger.Warn("to keep the entries after a damaged one, add another node's archives and run inspect again",
				"shard", shard, "through_index", index, "reason", err)
			return appliedIndex, nil
		}
		//guard:reject I8 TestOfflineRepairThatSkipsAMembershipChangeLeavesNoVoter
		if s.maySkipMembershipChange(s.shards[shard].log, appliedIndex, index) {
			s.logs.Catalog.Logs[s.shards[shard].log.Generation].MarkIncomplete()
		}
		appliedIndex = index
	}
}

func (s *Store) repairLog(log *wal.CatalogLog) error {
	opened, previousBase := s.shards[log.Shard], log.BaseIndex
	verifyErr := opened.state.Verify(storefs.Pass{Pace: func(int) error { return nil }})
	appliedIndex, err := s.readAppliedIndex(opened.state)
	log.UndoTruncation()
	if err = cmp.Or(verifyErr, err); err == nil {
		appliedIndex, err = s.replayPastDamage(log.Shard, appliedIndex)
	}
	if opened = s.shards[log.Shard]; err == nil {
		err = s.logs.RepairLog(opened.log.Generation, appliedIndex, s.hasLostRecords)
	}
	if err == nil && log.BaseIndex != previousBase {
		err = opened.state.PinBaseIndex(log.BaseIndex)
		s.options.Logger.Warn(discardedStartMessage, "shard", log.Shard, "first_index", previousBase+1, "last_index", log.BaseIndex)
	}
	if damage := opened.state.GetDamage(); err == nil && damage != nil {
		s.options.Logger.Warn("computing a damaged state again from the archives and the log", "shard", log.Shard, "error", damage)
		if err := s.resetState(log.Shard, log.LogState); err != nil {
			s.options.Logger.Warn("could not replace a damaged state", "shard", log.Shard, "reason", err)
			log.MarkIncomplete()
		}
	}
	if log.IsIncomplete {
		s.options.Logger.Warn("a damaged replica may have lost its last entries; it is no voter, and the node does not start before recover apply",
			"shard", log.Shard, "last_index", log.LastIndex)
	}
	return err
}

// resetState sets the shard's state aside for the one at the base of log.
func (s *Store) resetState(shard cluster.Shard, log disk.LogState) error {
	staged, err := s.StageState(shard)
	if err != nil {
		return err
	}
	defer staged.Abort()
	if log.BaseIndex > 0 {
		if err := s.options.ReplayArchives(shard, staged, s.ReadArchives(shard), log); err != nil {
			return err
		}
	}
	return staged.Commit(log.BaseIndex)
}

// checkLogsAreComplete keeps a node from running with a log that may lack an acknowledged entry, a vote or a membership change.
func (s *Store) checkLogsAreComplete() error {
	if shards := s.ListIncompleteShards(); len(shards) > 0 {
		return fmt.Errorf("%w of shards %v", ErrIncompleteLogs, shards)
	}
	return nil
}

// ListIncompleteShards returns the shards whose logs have disk.LogState.IsIncomplete set, in ascending order.
func (s *Store) ListIncompleteShards() (shards []cluster.Shard) {
	for _, log := range s.logs.CloneCatalog().Logs {
		if log.IsIncomplete {
			shards = append(shards, log.Shard)
		}
	}
	slices.Sort(shards)
	return shards
}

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

var unpacedPass = storefs.Pass{Pace: func(int) error { return nil }}

// repairLogs reads all logs and states. Before it stores a change, it keeps a copy of the store.
func (s *Store) repairLogs() error {
	isChanged := s.hasLostRecords
	var truncated []*wal.CatalogLog
	replayedBases := make(map[cluster.Shard]disk.LogState)
	for _, log := range s.logs.Catalog.Logs {
		previous := log.LogState
		if replayed, err := s.repairLog(log); err != nil {
			return err
		} else if replayed.BaseIndex != 0 {
			replayedBases[log.Shard] = replayed
		}
		isChanged = isChanged || log.BaseIndex != previous.BaseIndex || log.LastIndex != previous.LastIndex || log.IsIncomplete != previous.IsIncomplete
		if log.Untruncated != nil && log.LastIndex != previous.LastIndex {
			truncated = append(truncated, log)
		}
	}
	if !isChanged {
		return nil
	}
	if err := s.closeStates(); err != nil {
		return err
	}
	if s.options.Overlay == nil {
		directory := s.formatQuarantinePath("damaged")
		if err := s.copyStore(directory); err != nil {
			return err
		}
		s.options.Logger.Warn("kept a copy of the damaged data", "directory", directory)
	}
	orphans, err := s.listOrphans()
	if s.hasLostRecords && len(orphans) > 0 {
		s.options.Logger.Warn("discarding states without a log; the record that created a shard may be damaged", "states", orphans)
	}
	if err := cmp.Or(err, s.logs.SaveCatalog(), s.openStates()); err != nil {
		return err
	}
	// A state that has passed the damage hides what its replica skipped, so it follows the catalog with IsIncomplete. After
	// a crash, the earlier state precedes the log's base. That is damage, and is repaired again.
	for shard, replayed := range replayedBases {
		if err := s.resetState(shard, replayed); err != nil {
			return err
		}
	}
	for _, log := range truncated {
		if err := s.archiveCommittedEntries(log); err != nil {
			s.options.Logger.Warn("could not archive the intact entries of a damaged log", "shard", log.Shard, "error", err)
		}
	}
	return nil
}

// archiveCommittedEntries copies a truncated log to Options.SalvageDirectory, for other nodes with earlier damage.
func (s *Store) archiveCommittedEntries(log *wal.CatalogLog) error {
	handle := s.shards[log.Shard].log
	ranges, err := handle.ListIntactRanges(log.GetCommitIndex())
	if err != nil || len(ranges) == 0 || s.options.SalvageDirectory == "" {
		return err
	}
	if err := s.checkFreeSpace(ranges[0].Size, ranges[0].Size); err != nil {
		return err
	}
	s.options.Logger.Warn("writing the intact entries of a damaged log as archives, which can complete another node's log",
		"shard", log.Shard, "directory", s.options.SalvageDirectory)
	return s.ArchiveRanges(handle, ranges, s.options.SalvageDirectory)
}

// replayPastDamage returns the last base after damaged, unapplied entries whose state the archives give, or the zero
// value. It leaves the shard's state unchanged.
func (s *Store) replayPastDamage(shard cluster.Shard, appliedIndex uint64) (replayed disk.LogState, _ error) {
	for {
		index, term, err := s.logs.NewLog(s.shards[shard].log.Generation).FindBaseAfterUnappliedDamage(appliedIndex)
		if err != nil || index <= appliedIndex {
			return replayed, err
		}
		next := disk.LogState{BaseIndex: index, BaseTerm: term}
		if err := s.replayState(shard, next, func(disk.StagedState) error { return nil }); err != nil {
			s.options.Logger.Warn("to keep the entries after a damaged one, add another node's archives and run inspect again",
				"shard", shard, "through_index", index, "reason", err)
			return replayed, nil
		}
		//guard:reject I8 TestOfflineRepairThatSkipsAMembershipChangeLeavesNoVoter
		if s.maySkipMembershipChange(s.shards[shard].log, appliedIndex, index) {
			s.logs.Catalog.Logs[s.shards[shard].log.Generation].MarkIncomplete()
		}
		replayed, appliedIndex = next, index
	}
}

// repairLog returns the result of replayPastDamage.
func (s *Store) repairLog(log *wal.CatalogLog) (replayed disk.LogState, _ error) {
	opened, previousBase := s.shards[log.Shard], log.BaseIndex
	verifyErr := opened.state.Verify(unpacedPass)
	appliedIndex, err := s.readAppliedIndex(opened.state)
	log.UndoTruncation()
	if err = cmp.Or(verifyErr, err); err == nil {
		replayed, err = s.replayPastDamage(log.Shard, appliedIndex)
	}
	if err == nil {
		err = s.logs.RepairLog(opened.log.Generation, max(appliedIndex, replayed.BaseIndex), s.hasLostRecords)
	}
	keepsState := replayed.BaseIndex == 0
	if err == nil && log.BaseIndex != previousBase {
		if keepsState {
			err = opened.state.PinBaseIndex(log.BaseIndex)
		}
		s.options.Logger.Warn(discardedStartMessage, "shard", log.Shard, "first_index", previousBase+1, "last_index", log.BaseIndex)
	}
	if damage := opened.state.GetDamage(); err == nil && keepsState && damage != nil {
		s.options.Logger.Warn("computing a damaged state again from the archives and the log", "shard", log.Shard, "error", damage)
		if err := s.resetState(log.Shard, log.LogState); err != nil {
			s.options.Logger.Warn("could not replace a damaged state", "shard", log.Shard, "reason", err)
			log.MarkIncomplete()
		}
	}
	if log.IsIncomplete {
		s.options.Logger.Warn("a damaged replica may have lost its last entries, and is no voter",
			"shard", log.Shard, "last_index", log.LastIndex)
	}
	return replayed, err
}

// resetState quarantines the shard's state and installs the one at the base of log.
func (s *Store) resetState(shard cluster.Shard, log disk.LogState) error {
	return s.replayState(shard, log, func(staged disk.StagedState) error { return staged.Commit(log.BaseIndex) })
}

// replayState passes the state at the base of log to use, and discards it unless use commits it.
func (s *Store) replayState(shard cluster.Shard, log disk.LogState, use func(disk.StagedState) error) error {
	staged, err := s.StageState(shard)
	if err != nil {
		return err
	}
	defer staged.Abort()
	if log.BaseIndex > 0 {
		if err := s.options.ReplayArchives(shard, staged, s.readArchivesOfLog(shard, log, 1), log); err != nil {
			return err
		}
	}
	return use(staged)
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

// VisitTruncatedEntries passes visit the readable entries that OpenAndRepair has truncated from the shard's log.
func (s *Store) VisitTruncatedEntries(shard cluster.Shard, visit func(disk.Entry)) error {
	opened, err := s.getShard(shard)
	if err != nil {
		return err
	}
	return opened.log.VisitTruncatedEntries(visit)
}

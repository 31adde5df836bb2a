package storage

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// This file implements OpenAndRepair.

// repairLogs reads all logs and states. Before it stores a change, it keeps a copy of the store.
func (s *Store) repairLogs() error {
	isChanged := s.hasLostRecords
	for _, log := range s.logs.Catalog.Logs {
		previous := log.LogState
		if err := s.repairLog(log); err != nil {
			return err
		}
		isChanged = isChanged || log.BaseIndex != previous.BaseIndex || log.LastIndex != previous.LastIndex || log.IsIncomplete != previous.IsIncomplete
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
	return cmp.Or(err, s.logs.SaveCatalog(), s.openStates())
}

func (s *Store) repairLog(log *wal.CatalogLog) error {
	opened, previousBase := s.shards[log.Shard], log.BaseIndex
	verifyErr := opened.state.Verify(func(int) error { return nil })
	appliedIndex, err := s.readAppliedIndex(opened.state)
	if err = cmp.Or(verifyErr, err); err == nil {
		err = s.logs.RepairLog(opened.log.Generation, appliedIndex, s.hasLostRecords)
	}
	if err == nil && log.BaseIndex != previousBase {
		err = opened.state.PinBaseIndex(log.BaseIndex)
		s.options.Logger.Warn(discardedStartMessage, "shard", log.Shard, "first_index", previousBase+1, "last_index", log.BaseIndex)
	}
	if damage := opened.state.GetDamage(); err == nil && damage != nil {
		s.options.Logger.Warn("computing a damaged state again from the archives and the log", "shard", log.Shard, "error", damage)
		if err := s.resetState(log); err != nil {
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

// resetState sets the log's state aside for the one at the log's base.
func (s *Store) resetState(log *wal.CatalogLog) error {
	staged, err := s.StageState(log.Shard)
	if err != nil {
		return err
	}
	defer staged.Abort()
	if log.BaseIndex > 0 {
		if err := s.options.ReplayArchives(log.Shard, staged, s.ReadArchives(log.Shard), log.LogState); err != nil {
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

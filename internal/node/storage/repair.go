package storage

import (
	"cmp"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

const discardedStartMessage = "discarding the damaged start of a log; audit replay needs these entries from another node or an archive"

// RepairShard prepares the disk of a stopped replica for its restart. It completes the queued appends, and invalidates the
// log's handle for ArchiveLog. If a read has met a damaged entry, it moves the log's base past that entry or, if the entry
// may be uncommitted or that may skip a membership change, quarantines the shard.
// The state counts as damaged if it has not applied the log up to the new base.
func (s *Store) RepairShard(shard cluster.Shard) error {
	return s.runExclusive(func() error {
		opened := s.shards[shard]
		switch plan, err := s.planRepair(opened); {
		case err != nil:
			return err
		case !plan.keepsReplica:
			return s.quarantineShard(shard)
		case plan.baseIndex > plan.stored.BaseIndex:
			s.options.Logger.Warn(discardedStartMessage, "shard", shard, "first_index", plan.stored.BaseIndex+1, "last_index", plan.baseIndex)
			return s.discardEntries(shard, plan.baseIndex, plan.baseTerm, plan.appliedIndex)
		}
		s.registerShard(shard, opened.log.Generation, opened.state)
		return nil
	})
}

// A repairPlan holds the new base of a log, which is valid if keepsReplica is set.
type repairPlan struct {
	stored                            disk.LogState
	appliedIndex, baseIndex, baseTerm uint64
	keepsReplica                      bool
}

// planRepair completes the queued appends first.
func (s *Store) planRepair(opened *openedShard) (plan repairPlan, err error) {
	var loadErr, readErr error
	commitErr := s.completeAppends(opened.log)
	plan.stored, loadErr = opened.log.Load()
	plan.appliedIndex, readErr = s.readAppliedIndex(opened.state)
	plan.baseIndex, plan.baseTerm, plan.keepsReplica, err = opened.log.FindBaseAfterDamage(plan.appliedIndex)
	//guard:require I8 TestNoVoterSkipsAMembershipChange only=maySkipMembershipChange
	plan.keepsReplica = plan.keepsReplica && !s.maySkipMembershipChange(opened.log, plan.appliedIndex, plan.baseIndex)
	return plan, cmp.Or(commitErr, loadErr, readErr, err)
}

// maySkipMembershipChange reports whether the entries up to baseIndex may hold a membership change that the log's metadata
// lacks. A replica that continued after them would count the votes of an outdated membership.
func (s *Store) maySkipMembershipChange(handle *wal.Log, appliedIndex, baseIndex uint64) bool {
	log := s.logs.CloneCatalog().Logs[handle.Generation]
	changeIndex := min(log.LastChangeIndex, baseIndex)
	// A replica stores a change before its state applies that entry.
	return changeIndex > max(appliedIndex, log.BaseIndex) && changeIndex > s.options.DecodeMembershipIndex(log.Metadata)
}

func (s *Store) completeAppends(log *wal.Log) error {
	return s.logs.Commit(wal.Record{Kind: wal.RecordAppend, Generation: log.Generation})
}

// RebuildLogIndex repairs the index file of a stopped replica's log, so that RepairShard drops no entry for that damage.
func (s *Store) RebuildLogIndex(shard cluster.Shard) error {
	opened, err := s.getShard(shard)
	if err != nil {
		return err
	}
	if err := s.completeAppends(opened.log); err != nil {
		return err
	}
	return opened.log.RebuildIndex()
}

// ListDroppedRanges returns the intact, committed entries that RepairShard would drop from a stopped replica's log.
func (s *Store) ListDroppedRanges(shard cluster.Shard) ([]wal.EntryRange, error) {
	opened, err := s.getShard(shard)
	if err != nil || opened.log.GetDamage() == nil {
		return nil, err
	}
	plan, err := s.planRepair(opened)
	if err != nil {
		return nil, err
	}
	if !plan.keepsReplica {
		return s.ListCommittedRanges(shard)
	}
	return opened.log.ListIntactRanges(plan.baseIndex)
}

// ListCommittedRanges returns the intact, committed entries of a stopped replica's log. It does not need the state.
func (s *Store) ListCommittedRanges(shard cluster.Shard) ([]wal.EntryRange, error) {
	opened, err := s.getShard(shard)
	if err != nil {
		return nil, err
	}
	plan, err := s.planRepair(opened)
	if err != nil {
		return nil, err
	}
	return opened.log.ListIntactRanges(min(max(plan.stored.HardState.Commit, plan.appliedIndex), plan.stored.LastIndex))
}

// discardEntries keeps a copy of the shard, and drops its entries up to baseIndex.
func (s *Store) discardEntries(shard cluster.Shard, baseIndex, baseTerm, appliedIndex uint64) error {
	opened := s.shards[shard]
	//guard:require I8 TestDamagedCommittedEntryKeepsTheVoter
	if appliedIndex >= baseIndex {
		if err := opened.state.PinBaseIndex(baseIndex); err != nil {
			return err
		}
	}
	directory, err := s.closeAndCopyShard(shard)
	if err != nil {
		return err
	}
	s.options.Logger.Warn("kept a copy of the damaged data", "shard", shard, "directory", directory)
	if err := opened.log.MoveBase(baseIndex, baseTerm); err != nil {
		return err
	}
	return s.reopenGeneration(shard, opened.log.Generation, baseIndex)
}

// reopenGeneration requires that the shard's state is closed.
func (s *Store) reopenGeneration(shard cluster.Shard, g wal.Generation, baseIndex uint64) error {
	state, err := s.engine.Open(locateState(s.directory, shard, g), baseIndex)
	if err == nil {
		s.registerShard(shard, g, state)
	}
	return err
}

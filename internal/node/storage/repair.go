package storage

import (
	"cmp"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

const discardedStartMessage = "discarding the damaged start of a log; audit replay needs these entries from another node or an archive"

// RepairShard prepares the disk of a stopped replica for its restart. It completes the queued appends, and invalidates the
// log's handle for ArchiveLog. If a read has met a damaged entry, it moves the log's base past that entry or, if the entry
// may be uncommitted, sets the shard aside. The state counts as damaged if it has not applied the log up to the new base.
func (s *Store) RepairShard(shard cluster.Shard) error {
	return s.runExclusive(func() error {
		opened := s.shards[shard]
		g := opened.log.Generation
		commitErr := s.logs.Commit(wal.Record{Kind: wal.RecordAppend, Generation: g})
		stored, loadErr := opened.log.Load()
		appliedIndex, readErr := s.readAppliedIndex(opened.state)
		switch baseIndex, baseTerm, isFound, err := opened.log.FindBaseAfterDamage(appliedIndex); {
		case cmp.Or(commitErr, loadErr, readErr, err) != nil:
			return cmp.Or(commitErr, loadErr, readErr, err)
		case !isFound:
			return s.setAsideShard(shard)
		case baseIndex > stored.BaseIndex:
			s.options.Logger.Warn(discardedStartMessage, "shard", shard, "first_index", stored.BaseIndex+1, "last_index", baseIndex)
			return s.discardEntries(shard, baseIndex, baseTerm, appliedIndex)
		}
		s.registerShard(shard, g, opened.state)
		return nil
	})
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
	return s.reopenShard(shard, baseIndex)
}

// reopenShard requires that the shard's state is closed.
func (s *Store) reopenShard(shard cluster.Shard, baseIndex uint64) error {
	g := s.shards[shard].log.Generation
	state, err := s.engine.Open(locateState(s.directory, shard, g), baseIndex)
	if err == nil {
		s.registerShard(shard, g, state)
	}
	return err
}

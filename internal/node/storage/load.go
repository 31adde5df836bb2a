package storage

import (
	"cmp"
	"errors"
	"path/filepath"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// loadShards opens the existing data, and upgrades it to wal.FormatVersion.
func (s *Store) loadShards(found *wal.Anchor) error {
	err := s.load(found)
	// Without one of these errors, an invalid record is an interrupted write, after which nothing was acknowledged.
	if s.options.Mode == OpenAndRepair && (errors.Is(err, wal.ErrLostRecords) || errors.Is(err, errAnchorMismatch)) {
		s.hasLostRecords = true
		err = s.load(found)
	}
	// A backup without replicas does not open with disk.TrustRestored.
	if err == nil && found == nil && len(s.shards) == 0 && !s.hasLostRecords {
		err = errors.Join(s.markRebuilding(), s.logs.SaveNewStoreID())
	}
	if err == nil && s.options.Mode == OpenAndRepair {
		err = s.repairLogs()
	}
	if err == nil && s.options.Mode == OpenOrReplace {
		//guard:effect I8 TestRepairKeepsTheIntactPartOfALog
		err = s.checkLogsAreComplete()
	}
	if err == nil {
		err = s.completeUpgrade()
	}
	if err != nil {
		return err
	}
	return s.removeOrphans()
}

// load opens the existing data and compares it with found, which may be nil.
func (s *Store) load(found *wal.Anchor) error {
	hasGap, loadErr := false, s.logs.Load()
	// Without an anchor nothing shows that an invalid record was never acknowledged.
	mayHaveGap := s.hasLostRecords || s.options.Mode == OpenAndRepair && found == nil
	if mayHaveGap && (loadErr == nil || errors.Is(loadErr, wal.ErrLostRecords)) {
		hasGap, loadErr = s.logs.ReplayPastDamage()
		s.hasLostRecords = s.hasLostRecords || hasGap
	}
	if err := s.checkClusterID(); err != nil {
		return err
	}
	if loadErr != nil {
		return loadErr
	}
	if s.lacksClusterID() {
		if err := s.checkOrigin(found != nil); err != nil {
			return err
		}
	}
	loaded, isRestored := s.logs.Catalog, found == nil && len(s.logs.Catalog.Logs) > 0
	if found == nil {
		found = &wal.Anchor{}
	}
	if found.StoreID != (wal.StoreID{}) && found.StoreID != loaded.StoreID {
		return storefs.NewCorruptionError("%w: it has store ID %x, but the anchor has %x", errAnchorMismatch, loaded.StoreID, found.StoreID)
	}
	if found.Sequence > loaded.EndPosition && !hasGap {
		return storefs.NewCorruptionError("%w: its log ends at position %d, but the anchor has %d", errAnchorMismatch, loaded.EndPosition, found.Sequence)
	}
	switch {
	//guard:reject I8 TestDataWithoutAnchorStaysRestoredUntilConfirmed
	case isRestored:
		s.trust = disk.TrustRestored
	case found.ProvenBoot == s.hashBootID():
		s.trust = disk.TrustProven
	default:
		s.trust = disk.TrustUnproven
	}
	// Only an anchor of this boot shows where the log ended.
	//guard:reject I8 TestDamagedEndOfUnknownLengthQuarantinesTheStore only=HasDamagedEnd
	if s.logs.HasDamagedEnd() && s.trust != disk.TrustProven && !s.hasLostRecords {
		return storefs.NewCorruptionError("%w: the log is damaged up to its last known position %d", wal.ErrLostRecords, loaded.EndPosition)
	}
	if err := s.loadStates(); err != nil {
		return err
	}
	return s.logs.SyncTail(min(found.Sequence, loaded.EndPosition))
}

// loadStates migrates and opens the states, and compares them with their logs.
func (s *Store) loadStates() error {
	// This precedes the first write, because an interrupted installation may have filled the disk.
	err := errors.Join(s.closeStates(), s.fileSystem.RemoveAll(filepath.Join(s.directory, incomingDirectoryName)))
	if err == nil {
		err = s.migrateStates()
	}
	if err == nil {
		err = s.openStates()
	}
	for _, opened := range s.shards {
		err = cmp.Or(err, s.checkLogContinuesState(opened), opened.log.RecheckDamage(s.logs.Catalog.Logs[opened.log.Generation].DamagedIndex))
	}
	return err
}

// openStates opens the state of each log. The previous states must be closed.
func (s *Store) openStates() error {
	var openings errgroup.Group
	openings.SetLimit(maxConcurrentStates)
	clear(s.shards)
	for generation, log := range s.logs.Catalog.Logs {
		openings.Go(func() error {
			state, err := s.engine.Open(locateState(s.directory, log.Shard, generation), log.BaseIndex)
			if err != nil {
				return err
			}
			s.mutex.Lock()
			defer s.mutex.Unlock()
			s.registerShard(log.Shard, generation, state)
			return nil
		})
	}
	return openings.Wait()
}

// listOrphans returns the directories of the states that have no log.
func (s *Store) listOrphans() ([]string, error) {
	isUsed := map[string]bool{}
	for generation, log := range s.logs.Catalog.Logs {
		isUsed[filepath.Base(locateState(s.directory, log.Shard, generation).Directory)] = true
	}
	names, err := storefs.ListDirectory(s.fileSystem, filepath.Join(s.directory, statesDirectoryName))
	return slices.DeleteFunc(names, func(name string) bool { return isUsed[name] }), err
}

// removeOrphans removes the states that an interrupted installation or deletion left behind. It syncs,
// because the generation of an unfinished installation is used again.
func (s *Store) removeOrphans() error {
	directory := filepath.Join(s.directory, statesDirectoryName)
	names, err := s.listOrphans()
	for _, name := range names {
		err = errors.Join(err, s.fileSystem.RemoveAll(filepath.Join(directory, name)), storefs.SyncDirectory(s.fileSystem, directory))
	}
	return err
}

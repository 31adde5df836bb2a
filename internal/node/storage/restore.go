package storage

import (
	"cmp"
	"errors"
	"io/fs"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// A running node quarantines damaged data, and expects its peers to replace it. In this file, OpenAndRepair restores
// the data that they have not replaced, so that a start before a recovery loses nothing. It takes a quarantined replica
// if mayNeedReplica and isLogBehind hold.

// The prefixes of the subjects of formatQuarantinePath whose directories have the layout of the store directory.
const storeCopyPrefix, shardCopyPrefix = "store-", "shard-"

// emptyStoreSubject is the subject of a store that restoreQuarantinedStore has replaced.
const emptyStoreSubject = "empty"

const (
	unusableCopyMessage = "cannot use a copy that was set aside"
	restoredCopyMessage = "using the data that the node had set aside"
)

// A quarantinedCopy is a directory in DataDir with the layout of the store directory.
type quarantinedCopy struct {
	directory string
	catalog   *wal.Catalog
	replaced  replacedList
}

func (c quarantinedCopy) isShard() bool {
	return strings.HasPrefix(filepath.Base(c.directory), quarantinePrefix+shardCopyPrefix)
}

func (c quarantinedCopy) isReplaced(shard cluster.Shard) bool {
	return c.replaced.hasReplica(filepath.Base(c.directory), shard)
}

// hasAnyShard reports whether matches holds for a shard of which c has a replica.
func (c quarantinedCopy) hasAnyShard(matches func(quarantinedCopy, cluster.Shard) bool) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(c.catalog.Logs)), func(log *wal.CatalogLog) bool { return matches(c, log.Shard) })
}

// listQuarantinedNames returns the names of the copies whose subject starts with one of prefixes, the newest of each subject first.
func (s *Store) listQuarantinedNames(prefixes ...string) ([]string, error) {
	names, err := storefs.ListDirectory(s.fileSystem, s.options.DataDir)
	slices.Sort(names)
	slices.Reverse(names)
	return slices.DeleteFunc(names, func(name string) bool {
		return !slices.ContainsFunc(prefixes, func(prefix string) bool { return strings.HasPrefix(name, quarantinePrefix+prefix) })
	}), err
}

// listQuarantinedCopies returns those of listQuarantinedNames whose catalog is readable and names no other cluster.
func (s *Store) listQuarantinedCopies(prefixes ...string) (copies []quarantinedCopy, _ error) {
	names, listErr := s.listQuarantinedNames(prefixes...)
	replaced, err := s.readReplacedLists()
	for _, name := range names {
		directory := filepath.Join(s.options.DataDir, name)
		if catalog, err := wal.ReadCatalog(s.fileSystem, filepath.Join(directory, logDirectoryName)); err != nil {
			s.options.Logger.Warn(unusableCopyMessage, "directory", directory, "error", err)
		} else if catalog.ClusterID == (cluster.ID{}) || catalog.ClusterID == s.options.ClusterID {
			dropped, readErr := s.readReplacedList(directory)
			copies, listErr = append(copies, quarantinedCopy{directory, catalog, slices.Concat(replaced, dropped)}), cmp.Or(listErr, readErr)
		}
	}
	return copies, cmp.Or(listErr, err)
}

// mayNeedReplica reports whether the node has neither replaced nor dropped copied's replica of shard.
// Earlier releases wrote no replacedList, so a finished rebuild shows that too for a copy that it does not name.
func (s *Store) mayNeedReplica(copied quarantinedCopy, shard cluster.Shard) bool {
	return !copied.isReplaced(shard) && (!s.hadAllReplicas || copied.replaced.hasAnyReplica(filepath.Base(copied.directory)))
}

// isLogBehind reports whether own, which may be nil, lacks entries of the quarantined log copied that may be committed. As in
// a recovery's plan, the term of the last entry precedes the length, because a log that a recovery has abandoned can be longer.
func isLogBehind(own, copied *wal.CatalogLog) bool {
	if own == nil {
		return copied.LastIndex > 0
	}
	term := max(own.BaseTerm, own.LastTerm)
	switch {
	//guard:reject I8 TestRepairPrefersARecoveredLogToAQuarantinedAbandonedOne
	case term > getMaxLastTerm(copied):
		return false
	case max(copied.BaseTerm, copied.LastTerm) > getMaxLastTerm(own) && copied.DamagedIndex == 0:
		return true
	}
	return own.LastIndex < copied.GetCommitIndex() && term <= copied.HardState.Term ||
		own.LastIndex < copied.LastIndex && term == copied.LastTerm && copied.DamagedIndex == 0
}

// getMaxLastTerm returns the term of log's last entry, or an upper bound. The BaseTerm of an incomplete log may be too low.
func getMaxLastTerm(log *wal.CatalogLog) uint64 {
	switch {
	case log.LastIndex > log.BaseIndex && log.LastTerm != 0:
		return log.LastTerm
	case log.LastIndex == log.BaseIndex && !log.IsIncomplete:
		return log.BaseTerm
	}
	return max(log.BaseTerm, log.HardState.Term)
}

// restoreQuarantinedStore reverts quarantineStore if the store has received no entry since, which needs no space. It removes the
// anchor, which is that of the empty store, so the data opens with disk.TrustRestored.
func (s *Store) restoreQuarantinedStore() error {
	copies, err := s.listQuarantinedCopies(storeCopyPrefix)
	if err != nil {
		return err
	}
	for _, copied := range copies {
		if copied.hasAnyShard(quarantinedCopy.isReplaced) {
			continue
		}
		exists, err := storefs.CheckExists(s.fileSystem, s.directory)
		if err != nil || exists && s.mayHaveHadEntries() {
			return err
		}
		if err := s.fileSystem.Remove(s.options.AnchorFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if exists {
			err = s.moveDirectory(s.directory, s.formatQuarantinePath(emptyStoreSubject))
		}
		if err != nil {
			return err
		}
		s.options.Logger.Warn(restoredCopyMessage, "directory", copied.directory)
		if err := s.moveDirectory(copied.directory, s.directory); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveHadEntries reports whether the stored logs have an entry, have all been deleted, or cannot be loaded.
func (s *Store) mayHaveHadEntries() bool {
	logs := wal.NewStore(s.fileSystem, filepath.Join(s.directory, logDirectoryName), s.sizes.log, s.failure)
	return logs.Load() != nil || logs.HasDamagedEnd() || len(logs.Catalog.Logs) == 0 && logs.Catalog.LastGeneration > 0 ||
		slices.ContainsFunc(slices.Collect(maps.Values(logs.Catalog.Logs)), func(log *wal.CatalogLog) bool { return log.LastIndex > 0 })
}

// restoreQuarantinedShards reverts each RepairShard and QuarantineDamagedShard that has left its shard without a usable replica.
// It does not save the catalog.
func (s *Store) restoreQuarantinedShards() (isChanged bool, _ error) {
	copies, listErr := s.listQuarantinedCopies(shardCopyPrefix)
	isRebuilding, err := s.IsRebuilding()
	if err := cmp.Or(listErr, err); err != nil {
		return false, err
	}
	s.hadAllReplicas = !isRebuilding && s.logs.Catalog.LastGeneration > 0 && s.trust != disk.TrustRestored
	// RestoreLog adds only segments before the store's first, so an older copy would keep a later one's out.
	slices.SortStableFunc(copies, func(a, b quarantinedCopy) int { return cmp.Compare(b.catalog.EndPosition, a.catalog.EndPosition) })
	for _, copied := range copies {
		for g, log := range copied.catalog.Logs {
			isNeeded := copied.catalog.StoreID == s.logs.Catalog.StoreID && s.needsEarlierBase(g, log) ||
				s.isSuccessorOf(copied) && s.logs.Catalog.Logs[g] == nil && s.mayNeedReplica(copied, log.Shard) && isLogBehind(s.findCatalogLog(log.Shard), log)
			if !isNeeded {
				continue
			}
			if err := s.restoreShard(copied, g); err != nil {
				return false, err
			}
			isChanged = true
		}
	}
	return isChanged, nil
}

// isSuccessorOf reports whether the store is known to continue the log positions and generations of copied. A backup has the store ID
// of the copies that were made after it.
func (s *Store) isSuccessorOf(copied quarantinedCopy) bool {
	return copied.catalog.StoreID == s.logs.CloneCatalog().StoreID && s.trust != disk.TrustRestored
}

// hasMovedBase reports whether log, which may be nil, is earlier's with a later base.
func hasMovedBase(log, earlier *wal.CatalogLog) bool {
	return log != nil && log.Shard == earlier.Shard && log.BaseIndex > earlier.BaseIndex && log.BaseIndex <= earlier.LastIndex
}

// needsEarlierBase reports whether the log of g has moved its base within earlier, and has no state that continues with it.
func (s *Store) needsEarlierBase(g wal.Generation, earlier *wal.CatalogLog) bool {
	log := s.logs.Catalog.Logs[g]
	if !hasMovedBase(log, earlier) {
		return false
	}
	state := s.shards[log.Shard].state
	return cmp.Or(state.Verify(unpacedPass), state.GetDamage()) != nil &&
		s.replayState(log.Shard, log.LogState, func(disk.StagedState) error { return nil }) != nil
}

// restoreShard links the files of copied, so it can be repeated after a crash.
func (s *Store) restoreShard(copied quarantinedCopy, g wal.Generation) error {
	shard := copied.catalog.Logs[g].Shard
	s.options.Logger.Warn(restoredCopyMessage, "shard", shard, "directory", copied.directory)
	if opened := s.shards[shard]; opened != nil {
		if err := opened.state.Close(); err != nil {
			return err
		}
	}
	location := locateState(s.directory, shard, g)
	if err := s.quarantineState(shard, location.Directory); err != nil {
		return err
	}
	if err := errors.Join(storefs.LinkTree(s.fileSystem, locateState(copied.directory, shard, g).Directory, location.Directory),
		s.logs.RestoreLog(filepath.Join(copied.directory, logDirectoryName), copied.catalog, g)); err != nil {
		return err
	}
	return s.reopenGeneration(shard, g, s.logs.Catalog.Logs[g].BaseIndex)
}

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
// the data that they have not replaced, so that a start before a recovery loses nothing.

// A quarantinedCopy is a directory in DataDir with the layout of the store directory.
type quarantinedCopy struct {
	directory string
	catalog   *wal.Catalog
}

// listQuarantinedCopies returns the copies whose subject starts with prefix and whose catalog is readable, the newest of each subject first.
func (s *Store) listQuarantinedCopies(prefix string) (copies []quarantinedCopy, _ error) {
	names, err := storefs.ListDirectory(s.fileSystem, s.options.DataDir)
	slices.Sort(names)
	for _, name := range slices.Backward(names) {
		if !strings.HasPrefix(name, quarantinePrefix+prefix) {
			continue
		}
		directory := filepath.Join(s.options.DataDir, name)
		if catalog, err := wal.ReadCatalog(s.fileSystem, filepath.Join(directory, logDirectoryName)); err == nil {
			copies = append(copies, quarantinedCopy{directory, catalog})
		} else {
			s.options.Logger.Warn("cannot use a copy that was set aside", "directory", directory, "error", err)
		}
	}
	return copies, err
}

// restoreQuarantinedStore reverts quarantineStore if the store has received no entry since. It removes the anchor, which
// is that of the empty store, so the data opens with disk.TrustRestored.
func (s *Store) restoreQuarantinedStore() error {
	copies, err := s.listQuarantinedCopies("store-")
	if err != nil {
		return err
	}
	for _, copied := range copies {
		if id := copied.catalog.ClusterID; id != (cluster.ID{}) && id != s.options.ClusterID {
			continue
		}
		exists, err := storefs.CheckExists(s.fileSystem, s.directory)
		if err != nil || exists && s.mayHaveEntries() {
			return err
		}
		if err := s.fileSystem.Remove(s.options.AnchorFile); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if exists {
			err = s.moveDirectory(s.directory, s.formatQuarantinePath("empty"))
		}
		if err != nil {
			return err
		}
		s.options.Logger.Warn("using the data that the node had set aside", "directory", copied.directory)
		if err := s.moveDirectory(copied.directory, s.directory); err != nil {
			return err
		}
	}
	return nil
}

// mayHaveEntries reports whether the stored logs have an entry, or cannot be loaded.
func (s *Store) mayHaveEntries() bool {
	logs := wal.NewStore(s.fileSystem, filepath.Join(s.directory, logDirectoryName), s.sizes.log, s.failure)
	return logs.Load() != nil || logs.HasDamagedEnd() ||
		slices.ContainsFunc(slices.Collect(maps.Values(logs.Catalog.Logs)), func(log *wal.CatalogLog) bool { return log.LastIndex > 0 })
}

// restoreQuarantinedShards reverts each RepairShard and QuarantineDamagedShard that has left its shard without a usable replica.
// It does not save the catalog.
func (s *Store) restoreQuarantinedShards() (isChanged bool, _ error) {
	copies, listErr := s.listQuarantinedCopies("shard-")
	unreplaced, err := s.listUnreplacedCopies()
	if err := cmp.Or(listErr, err); err != nil {
		return false, err
	}
	for _, copied := range copies {
		for g, log := range copied.catalog.Logs {
			isNeeded := copied.catalog.StoreID == s.logs.Catalog.StoreID && (s.needsEarlierBase(g, log) ||
				slices.Contains(unreplaced, filepath.Base(copied.directory)) && s.isBehindDeletedLog(g, log))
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

// needsEarlierBase reports whether the log of g has moved its base within earlier, and has no state that continues with it.
func (s *Store) needsEarlierBase(g wal.Generation, earlier *wal.CatalogLog) bool {
	log := s.logs.Catalog.Logs[g]
	if log == nil || log.BaseIndex <= earlier.BaseIndex || log.BaseIndex > earlier.LastIndex {
		return false
	}
	state := s.shards[log.Shard].state
	return cmp.Or(state.Verify(unpacedPass), state.GetDamage()) != nil &&
		s.replayState(log.Shard, log.LogState, func(disk.StagedState) error { return nil }) != nil
}

// isBehindDeletedLog reports whether g is deleted, and its shard's current log, if any, lacks committed entries of deleted.
func (s *Store) isBehindDeletedLog(g wal.Generation, deleted *wal.CatalogLog) bool {
	opened := s.shards[deleted.Shard]
	if opened == nil {
		return true
	}
	log := s.logs.Catalog.Logs[opened.log.Generation]
	return opened.log.Generation != g && log.LastIndex < deleted.GetCommitIndex() && max(log.BaseTerm, log.LastTerm) <= deleted.HardState.Term
}

// restoreShard links the files of copied, so it can be repeated after a crash.
func (s *Store) restoreShard(copied quarantinedCopy, g wal.Generation) error {
	shard := copied.catalog.Logs[g].Shard
	s.options.Logger.Warn("using the data that the node had set aside", "shard", shard, "directory", copied.directory)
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

package storage

import (
	"cmp"
	"errors"
	"fmt"
	"path/filepath"
	"runtime"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/statedb"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// Before format version 4, these directories of the store held the database and the runs of all shards.
const (
	sharedStateDirectoryName = "state"
	sharedRunDirectoryName   = "keys"
)

// NeedsUpgrade reports whether dataDir has a readable catalog whose states need a migration. It takes no lock and changes no file.
func NeedsUpgrade(dataDir string) bool {
	version, err := wal.ReadFormatVersion(vfs.Default, filepath.Join(dataDir, storeDirectoryName, logDirectoryName))
	return err == nil && version < wal.SeparateStatesVersion
}

// locateStoredState is locateState for the format version that the catalog has.
func (s *Store) locateStoredState(shard cluster.Shard, g wal.Generation) statedb.Location {
	location := locateState(s.directory, shard, g)
	if s.logs.Catalog.Version < wal.SeparateStatesVersion {
		location.Directory = filepath.Join(s.directory, sharedStateDirectoryName)
	}
	return location
}

// migrateStates copies each state out of an earlier version's shared database. The next save of the catalog makes that
// final. Until then an earlier release can still use the store, so an interrupted migration starts again.
func (s *Store) migrateStates() error {
	catalog := s.logs.Catalog
	if catalog.Version >= wal.SeparateStatesVersion {
		return nil
	}
	s.options.Logger.Info("upgrading the store's format", "from", catalog.Version, "to", wal.FormatVersion)
	statesDirectory := filepath.Join(s.directory, statesDirectoryName)
	if err := errors.Join(s.fileSystem.RemoveAll(statesDirectory), storefs.CreateDirectory(s.fileSystem, statesDirectory)); err != nil {
		return err
	}
	sharedDirectory := filepath.Join(s.directory, sharedStateDirectoryName)
	err := s.checkFreeSpace(s.measureFiles(sharedDirectory), 0)
	if err == nil {
		err = s.copySharedStates(statesDirectory)
	}
	if err != nil {
		// On a full disk the earlier release could not start either.
		return fmt.Errorf("upgrade the store, which needs as much free space as %s takes: %w", sharedDirectory, errors.Join(err, s.fileSystem.RemoveAll(statesDirectory)))
	}
	catalog.Version = wal.SeparateStatesVersion
	return nil
}

func (s *Store) copySharedStates(statesDirectory string) error {
	keepSharedFiles := sync.OnceValue(s.keepSharedFiles)
	var migrations errgroup.Group
	migrations.SetLimit(runtime.GOMAXPROCS(0))
	for generation, log := range s.logs.Catalog.Logs {
		migrations.Go(func() error {
			target := locateState(s.directory, log.Shard, generation)
			err := s.engine.Migrate(s.locateStoredState(log.Shard, generation), filepath.Join(s.directory, sharedRunDirectoryName), target, log.BaseIndex)
			if !errors.Is(err, disk.ErrCorrupt) {
				return err
			}
			s.options.Logger.Error("a damaged state cannot be upgraded, and will be repaired", "shard", log.Shard, "error", err)
			return errors.Join(keepSharedFiles(), s.fileSystem.RemoveAll(target.Directory), storefs.SyncDirectory(s.fileSystem, statesDirectory))
		})
	}
	return migrations.Wait()
}

func (s *Store) keepSharedFiles() (err error) {
	directory := s.formatQuarantinePath("state")
	for _, name := range []string{sharedStateDirectoryName, sharedRunDirectoryName} {
		err = errors.Join(err, storefs.LinkTree(s.fileSystem, filepath.Join(s.directory, name), filepath.Join(directory, name)))
	}
	return err
}

// completeUpgrade stores the format version and the cluster ID, and then removes the files of earlier versions.
func (s *Store) completeUpgrade() error {
	sharedDirectory := filepath.Join(s.directory, sharedStateDirectoryName)
	hasSharedFiles, err := storefs.CheckExists(s.fileSystem, sharedDirectory)
	catalog := s.logs.Catalog
	needsVersion := catalog.Version < wal.FormatVersion && s.options.Mode == OpenOrReplace // Only a running node votes.
	if err != nil || !hasSharedFiles && !s.lacksClusterID() && !needsVersion {
		return err
	}
	catalog.Version, catalog.ClusterID = wal.FormatVersion, cmp.Or(catalog.ClusterID, s.options.ClusterID)
	if err := s.logs.SaveCatalog(); err != nil {
		return err
	}
	return errors.Join(s.fileSystem.RemoveAll(filepath.Join(s.directory, sharedRunDirectoryName)), s.fileSystem.RemoveAll(sharedDirectory))
}

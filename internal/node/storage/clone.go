package storage

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// Clone creates, in dataDirectory, a store with every write that was acknowledged before the call. It consists mostly of hard
// links, so dataDirectory must be on this store's file system, and must be copied before it is opened. Appends continue meanwhile.
func (s *Store) Clone(dataDirectory string) error {
	for _, shard := range s.ListShards() {
		opened, err := s.getShard(shard)
		if err == nil {
			err = opened.state.Flush()
		}
		if err != nil && !errors.Is(err, disk.ErrClosed) {
			return fmt.Errorf("shard %d: %w", shard, err)
		}
	}
	directory := filepath.Join(dataDirectory, storeDirectoryName)
	return s.runExclusive(func() error {
		var clones errgroup.Group
		clones.SetLimit(maxConcurrentStates)
		for shard, opened := range s.shards {
			clones.Go(func() error {
				return opened.state.CloneFiles(locateState(directory, shard, opened.log.Generation).Directory)
			})
		}
		if err := clones.Wait(); err != nil {
			return err
		}
		// The logs come last, so that they hold every entry that the states have applied.
		return s.logs.CloneLogs(filepath.Join(directory, logDirectoryName), func(wal.Generation) bool { return true })
	})
}

// CloneClosedStore is Clone for the store in the data directory source, which no process has open. Opening the clone of a
// result of Clone changes no file of source.
func CloneClosedStore(source, target string) error {
	return cloneStoredFiles(vfs.Default, filepath.Join(source, storeDirectoryName), filepath.Join(target, storeDirectoryName))
}

func cloneStoredFiles(fileSystem vfs.FS, source, target string) error {
	err := wal.CopyFiles(fileSystem, filepath.Join(source, logDirectoryName), filepath.Join(target, logDirectoryName))
	for _, name := range []string{statesDirectoryName, sharedStateDirectoryName, sharedRunDirectoryName} {
		err = errors.Join(err, storefs.LinkTree(fileSystem, filepath.Join(source, name), filepath.Join(target, name)))
	}
	return err
}

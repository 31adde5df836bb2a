package storage

import (
	"errors"
	"fmt"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/internal/core/disk"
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

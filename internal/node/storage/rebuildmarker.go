package storage

import (
	"path/filepath"
	"slices"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// rebuildMarkerName is an empty file in the store directory.
const rebuildMarkerName = "rebuilding"

// IsRebuilding reports whether the store may lack a replica of its node: since FinishRebuild, it has quarantined a shard or
// begun to obtain one.
func (s *Store) IsRebuilding() (bool, error) {
	return storefs.CheckExists(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName))
}

// FinishRebuild resets IsRebuilding if hasAllReplicas returns true, and takes the quarantined copies as replaced, except for
// their replicas of lostShards, which hasAllReplicas does not wait for. The set of shards does not change during that call.
func (s *Store) FinishRebuild(lostShards []cluster.Shard, hasAllReplicas func() bool) error {
	isRebuilding, err := s.IsRebuilding()
	if marked := s.markedLostShards.Load(); err != nil || !isRebuilding && marked != nil && slices.Equal(*marked, lostShards) {
		return err
	}
	return s.runExclusive(func() error {
		if !hasAllReplicas() {
			return nil
		}
		// A backup may be older than the copies.
		if !s.IsRestored() {
			if err := s.markCopiesReplaced(lostShards); err != nil {
				return err
			}
			s.markedLostShards.Store(&lostShards)
		}
		if !isRebuilding {
			return nil
		}
		if err := s.fileSystem.Remove(filepath.Join(s.directory, rebuildMarkerName)); err != nil {
			return err
		}
		return storefs.SyncDirectory(s.fileSystem, s.directory)
	})
}

// markRebuilding requires the mutex.
func (s *Store) markRebuilding() error {
	if isRebuilding, err := s.IsRebuilding(); isRebuilding || err != nil {
		return err
	}
	return storefs.WriteFile(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName), nil)
}

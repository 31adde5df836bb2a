package storage

import (
	"path/filepath"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// rebuildMarkerName is an empty file in the store directory.
const rebuildMarkerName = "rebuilding"

// IsRebuilding reports whether the store may lack a replica of its node: since FinishRebuild, it has quarantined a shard or
// begun to obtain one.
func (s *Store) IsRebuilding() (bool, error) {
	return storefs.CheckExists(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName))
}

// FinishRebuild resets IsRebuilding if hasAllReplicas returns true. The set of shards does not change during that call.
func (s *Store) FinishRebuild(hasAllReplicas func() bool) error {
	if isRebuilding, err := s.IsRebuilding(); !isRebuilding || err != nil {
		return err
	}
	return s.runExclusive(func() error {
		if !hasAllReplicas() {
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

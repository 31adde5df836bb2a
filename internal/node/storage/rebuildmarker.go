package storage

import (
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// rebuildMarkerName is a file in the store directory. Its lines are the result of listUnreplacedCopies.
const rebuildMarkerName = "rebuilding"

// IsRebuilding reports whether the store may lack a replica of its node: since FinishRebuild, it has quarantined a shard or
// begun to obtain one.
func (s *Store) IsRebuilding() (bool, error) {
	return storefs.CheckExists(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName))
}

// FinishRebuild resets IsRebuilding if hasAllReplicas returns true. The set of shards does not change during that call.
func (s *Store) FinishRebuild(hasAllReplicas func() bool) error {
	if isRebuilding, err := s.IsRebuilding(); !isRebuilding {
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
	return s.writeRebuildMarker(nil)
}

func (s *Store) writeRebuildMarker(unreplacedCopies []string) error {
	return storefs.WriteFile(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName), []byte(strings.Join(unreplacedCopies, "\n")))
}

// listUnreplacedCopies returns the names of the directories that QuarantineDamagedShard has created since FinishRebuild or OpenAndRepair.
func (s *Store) listUnreplacedCopies() ([]string, error) {
	data, err := storefs.ReadFile(s.fileSystem, filepath.Join(s.directory, rebuildMarkerName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}

func (s *Store) addUnreplacedCopy(directory string) error {
	names, err := s.listUnreplacedCopies()
	if err != nil {
		return err
	}
	return s.writeRebuildMarker(append(names, filepath.Base(directory)))
}

// clearUnreplacedCopies keeps a replica that a recovery drops from being restored again.
func (s *Store) clearUnreplacedCopies() error {
	if names, err := s.listUnreplacedCopies(); len(names) == 0 {
		return err
	}
	return s.writeRebuildMarker(nil)
}

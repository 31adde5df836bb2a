package storage

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

const (
	quarantinePrefix = "set-aside-"
	// stateSubjectPrefix follows it in the name of a state without a log. All others have the layout of the store directory.
	stateSubjectPrefix = "state-"
)

func (s *Store) quarantineStore(cause error) error {
	target := s.formatQuarantinePath("store")
	if err := s.fileSystem.Rename(s.directory, target); err != nil {
		return err
	}
	s.options.Logger.Error("set the data aside; starting with an empty store", "directory", target, "error", cause)
	return storefs.SyncDirectory(s.fileSystem, s.options.DataDir)
}

func (s *Store) formatQuarantinePath(subject string) string {
	timestamp := time.Now().UTC().Format("20060102T150405.000000000Z")
	return filepath.Join(s.options.DataDir, quarantinePrefix+subject+"-"+timestamp)
}

// ListQuarantinedCopies returns the names of the quarantined stores and replicas in dataDirectory, in ascending order. Each can
// be opened as an Overlay. Any of them may be the last copy of a shard.
func ListQuarantinedCopies(dataDirectory string) ([]string, error) {
	names, err := storefs.ListDirectory(vfs.Default, dataDirectory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool {
		info, statErr := vfs.Default.Stat(filepath.Join(dataDirectory, name))
		return !strings.HasPrefix(name, quarantinePrefix) || strings.HasPrefix(name, quarantinePrefix+stateSubjectPrefix) || statErr == nil && !info.IsDir()
	}), err
}

// QuarantineShard is DeleteShard, except that it first keeps a store with only this shard in a "set-aside"
// directory in DataDir. That consists of hard links, so it takes space only as the store changes.
func (s *Store) QuarantineShard(shard cluster.Shard) error {
	return s.runExclusive(func() error { return s.quarantineShard(shard) })
}

func (s *Store) quarantineShard(shard cluster.Shard) error {
	if s.shards[shard] == nil {
		return nil
	}
	if err := s.markRebuilding(); err != nil {
		return err
	}
	directory, err := s.closeAndCopyShard(shard)
	if err != nil {
		return err
	}
	s.options.Logger.Warn("set a shard aside", "shard", shard, "directory", directory)
	return s.deleteShard(shard)
}

// quarantineState moves the closed state in directory out of the store, if it exists.
func (s *Store) quarantineState(shard cluster.Shard, directory string) error {
	target := s.formatQuarantinePath(fmt.Sprint(stateSubjectPrefix, shard))
	if err := s.moveDirectory(directory, target); errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	s.options.Logger.Warn("set a damaged state aside", "shard", shard, "directory", target)
	return nil
}

// closeAndCopyShard closes the shard's state, and returns the directory of the copy.
func (s *Store) closeAndCopyShard(shard cluster.Shard) (string, error) {
	opened, directory := s.shards[shard], s.formatQuarantinePath(fmt.Sprintf("shard-%d", shard))
	source, target := locateState(s.directory, shard, opened.log.Generation), locateState(directory, shard, opened.log.Generation)
	err := opened.state.Close()
	if err == nil {
		err = errors.Join(storefs.LinkTree(s.fileSystem, source.Directory, target.Directory),
			s.logs.CloneLogs(filepath.Join(directory, logDirectoryName), func(g wal.Generation) bool { return g == opened.log.Generation }))
	}
	if err != nil {
		return "", fmt.Errorf("set shard %d aside in %s: %w", shard, directory, err)
	}
	return directory, nil
}

// copyStore keeps a copy of the stored files, before the group commit has started. Only a complete copy gets the name directory.
func (s *Store) copyStore(directory string) error {
	temporary := filepath.Join(s.directory, incomingDirectoryName)
	if err := cloneStoredFiles(s.fileSystem, s.directory, temporary); err != nil {
		return err
	}
	return s.moveDirectory(temporary, directory)
}

// moveDirectory durably renames source.
func (s *Store) moveDirectory(source, target string) error {
	if err := s.fileSystem.Rename(source, target); err != nil {
		return err
	}
	return errors.Join(storefs.SyncDirectory(s.fileSystem, filepath.Dir(target)), storefs.SyncDirectory(s.fileSystem, filepath.Dir(source)))
}

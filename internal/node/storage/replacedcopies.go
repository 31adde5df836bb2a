package storage

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// replacedListName is a file with a line for each quarantined copy that a recovery does not need, or with that name and a shard.
// Any other quarantined replica may be its shard's last one.
//
// The file in a store directory lists what that store has replaced, so a backup lists only what it replaces itself. The file in
// a copy also lists those of its own replicas that the node has dropped, and so outlives a store and DataDir.
const replacedListName = "replaced-copies"

type replacedList []string

func formatReplacedLine(copyName string, shard cluster.Shard) string {
	return fmt.Sprintf("%s/%d", copyName, shard)
}

func (r replacedList) hasReplica(copyName string, shard cluster.Shard) bool {
	return slices.Contains(r, copyName) || slices.Contains(r, formatReplacedLine(copyName, shard))
}

// hasAnyReplica reports whether the list has a line with copyName and a shard.
func (r replacedList) hasAnyReplica(copyName string) bool {
	return slices.ContainsFunc(r, func(line string) bool { return strings.HasPrefix(line, copyName+"/") })
}

// readReplacedLists joins the lists of the store and the quarantined stores. An unusable one replaces nothing.
func (s *Store) readReplacedLists() (joined replacedList, _ error) {
	names, err := s.listQuarantinedNames(storeCopyPrefix, emptyStoreSubject)
	for _, name := range append(slices.DeleteFunc(names, s.isUnusableStoreCopy), storeDirectoryName) {
		lines, readErr := s.readReplacedList(filepath.Join(s.options.DataDir, name))
		joined, err = append(joined, lines...), errors.Join(err, readErr)
	}
	return joined, err
}

func (s *Store) isUnusableStoreCopy(name string) bool {
	if !strings.HasPrefix(name, quarantinePrefix+storeCopyPrefix) {
		return false
	}
	_, err := wal.ReadCatalog(s.fileSystem, filepath.Join(s.options.DataDir, name, logDirectoryName))
	return err != nil || slices.Contains(s.unusableCopyNames, name)
}

func (s *Store) readReplacedList(directory string) (replacedList, error) {
	data, err := storefs.ReadFile(s.fileSystem, filepath.Join(directory, replacedListName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}

// markShardDropped adds shard to the own list of each usable copy. A copy's catalog may lack its latest logs.
func (s *Store) markShardDropped(shard cluster.Shard) error {
	copies, err := s.listQuarantinedCopies(storeCopyPrefix, shardCopyPrefix)
	formatLines := func(copyName string) []string { return []string{formatReplacedLine(copyName, shard)} }
	for _, copied := range copies {
		err = errors.Join(err, s.extendReplacedList(copied.directory, []string{filepath.Base(copied.directory)}, formatLines))
	}
	return err
}

// markCopiesReplaced covers all replicas in each existing copy, except those of lostShards.
func (s *Store) markCopiesReplaced(lostShards []cluster.Shard) error {
	names, err := s.listQuarantinedNames(storeCopyPrefix, shardCopyPrefix)
	if err != nil {
		return err
	}
	if len(lostShards) == 0 {
		return s.extendReplacedList(s.directory, names, func(copyName string) []string { return []string{copyName} })
	}
	var shards []cluster.Shard
	for shard := range cluster.Shard(cmp.Or(s.options.ShardCount, defaultShardCount)) {
		if !slices.Contains(lostShards, shard) {
			shards = append(shards, shard)
		}
	}
	return s.extendReplacedList(s.directory, names, func(copyName string) (lines []string) {
		for _, shard := range shards {
			lines = append(lines, formatReplacedLine(copyName, shard))
		}
		return lines
	})
}

func (s *Store) extendReplacedList(directory string, names []string, formatLines func(copyName string) []string) error {
	lines, err := s.readReplacedList(directory)
	if err != nil {
		return err
	}
	previousCount := len(lines)
	for _, name := range names {
		for _, line := range formatLines(name) {
			if !slices.Contains(lines, name) && !slices.Contains(lines, line) {
				lines = append(lines, line)
			}
		}
	}
	if len(lines) == previousCount {
		return nil
	}
	return storefs.WriteFile(s.fileSystem, filepath.Join(directory, replacedListName), []byte(strings.Join(lines, "\n")))
}

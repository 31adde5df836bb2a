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
)

// replacedListName is a file in DataDir, so it outlives a store. Each line is the name of a quarantined copy that the node has
// replaced, or that name and a shard that the node has dropped or replaced since. Any other quarantined replica may be its
// shard's last one.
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

func (s *Store) readReplacedList() (replacedList, error) {
	data, err := storefs.ReadFile(s.fileSystem, filepath.Join(s.options.DataDir, replacedListName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}

// markShardsReplaced covers the shards' replicas in each existing copy.
func (s *Store) markShardsReplaced(shards ...cluster.Shard) error {
	return s.extendReplacedList(func(copyName string) (lines []string) {
		for _, shard := range shards {
			lines = append(lines, formatReplacedLine(copyName, shard))
		}
		return lines
	})
}

// markCopiesReplaced covers all replicas in each existing copy, except those of lostShards.
func (s *Store) markCopiesReplaced(lostShards []cluster.Shard) error {
	if len(lostShards) == 0 {
		return s.extendReplacedList(func(copyName string) []string { return []string{copyName} })
	}
	var shards []cluster.Shard
	for shard := range cluster.Shard(cmp.Or(s.options.ShardCount, defaultShardCount)) {
		if !slices.Contains(lostShards, shard) {
			shards = append(shards, shard)
		}
	}
	return s.markShardsReplaced(shards...)
}

func (s *Store) extendReplacedList(formatLines func(copyName string) []string) error {
	names, listErr := s.listQuarantinedNames(storeCopyPrefix, shardCopyPrefix)
	lines, err := s.readReplacedList()
	if err := errors.Join(listErr, err); err != nil {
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
	return storefs.WriteFile(s.fileSystem, filepath.Join(s.options.DataDir, replacedListName), []byte(strings.Join(lines, "\n")))
}

package storage

import (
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
// replaced, or that name and a shard that the node has dropped since. Any other quarantined replica may be its shard's last one.
const replacedListName = "replaced-copies"

type replacedList []string

func formatReplacedLine(copyName string, shard cluster.Shard) string {
	return fmt.Sprintf("%s/%d", copyName, shard)
}

func (r replacedList) hasReplica(copyName string, shard cluster.Shard) bool {
	return slices.Contains(r, copyName) || slices.Contains(r, formatReplacedLine(copyName, shard))
}

func (s *Store) readReplacedList() (replacedList, error) {
	data, err := storefs.ReadFile(s.fileSystem, filepath.Join(s.options.DataDir, replacedListName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return strings.Fields(string(data)), err
}

// markShardReplaced covers the shard's replica in each existing copy.
func (s *Store) markShardReplaced(shard cluster.Shard) error {
	return s.extendReplacedList(func(copyName string) string { return formatReplacedLine(copyName, shard) })
}

func (s *Store) markCopiesReplaced() error {
	return s.extendReplacedList(func(copyName string) string { return copyName })
}

func (s *Store) extendReplacedList(formatLine func(copyName string) string) error {
	names, listErr := s.listQuarantinedNames(storeCopyPrefix, shardCopyPrefix)
	lines, err := s.readReplacedList()
	if err := errors.Join(listErr, err); err != nil {
		return err
	}
	previousCount := len(lines)
	for _, name := range names {
		if line := formatLine(name); !slices.Contains(lines, name) && !slices.Contains(lines, line) {
			lines = append(lines, line)
		}
	}
	if len(lines) == previousCount {
		return nil
	}
	return storefs.WriteFile(s.fileSystem, filepath.Join(s.options.DataDir, replacedListName), []byte(strings.Join(lines, "\n")))
}

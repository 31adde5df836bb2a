package history

import (
	"errors"
	"io/fs"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
)

// HasSegments reports whether the store has an object of shard.
func (s *Service) HasSegments(shard cluster.Shard) (found bool, err error) {
	err = s.config.Store.List(formatShardPrefix(s.config.ClusterID, shard), func(string) { found = true })
	return found, err
}

// CountAbsentSegments counts the segments in the catalog of stored that the store lacks. It reads no segment.
func (s *Service) CountAbsentSegments(shard cluster.Shard, stored disk.State) (int, error) {
	absent, err := s.OpenBlocking(shard, stored).listAbsentSegments()
	return len(absent), err
}

// A fallbackStore reads from fallback the objects that Store lacks.
type fallbackStore struct {
	Store
	fallback Store
}

// AddFallback returns a Store that also reads the objects that only fallback has. It writes to and lists only primary.
func AddFallback(primary, fallback Store) Store { return fallbackStore{primary, fallback} }

func (s fallbackStore) ReadRange(name string, offset, length int) ([]byte, error) {
	data, err := s.Store.ReadRange(name, offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		return s.fallback.ReadRange(name, offset, length)
	}
	return data, err
}

// listCopies returns the stores that AddFallback has combined into store, or only store.
func listCopies(store Store) []Store {
	if combined, isCombined := store.(fallbackStore); isCombined {
		return append(listCopies(combined.Store), listCopies(combined.fallback)...)
	}
	return []Store{store}
}

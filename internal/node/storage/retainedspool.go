package storage

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"math"
	"path/filepath"
	"strconv"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// retainedDirectoryName is in the store directory, and has a directory for each shard with a disk.RetainedSpool.
const retainedDirectoryName = "checkpoints"

// A retainedSpool implements disk.RetainedSpool with the files of a spool.
type retainedSpool struct {
	store     *Store
	directory string
}

// OpenRetainedSpool returns the records that the shard's spool has last retained.
func (s *Store) OpenRetainedSpool(shard cluster.Shard) disk.RetainedSpool {
	return retainedSpool{s, s.locateRetainedSpool(shard)}
}

func (s *Store) locateRetainedSpool(shard cluster.Shard) string {
	return filepath.Join(s.directory, retainedDirectoryName, fmt.Sprint(shard))
}

func (s *spool) Retain() {
	fileSystem, directory := s.store.fileSystem, s.store.locateRetainedSpool(s.shard)
	if !s.hasFailed && fileSystem.RemoveAll(directory) == nil && fileSystem.MkdirAll(filepath.Dir(directory), 0o700) == nil {
		_ = fileSystem.Rename(s.directory, directory) // A disk.RetainedSpool may lose its records.
	}
	s.Clear()
}

func (r retainedSpool) ReadRecordAt(index int) []byte {
	reader := spool{store: r.store, directory: r.directory, recordCount: index}
	if index > 0 {
		previous, err := storefs.ReadFile(r.store.fileSystem, filepath.Join(r.directory, strconv.Itoa(index-1)))
		if err != nil || len(previous) < crc32.Size {
			return nil
		}
		reader.checksum = binary.BigEndian.Uint32(previous[len(previous)-crc32.Size:])
	}
	return reader.ReadRecord()
}

func (r retainedSpool) Remove() {
	_ = r.store.fileSystem.RemoveAll(r.directory) // The next start or lack of space tries again.
}

// removeRetainedSpools reports whether it has freed space.
func (s *Store) removeRetainedSpools() bool {
	directory := filepath.Join(s.directory, retainedDirectoryName)
	if names, _ := s.fileSystem.List(directory); len(names) == 0 {
		return false
	}
	s.options.Logger.Warn("removing the checkpoints that were kept for a lagging operator, because data_dir lacks space", "directory", directory)
	return s.fileSystem.RemoveAll(directory) == nil
}

// LimitRetainedSpools removes the retained spools if the free space is near its reserve.
func (s *Store) LimitRetainedSpools() {
	_ = s.checkFreeSpace(2*maxUnflushedSize, math.MaxUint64) // Only its effect matters.
}

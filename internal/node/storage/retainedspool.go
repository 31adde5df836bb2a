package storage

import (
	"encoding/binary"
	"errors"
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
	if !s.hasFailed {
		if err := s.moveDurably(s.store.locateRetainedSpool(s.shard)); err != nil {
			s.store.options.Logger.Warn("could not keep a checkpoint for a lagging operator", "directory", s.directory, "reason", err)
		}
	}
	s.Clear()
}

// moveDurably replaces targetDirectory with the spool's records.
func (s *spool) moveDurably(targetDirectory string) error {
	fileSystem, parent := s.store.fileSystem, filepath.Dir(targetDirectory)
	for index := range s.recordCount {
		file, err := fileSystem.Open(filepath.Join(s.directory, strconv.Itoa(index)))
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close()); err != nil {
			return err
		}
	}
	err := errors.Join(storefs.SyncDirectory(fileSystem, s.directory), fileSystem.RemoveAll(targetDirectory), storefs.CreateDirectory(fileSystem, parent))
	if err != nil {
		return err
	}
	return errors.Join(fileSystem.Rename(s.directory, targetDirectory), storefs.SyncDirectory(fileSystem, parent))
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

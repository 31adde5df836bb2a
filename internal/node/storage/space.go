package storage

import (
	"cmp"
	"fmt"
	"path/filepath"

	"github.com/cuvane/cuvane/internal/core/disk"
)

// CheckReserve returns disk.ErrNoSpace unless pendingSize more bytes of a copy of copySize bytes fit in the free bytes of
// directory. A copy leaves the reserved bytes free or, if it is smaller than that, its own size.
func CheckReserve(directory string, free, reserved, pendingSize, copySize uint64) error {
	if required := pendingSize + min(copySize, reserved); free < required {
		return fmt.Errorf("%w: %s has %d bytes free, expected at least %d", disk.ErrNoSpace, directory, free, required)
	}
	return nil
}

// checkFreeSpace is CheckReserve for the data directory. It fails no store. It first gives up the retained spools if they are in the way.
func (s *Store) checkFreeSpace(pendingSize, copySize uint64) error {
	if s.options.ReadFreeSpace == nil {
		return nil
	}
	free, reserved, err := s.options.ReadFreeSpace()
	if err == nil && CheckReserve(s.options.DataDir, free, reserved, pendingSize, copySize) != nil && s.removeRetainedSpools() {
		free, reserved, err = s.options.ReadFreeSpace()
	}
	return cmp.Or(err, CheckReserve(s.options.DataDir, free, reserved, pendingSize, copySize))
}

// addStagedSize counts size more bytes of the copies in the incoming directory, and checks that they fit. owedSize is
// what the caller will write besides. The caller subtracts size from Store.stagedSize in the end, also after an error.
func (s *Store) addStagedSize(size, owedSize uint64) error {
	stagedSize := s.stagedSize.Add(size)
	return s.checkFreeSpace(min(stagedSize, maxUnflushedSize)+owedSize, stagedSize)
}

// measureFiles returns the size of those files in directory that damage or a compaction has not removed.
func (s *Store) measureFiles(directory string) (size uint64) {
	names, _ := s.fileSystem.List(directory)
	for _, name := range names {
		if info, err := s.fileSystem.Stat(filepath.Join(directory, name)); err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

// ResumeMerges starts the merges of the indexes that have waited for free space. It returns disk.ErrNoSpace if one still does.
func (s *Store) ResumeMerges() (err error) {
	for _, shard := range s.ListShards() {
		if opened, closedErr := s.getShard(shard); closedErr == nil {
			err = cmp.Or(err, opened.state.ResumeMerges())
		}
	}
	return err
}

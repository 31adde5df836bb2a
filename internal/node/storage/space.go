package storage

import (
	"fmt"
	"path/filepath"
	"syscall"
)

// checkFreeSpace returns ENOSPC unless pendingSize more bytes of a copy of copySize bytes fit. It fails no store.
// A copy leaves the reserve free or, if it is smaller than that, its own size.
func (s *Store) checkFreeSpace(pendingSize, copySize uint64) error {
	if s.options.ReadFreeSpace == nil {
		return nil
	}
	free, reserved, err := s.options.ReadFreeSpace()
	if required := pendingSize + min(copySize, reserved); err == nil && free < required {
		return fmt.Errorf("%w: %s has %d bytes free, expected at least %d", syscall.ENOSPC, s.options.DataDir, free, required)
	}
	return err
}

// estimateStateSize returns the size of those files in directory that damage or a compaction has not removed.
func (s *Store) estimateStateSize(directory string) (size uint64) {
	names, _ := s.fileSystem.List(directory)
	for _, name := range names {
		if info, err := s.fileSystem.Stat(filepath.Join(directory, name)); err == nil {
			size += uint64(info.Size())
		}
	}
	return size
}

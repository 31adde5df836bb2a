package statedb

import (
	"cmp"
	"errors"
	"io/fs"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A file refers only to files of later classes, which were created before it.
const (
	markerClass = iota
	manifestClass
	dataClass
	fileClassCount
)

func classifyFile(name string) int {
	switch {
	case strings.HasPrefix(name, markerPrefix):
		return markerClass
	case strings.HasPrefix(name, "MANIFEST-"):
		return manifestClass
	}
	return dataClass
}

// CloneFiles fills directory with what a crash would leave of the state, mostly as hard links. Commits continue meanwhile.
// Pebble's own checkpoint needs the file of options, and would lack the runs.
func (s *State) CloneFiles(directory string) error {
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.guard.leave()
	s.flushMutex.Lock() // Only a flush removes runs.
	defer s.flushMutex.Unlock()
	s.removalMutex.Lock()
	defer s.removalMutex.Unlock()
	fileSystem := s.engine.config.FileSystem
	err := cmp.Or(s.GetDamage(), storefs.CreateDirectory(fileSystem, directory))
	for class := 0; class < fileClassCount && err == nil; class++ {
		err = s.cloneFileClass(class, directory)
	}
	return cmp.Or(err, storefs.SyncDirectory(fileSystem, directory))
}

func (s *State) cloneFileClass(class int, directory string) error {
	fileSystem, cloneFile := s.engine.config.FileSystem, vfs.FS.Link
	if class == manifestClass { // It is appended to.
		cloneFile = vfs.Copy
	}
	names, err := fileSystem.List(s.directory)
	for _, name := range names {
		if classifyFile(name) != class {
			continue
		}
		// An aborted merge removes its output.
		if err := cloneFile(fileSystem, filepath.Join(s.directory, name), filepath.Join(directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return err
}

// Package historytest implements history.Store in memory, for tests and the simulation.
package historytest

import (
	"bytes"
	"io"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"sync"
)

// A Store is empty at first. Its methods are safe for concurrent use, but changes of its fields are not.
type Store struct {
	// ReadErr fails the reads and List, WriteErr fails Put, and SpaceErr fails CheckFreeSpace.
	ReadErr, WriteErr, SpaceErr error

	mutex   sync.Mutex
	objects map[string][]byte
}

// Put implements history.Store.
func (s *Store) Put(name string, data []byte) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.objects == nil {
		s.objects = map[string][]byte{}
	}
	if s.WriteErr == nil {
		s.objects[name] = bytes.Clone(data)
	}
	return s.WriteErr
}

// ReadRange implements history.Store.
func (s *Store) ReadRange(name string, offset, length int) ([]byte, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	switch object, exists := s.objects[name]; {
	case s.ReadErr != nil:
		return nil, s.ReadErr
	case !exists:
		return nil, fs.ErrNotExist
	case offset+length > len(object):
		return nil, io.ErrUnexpectedEOF
	default:
		return bytes.Clone(object[offset : offset+length]), nil
	}
}

// ReadBulkRange implements history.Store.
func (s *Store) ReadBulkRange(name string, offset, length int) ([]byte, error) {
	return s.ReadRange(name, offset, length)
}

// CheckFreeSpace implements history.Store.
func (s *Store) CheckFreeSpace(_, _ int) error { return s.SpaceErr }

// List implements history.Store.
func (s *Store) List(prefix string, visit func(name string)) error {
	for _, name := range s.ListNames() {
		if strings.HasPrefix(name, prefix) && s.ReadErr == nil {
			visit(name)
		}
	}
	return s.ReadErr
}

// ListNames returns the names of all objects, in ascending order.
func (s *Store) ListNames() []string {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.Sorted(maps.Keys(s.objects))
}

// GetObject returns the stored bytes themselves, so that the caller can damage them.
func (s *Store) GetObject(name string) []byte {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.objects[name]
}

// DeleteAll removes every object.
func (s *Store) DeleteAll() {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	clear(s.objects)
}

// Package poolfiles stores the encrypted files of Base's correlation pool, in the space that the rest of the node can spare.
package poolfiles

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// maxRunningTasks leaves the disk's queue to the log.
const maxRunningTasks = 4

// fileExtension marks all that a Store may delete. An operator may have linked its directory to one with other data.
const fileExtension = ".stock"

// Options configures a Store.
type Options struct {
	// Directory is created with the first file. The Store deletes the files of earlier Stores in it.
	Directory string
	// ReadFreeSpace returns the free bytes of its file system, and how many of them the files must leave free.
	ReadFreeSpace func() (free, reserved uint64, err error)
	// SharePercent is the part of the remaining space that the files may take.
	SharePercent int
}

// Store implements supply.Disk for one process. It is safe for concurrent use.
type Store struct {
	options Options
	// prefix tells this process's files from those of earlier ones, whose keys are gone.
	prefix    string
	taskSlots chan struct{}
	// capacity is zero until the first call of Maintain.
	capacity, size atomic.Int64
	hasCleanedUp   bool

	mutex sync.Mutex
	// fileSizes holds the files that may exist, and failedRemovals those of them that are no longer needed.
	fileSizes      map[string]int64
	failedRemovals []string
	// writeErr is the result of the latest write, and readErr the last failure since the latest call of Maintain.
	writeErr, readErr error
}

// NewStore does no I/O.
func NewStore(options Options) *Store {
	return &Store{options: options, prefix: rand.Text() + "-", taskSlots: make(chan struct{}, maxRunningTasks), fileSizes: map[string]int64{}}
}

// GetCapacity implements supply.Disk.
func (s *Store) GetCapacity() int64 { return s.capacity.Load() }

// GetSize returns the bytes of the files, all of which the pool gives back before the disk is low.
func (s *Store) GetSize() int64 { return s.size.Load() }

// StartTask implements supply.Disk.
func (s *Store) StartTask(task func()) {
	go func() {
		s.taskSlots <- struct{}{}
		defer func() { <-s.taskSlots }()
		task()
	}()
}

func (s *Store) locateFile(name string) string {
	return filepath.Join(s.options.Directory, s.prefix+name+fileExtension)
}

// WriteFile implements supply.Disk.
func (s *Store) WriteFile(name string, data []byte) error {
	err := s.createFile(s.locateFile(name), data)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.fileSizes[name], s.writeErr = int64(len(data)), err
	s.size.Add(int64(len(data)))
	return err
}

func (s *Store) createFile(path string, data []byte) error {
	if err := os.Mkdir(s.options.Directory, 0o700); err != nil && !errors.Is(err, fs.ErrExist) {
		return err
	}
	file, err := vfs.Default.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	// The file need not be durable. But the kernel would otherwise write half a minute of files at once, ahead of the log's syncs.
	if _, err = file.Write(data); err == nil {
		_, err = file.SyncTo(int64(len(data)))
	}
	return errors.Join(err, file.Close())
}

// ReadFile implements supply.Disk.
func (s *Store) ReadFile(name string, data []byte) error {
	file, err := os.Open(s.locateFile(name))
	if err == nil {
		_, err = io.ReadFull(file, data)
		err = errors.Join(err, file.Close())
	}
	if err != nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.readErr = fmt.Errorf("read %s: %w", s.locateFile(name), err)
	}
	return err
}

// RemoveFile implements supply.Disk. Maintain repeats a removal that fails.
func (s *Store) RemoveFile(name string) { _ = s.removeFile(name) }

func (s *Store) removeFile(name string) error {
	err := os.Remove(s.locateFile(name))
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.failedRemovals = append(s.failedRemovals, name)
		return err
	}
	s.size.Add(-s.fileSizes[name])
	delete(s.fileSizes, name)
	return nil
}

// Maintain updates the capacity, and deletes the files of earlier processes. It returns the recent failures. Call it
// every second, from one goroutine.
func (s *Store) Maintain(ctx context.Context) error {
	// The size comes first: a file that is written between the two readings then lowers the capacity.
	size := s.size.Load()
	free, reserved, err := s.options.ReadFreeSpace()
	if size = min(size, s.size.Load()); err == nil {
		s.capacity.Store(max(int64(free)+size-int64(reserved), 0) / 100 * int64(s.options.SharePercent))
	}
	s.mutex.Lock()
	errs, names := []error{err, s.writeErr, s.readErr}, s.failedRemovals
	s.readErr, s.failedRemovals = nil, nil
	if s.capacity.Load() <= size { // No write will follow that could end the failure.
		s.writeErr = nil
	}
	s.mutex.Unlock()
	var removalErr error
	for _, name := range names {
		removalErr = cmp.Or(s.removeFile(name), removalErr)
	}
	if !s.hasCleanedUp {
		cleanupErr := s.removeEarlierFiles(ctx)
		s.hasCleanedUp, errs = cleanupErr == nil, append(errs, cleanupErr)
	}
	return errors.Join(append(errs, removalErr)...)
}

func (s *Store) removeEarlierFiles(ctx context.Context) (err error) {
	entries, err := os.ReadDir(s.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, entry := range entries {
		//guard:require S9 TestNewProcessDeletesOnlyEarlierFiles only=fileExtension
		if ctx.Err() == nil && !strings.HasPrefix(entry.Name(), s.prefix) && filepath.Ext(entry.Name()) == fileExtension {
			err = cmp.Or(os.Remove(filepath.Join(s.options.Directory, entry.Name())), err)
		}
	}
	return err
}

package statedb

import (
	"cmp"
	"context"
	"errors"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/keyindex"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A Location names the files of a state.
type Location struct {
	Directory string
	// Generation prefixes the state's keys.
	Generation uint32
}

func (e *Engine) newState(location Location) *State {
	s := &State{engine: e, failure: e.config.Failure, directory: location.Directory, generation: generation(location.Generation)}
	s.index = keyindex.New(e.config.FileSystem, s.directory, e.indexBudget)
	s.lifetime, s.endLifetime = context.WithCancel(context.Background())
	return s
}

// Create durably creates an empty state. Its directory must not exist.
func (e *Engine) Create(location Location) (*State, error) {
	s := e.newState(location)
	if err := storefs.CreateDirectory(e.config.FileSystem, s.directory); err != nil {
		return nil, err
	}
	// Pebble would sync twice for each format version up to the current one.
	s.skipsSyncs.Store(true)
	if err := s.openDatabase(s.newPebbleOptions()); err != nil {
		return nil, err
	}
	s.skipsSyncs.Store(false)
	if err := syncFiles(e.config.FileSystem, s.directory); err != nil {
		return nil, errors.Join(err, s.Close())
	}
	s.startFlusher()
	return s, nil
}

func syncFiles(fileSystem vfs.FS, directory string) error {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		file, openErr := fileSystem.Open(filepath.Join(directory, name))
		if openErr != nil {
			return openErr
		}
		err = errors.Join(err, file.Sync(), file.Close())
	}
	return errors.Join(err, storefs.SyncDirectory(fileSystem, directory))
}

// Open opens the state of a log that starts after baseIndex. If damage prevents that, or the state is older than
// baseIndex, it returns a State for which IsReadable is false.
func (e *Engine) Open(location Location, baseIndex uint64) (*State, error) {
	s := e.newState(location)
	// A writable database would delete the files that a damaged manifest no longer lists.
	err := e.inspectState(location, func(inspected *State) error { return inspected.checkBaseIndex(baseIndex) })
	if err == nil {
		err = s.openWritable()
	}
	if err == nil {
		s.startFlusher()
		s.startMerger()
		return s, nil
	}
	if closeErr := s.Close(); closeErr != nil || !errors.Is(err, disk.ErrCorrupt) {
		return nil, errors.Join(err, closeErr)
	}
	s = e.newState(location)
	s.damage.Store(&err)
	return s, nil
}

// Inspect calls inspect with a state that lacks its hashed keys. It changes no file.
func (e *Engine) Inspect(location Location, inspect func(disk.Reader) error) error {
	return e.inspectState(location, func(s *State) error { return inspect(s) })
}

func (e *Engine) inspectState(location Location, inspect func(*State) error) error {
	s := e.newState(location)
	s.isReadOnly = true
	if err := s.openDatabase(s.newPebbleOptions()); err != nil {
		return err
	}
	// pebble.Open checks only its tables, and a read or a compaction would panic at a missing blob file.
	for _, path := range s.listDataFiles() {
		if _, err := e.config.FileSystem.Stat(path); err != nil {
			return errors.Join(storefs.ClassifyReadError(path, err), s.Close())
		}
	}
	//guard:effect I8 TestDamagedManifestHidesNoKeyThatLaterWritesReveal
	if err := s.checkSequenceNumber(); err != nil {
		return errors.Join(err, s.Close())
	}
	return errors.Join(inspect(s), s.Close())
}

// checkSequenceNumber detects a manifest that ends after its first record, which lists the tables but not the last sequence
// number. Pebble then hides their keys, and reveals them as later writes raise that number.
func (s *State) checkSequenceNumber() error {
	snapshot := s.database.NewSnapshot()
	defer snapshot.Close()
	next, version := s.database.Metrics().Snapshots.EarliestSeqNum, s.database.DebugCurrentVersion()
	for i := range version.Levels {
		for table := range version.Levels[i].All() {
			if table.LargestSeqNum >= next {
				return storefs.NewCorruptionError("the manifest in %s ends before sequence number %d, but table %s has %d", s.directory, next, table.TableNum, table.LargestSeqNum)
			}
		}
	}
	return nil
}

func (s *State) openWritable() error {
	if err := s.loadDamageMarker(); err != nil {
		return err
	}
	if err := s.openDatabase(s.newPebbleOptions()); err != nil {
		return err
	}
	if err := s.loadIndex(); err != nil {
		return err
	}
	return s.index.RemoveOrphans()
}

func (s *State) openDatabase(options *pebble.Options) error {
	var database *pebble.DB
	if err := s.failure.Run(func() (err error) {
		database, err = pebble.Open(s.directory, options)
		return err
	}); err != nil {
		return cmp.Or(s.failure.Get(), s.classifyReadError(err))
	}
	s.database = database
	return nil
}

// Close waits for the running operations, makes later ones return disk.ErrClosed, and makes the state durable.
func (s *State) Close() (err error) {
	s.closeOnce.Do(func() {
		s.endLifetime()
		s.guard.close()
		if s.index.Close(); s.database == nil {
			return
		}
		if err = s.flush(); err == nil {
			err = s.failure.Run(func() error {
				for leaked := range s.snapshots.Range {
					_ = leaked.(*pebble.Snapshot).Close() // It cannot fail.
				}
				return s.database.Close()
			})
		}
	})
	return err
}

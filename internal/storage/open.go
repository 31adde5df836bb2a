package storage

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/disk"
)

// Names inside the data directory. The store is one level down so that it can be renamed even if
// the data directory is a mount point.
const (
	lockFileName         = "LOCK"
	storeDirectoryName   = "store"
	corruptionMarkerName = "CORRUPT"
)

// Options configures Open.
type Options struct {
	// DataDir is created if it is missing. Only one process at a time can open it.
	DataDir string
	// AnchorFile must be outside DataDir, and must not be backed up or restored.
	AnchorFile string
	// VouchForDisk is the operator's statement that the data was not rolled back. It turns
	// TrustUnproven into TrustProven, and has no effect on data that is known to be bad.
	VouchForDisk bool
	// Logger may be nil.
	Logger *slog.Logger
}

// An environment is what tests replace: the file system, the boot ID and the sizes.
type environment struct {
	fileSystem vfs.FS
	bootID     string
	sizes      sizes
}

// Open opens the store in options.DataDir. Data that is corrupt or behind the anchor is renamed to
// a "set-aside" directory in DataDir, and an empty store opens. Any other error, such as a full
// disk, is returned and leaves the data in place.
func Open(options Options) (*Store, error) {
	var err error
	if options.DataDir == "" || options.AnchorFile == "" {
		return nil, fmt.Errorf("data directory %q and anchor file %q must both be set", options.DataDir, options.AnchorFile)
	}
	if options.DataDir, err = filepath.Abs(options.DataDir); err != nil {
		return nil, err
	}
	if options.AnchorFile, err = filepath.Abs(options.AnchorFile); err != nil {
		return nil, err
	}
	if relative, err := filepath.Rel(options.DataDir, options.AnchorFile); err == nil && filepath.IsLocal(relative) {
		return nil, fmt.Errorf("anchor file %s must be outside the data directory %s", options.AnchorFile, options.DataDir)
	}
	bootID, err := readBootID()
	if err != nil {
		return nil, fmt.Errorf("read the boot ID: %w", err)
	}
	return openStore(options, environment{vfs.Default, bootID, productionSizes})
}

func openStore(options Options, environment environment) (*Store, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if err := createDirectory(environment.fileSystem, options.DataDir); err != nil {
		return nil, fmt.Errorf("create data directory %s: %w", options.DataDir, err)
	}
	lock, err := environment.fileSystem.Lock(filepath.Join(options.DataDir, lockFileName))
	if err != nil {
		return nil, fmt.Errorf("lock data directory %s, which another process may be using: %w", options.DataDir, err)
	}
	store, err := recoverStore(options, environment)
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open data directory %s: %w", options.DataDir, err), lock.Close())
	}
	store.lock = lock
	return store, nil
}

// recoverStore opens the existing data if it is sound, and an empty store otherwise.
func recoverStore(options Options, environment environment) (*Store, error) {
	found, err := readAnchor(environment.fileSystem, options.AnchorFile)
	if err != nil {
		return nil, err
	}
	store := newStore(options, environment)
	exists, err := checkExists(environment.fileSystem, store.directory)
	if err != nil {
		return nil, err
	}
	if exists {
		err := store.load(found)
		if err == nil {
			store.trust = disk.TrustUnproven
			if options.VouchForDisk || found != nil && found.provenBoot == store.hashBootID() {
				store.trust = disk.TrustProven
			}
			return store, store.start()
		}
		store.closeFiles()
		if !errors.Is(err, ErrCorrupt) {
			return nil, err
		}
		if err := store.setAside(err); err != nil {
			return nil, err
		}
		store = newStore(options, environment)
	}
	if err := store.create(); err != nil {
		store.closeFiles()
		return nil, err
	}
	return store, store.start()
}

// load opens the existing data and compares it with found, which may be nil.
func (s *Store) load(found *anchor) error {
	isMarked, err := checkExists(s.fileSystem, filepath.Join(s.directory, corruptionMarkerName))
	if err != nil {
		return err
	}
	if isMarked {
		return newCorruptionError("an earlier run found the damage described in the file %s", corruptionMarkerName)
	}
	return s.loadFiles(func(id storeID, sequence uint64) error {
		switch {
		case found == nil:
			return nil
		case found.storeID != id:
			return newCorruptionError("data has store ID %x, but the anchor has %x", id, found.storeID)
		case found.sequence > sequence:
			return newCorruptionError("data ends at sequence number %d, but the anchor has %d", sequence, found.sequence)
		}
		return nil
	})
}

// openAnchor records the opened data in the anchor file.
func (s *Store) openAnchor(id storeID, sequence uint64) (err error) {
	initial := anchor{storeID: id, sequence: sequence}
	// An empty store has no earlier version to which it could have been rolled back.
	if s.trust != disk.TrustUnproven {
		initial.provenBoot = s.hashBootID()
	}
	s.anchor, err = openAnchorFile(s.fileSystem, s.options.AnchorFile, initial)
	return err
}

func (s *Store) hashBootID() [sha256.Size]byte { return sha256.Sum256([]byte(s.bootID)) }

func (s *Store) setAside(cause error) error {
	target := s.formatSetAsidePath("store")
	if err := s.fileSystem.Rename(s.directory, target); err != nil {
		return err
	}
	s.options.Logger.Error("set the data aside; starting with an empty store", "directory", target, "error", cause)
	return syncDirectory(s.fileSystem, s.options.DataDir)
}

func (s *Store) formatSetAsidePath(subject string) string {
	timestamp := time.Now().UTC().Format("20060102T150405.000000000Z")
	return filepath.Join(s.options.DataDir, "set-aside-"+subject+"-"+timestamp)
}

// reportFailure logs the store's first error. It also records corruption, which the next Open might
// not find again because it reads only a small part of the data.
func (s *Store) reportFailure(cause error) {
	if errors.Is(cause, ErrCorrupt) {
		cause = errors.Join(cause, replaceFile(s.fileSystem, filepath.Join(s.directory, corruptionMarkerName),
			func(file io.Writer) error {
				_, err := fmt.Fprintln(file, cause)
				return err
			}))
	}
	s.options.Logger.Error("storage failed and accepts no further write", "directory", s.directory, "error", cause)
}

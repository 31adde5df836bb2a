package statedb

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// damageMarkerName is a file in a state's directory that describes its damage, so that a restart does not hide that.
	damageMarkerName = "DAMAGED"
	tableSuffix      = ".sst"
	// manifestWriteTime is far longer than Pebble takes between the writes of one manifest record.
	manifestWriteTime = time.Second
)

// GetDamage implements disk.State.
func (s *State) GetDamage() error {
	if damage := s.damage.Load(); damage != nil {
		return *damage
	}
	return nil
}

// IsReadable is false if every operation returns the result of GetDamage.
func (s *State) IsReadable() bool { return s.database != nil }

// classifyReadError adds disk.ErrCorrupt to an error of Pebble, unless the operating system has reported a cause other
// than damage. Pebble marks only some kinds of damage as corruption.
func (s *State) classifyReadError(err error) error {
	if err == nil || errors.Is(err, disk.ErrCorrupt) || errors.As(err, new(syscall.Errno)) && !storefs.IsDamage(err) {
		return err
	}
	return storefs.NewCorruptionError("read %s: %w", s.directory, err)
}

// recordReadError returns err. Damage marks the state, and another disk error fails the store.
func (s *State) recordReadError(err error) error {
	if errors.Is(err, disk.ErrCorrupt) && s.damage.CompareAndSwap(nil, new(err)) && !s.isReadOnly {
		if err := storefs.WriteFile(s.engine.config.FileSystem, filepath.Join(s.directory, damageMarkerName), []byte(err.Error())); err != nil {
			s.engine.config.Logger.Warn("could not mark a state as damaged", "error", err)
		}
	}
	return s.failure.SetReadError(err)
}

func (s *State) loadDamageMarker() error {
	path := filepath.Join(s.directory, damageMarkerName)
	isMarked, err := storefs.CheckExists(s.engine.config.FileSystem, path)
	if isMarked {
		s.damage.Store(new(storefs.NewCorruptionError("an earlier run found the damage that %s describes", path)))
	}
	return err
}

// Verify checks every checksum in the state's files, past Pebble's cache. GetDamage then returns what it has found.
// An error means that the check did not finish.
func (s *State) Verify(pass storefs.Pass) error {
	if s.GetDamage() != nil {
		return nil
	}
	if err := s.beginOperation(); err != nil {
		return err
	}
	defer s.guard.leave()
	var paceErr error
	err := s.verifyFiles(pass, storefs.PaceReads(s.engine.config.FileSystem, func(byteCount int) error {
		if paceErr = pass.Pace(byteCount); s.lifetime.Err() != nil {
			paceErr = disk.ErrClosed
		}
		return paceErr
	}))
	if err := cmp.Or(paceErr, s.failure.Get(), err); !errors.Is(err, disk.ErrCorrupt) {
		return err
	}
	_ = s.recordReadError(err)
	return nil
}

func (s *State) verifyFiles(pass storefs.Pass, fileSystem vfs.FS) error {
	// A compaction verifies the blocks that it reads, and then deletes their files.
	for _, path := range s.listDataFiles() {
		err := pass.VerifyOnce(path, func() error { return verifyDataFile(fileSystem, path) })
		if err != nil && slices.Contains(s.listDataFiles(), path) {
			return s.classifyReadError(fmt.Errorf("%s: %w", filepath.Base(path), err))
		}
	}
	if s.verifyManifest() != nil {
		time.Sleep(manifestWriteTime)
		if err := s.verifyManifest(); err != nil {
			return s.classifyReadError(fmt.Errorf("manifest: %w", err))
		}
	}
	return s.index.Verify(fileSystem, pass)
}

// listDataFiles returns the paths of the database's current tables and blob files, or none if the store has failed.
func (s *State) listDataFiles() []string {
	var paths []string
	if s.failure.Run(func() error {
		version := s.database.DebugCurrentVersion()
		for i := range version.Levels {
			for table := range version.Levels[i].All() {
				paths = append(paths, filepath.Join(s.directory, table.TableBacking.DiskFileNum.String()+tableSuffix))
			}
		}
		for file := range version.BlobFiles.All() {
			paths = append(paths, filepath.Join(s.directory, file.Physical.FileNum.String()+blobSuffix))
		}
		return nil
	}) != nil {
		return nil
	}
	return paths
}

func verifyDataFile(fileSystem vfs.FS, path string) error {
	if filepath.Ext(path) == blobSuffix {
		return readBlobFile(fileSystem, path, readAllBlocks)
	}
	file, err := fileSystem.Open(path)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	options := &pebble.Options{Filters: map[string]pebble.FilterPolicy{tableFilter.Name(): tableFilter}}
	options.EnsureDefaults()
	reader, err := sstable.NewReader(context.Background(), readable, options.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(reader.ValidateBlockChecksums(), reader.Close())
}

// verifyManifest reads the manifest that the next Open would read. That would take an invalid record for the end.
func (s *State) verifyManifest() error {
	fileSystem := s.engine.config.FileSystem
	description, err := pebble.Peek(s.directory, fileSystem)
	if err != nil {
		return err
	}
	if !description.Exists || description.FormatMajorVersion != pebbleFormat {
		return errors.New("a marker file is missing")
	}
	data, err := storefs.ReadFile(fileSystem, description.ManifestFilename)
	if err != nil {
		return err
	}
	for records := record.NewReader(bytes.NewReader(data), 0); err == nil; {
		var next io.Reader
		if next, err = records.Next(); errors.Is(err, io.EOF) && len(data) > 0 {
			return nil
		} else if err == nil {
			_, err = io.Copy(io.Discard, next)
		}
	}
	return err
}

package statedb

import (
	"io"
	"path/filepath"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// compactionCategory is what Pebble v2.1.7 passes to Create for a compaction's output.
	compactionCategory vfs.DiskWriteCategory = "pebble-compaction"
	// walCategory is that of the write-ahead log, which Pebble creates and keeps open although it is disabled.
	walCategory vfs.DiskWriteCategory = "pebble-wal"
)

const optionsPrefix, markerPrefix = "OPTIONS-", "marker."

// pebbleFileSystem fails the store and halts the calling goroutine when the creation, a write, a sync or the close
// of a written file fails. Pebble v2.1.7 panics on some of these errors, such as a failed sync of a
// directory or of a blob file.
type pebbleFileSystem struct {
	vfs.FS
	state *State
	blobs *blobChecker
}

func (f pebbleFileSystem) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if filepath.Ext(name) == blobSuffix {
		if err := f.blobs.checkFooter(name); err != nil {
			return nil, err
		}
	}
	return f.FS.Open(name, options...)
}

func (f pebbleFileSystem) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == walCategory {
		return vfs.NewMem().Create(filepath.Base(name), category)
	}
	if category == blobRewriteCategory {
		if err := f.blobs.checkRewriteInput(); err != nil {
			return nil, err
		}
	}
	f.syncBeforeMarkerChange(name)
	file, err := f.FS.Create(name, category)
	_ = f.state.haltOnError(err)
	if file = (pebbleFile{file, f.state}); category == compactionCategory {
		file = f.state.engine.compactionPacer.PaceFile(f.state.lifetime, file)
	}
	return file, nil
}

func (f pebbleFileSystem) Remove(name string) error {
	f.syncBeforeMarkerChange(name)
	f.state.removalMutex.Lock()
	defer f.state.removalMutex.Unlock()
	return f.FS.Remove(name)
}

// syncBeforeMarkerChange orders the steps of a manifest's replacement. Pebble v2.1.7 creates the manifest, creates the marker
// that names it and removes the previous marker before one sync of the directory, and a power loss may keep any of the three.
func (f pebbleFileSystem) syncBeforeMarkerChange(name string) {
	if strings.HasPrefix(filepath.Base(name), markerPrefix) {
		_ = pebbleDirectory{state: f.state, path: filepath.Dir(name)}.Sync() // An error halts.
	}
}

// Lock does nothing, because the store's lock covers all its databases.
func (pebbleFileSystem) Lock(string) (io.Closer, error) { return io.NopCloser(nil), nil }

// Rename discards the file of options that Pebble writes at each open. It has no checksum, and a
// damaged one would keep an intact database from opening.
func (f pebbleFileSystem) Rename(oldName, newName string) error {
	if strings.HasPrefix(filepath.Base(newName), optionsPrefix) {
		return f.Remove(oldName)
	}
	return f.FS.Rename(oldName, newName)
}

// OpenDir keeps no descriptor, of which Pebble would hold four for each shard.
func (f pebbleFileSystem) OpenDir(name string) (vfs.File, error) {
	file, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return pebbleDirectory{file, f.state, name}, file.Close()
}

// A pebbleDirectory is only synced and closed.
type pebbleDirectory struct {
	vfs.File
	state *State
	path  string
}

func (d pebbleDirectory) Sync() error {
	return d.state.runSync(func() error { return storefs.SyncDirectory(d.state.engine.config.FileSystem, d.path) })
}

func (pebbleDirectory) Close() error { return nil }

type pebbleFile struct {
	vfs.File
	state *State
}

func (s *State) haltOnError(err error) error {
	if err != nil {
		s.failure.Halt(err)
	}
	return nil
}

func (s *State) runSync(syncFile func() error) error {
	if s.skipsSyncs.Load() {
		return nil
	}
	return s.haltOnError(syncFile())
}

func (f pebbleFile) Write(data []byte) (int, error) {
	size, err := f.File.Write(data)
	return size, f.state.haltOnError(err)
}

func (f pebbleFile) SyncTo(length int64) (bool, error) {
	isFullSync, err := f.File.SyncTo(length)
	return isFullSync, f.state.haltOnError(err)
}

func (f pebbleFile) Sync() error     { return f.state.runSync(f.File.Sync) }
func (f pebbleFile) SyncData() error { return f.state.runSync(f.File.SyncData) }
func (f pebbleFile) Close() error    { return f.state.haltOnError(f.File.Close()) }

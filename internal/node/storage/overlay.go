package storage

import (
	"cmp"
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
	"github.com/cuvane/cuvane/internal/node/storage/wal"
)

// An Overlay is the data that a store with Options.Overlay reads. It may be read-only or on another file system.
type Overlay struct {
	DataDir string
	// QuarantineName, if set, is a result of ListQuarantinedCopies, which is read instead of the store.
	QuarantineName string
	// AnchorFile may be empty or missing. The data then has disk.TrustRestored.
	AnchorFile string
}

func (o Overlay) locateStore() string {
	return filepath.Join(o.DataDir, cmp.Or(o.QuarantineName, storeDirectoryName))
}

// locateOriginal returns the paths that an error must name.
func (o Options) locateOriginal() Overlay {
	return *cmp.Or(o.Overlay, &Overlay{DataDir: o.DataDir, AnchorFile: o.AnchorFile})
}

// lockStore keeps a node from opening the store. A backup has no lock file. A quarantined copy needs no lock, and
// releasing one would release that of a store which this process has open.
func (o Overlay) lockStore() (io.Closer, error) {
	if o.QuarantineName != "" {
		return io.NopCloser(nil), nil
	}
	lock, err := os.Open(filepath.Join(o.DataDir, lockFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return io.NopCloser(nil), nil
	} else if err != nil {
		return nil, err
	}
	if err := unix.FcntlFlock(lock.Fd(), unix.F_SETLK, &unix.Flock_t{Type: unix.F_RDLCK}); err != nil {
		return nil, errors.Join(describeLockFailure(o.DataDir, err), lock.Close())
	}
	return lock, nil
}

// copyAnchor writes in place, because Open has locked target.
func (o Overlay) copyAnchor(target string) error {
	anchor, err := wal.ReadAnchor(vfs.Default, o.AnchorFile)
	if anchor == nil {
		return err
	}
	return os.WriteFile(target, anchor.Encode(nil), 0o600)
}

// openOverlay is openStore on symbolic links to the files of options.Overlay.
func openOverlay(options Options, environment environment) (store *Store, err error) {
	lock, err := options.Overlay.lockStore()
	if err != nil {
		return nil, err
	}
	defer func() {
		if store == nil {
			err = errors.Join(err, lock.Close())
		} else {
			store.locks = append(store.locks, lock)
		}
	}()
	source, err := filepath.Abs(options.Overlay.locateStore())
	if err == nil {
		err = errors.Join(options.Overlay.copyAnchor(options.AnchorFile),
			storefs.LinkTree(symlinkFS{environment.fileSystem}, source, filepath.Join(options.DataDir, storeDirectoryName)))
	}
	if err != nil {
		return nil, err
	}
	environment.fileSystem = overlayFS{environment.fileSystem}
	return openStore(options, environment)
}

// overlayFS replaces a symbolic link before it opens that for writing. The embedded Create does so too, and only
// Pebble's write-ahead log, which is disabled, calls ReuseForWrite.
type overlayFS struct{ vfs.FS }

func (o overlayFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	if source, err := os.Readlink(path); err == nil {
		// Another goroutine may be reading path, and would take a partial copy for damage.
		temporaryPath := path + ".tmp"
		if err := vfs.Copy(o.FS, source, temporaryPath); err != nil {
			return nil, err
		}
		if err := o.Rename(temporaryPath, path); err != nil {
			return nil, err
		}
	}
	return o.FS.OpenReadWrite(path, category, options...)
}

func (o overlayFS) Lock(path string) (io.Closer, error) {
	if err := o.RemoveAll(path); err != nil {
		return nil, err
	}
	return o.FS.Lock(path)
}

// symlinkFS creates symbolic links instead of hard links.
type symlinkFS struct{ vfs.FS }

func (symlinkFS) Link(source, target string) error { return os.Symlink(source, target) }

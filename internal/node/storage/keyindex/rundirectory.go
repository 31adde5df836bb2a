package keyindex

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const runSuffix = ".run"

// A runDirectory holds the run files of one Index.
type runDirectory struct {
	*Budget
	fileSystem vfs.FS
	path       string
	lastNumber atomic.Uint64

	// mutex guards obsolete, the runs that only an earlier version of the database refers to.
	mutex    sync.Mutex
	obsolete []*run
}

func (d *runDirectory) formatPath(number uint64) string {
	return filepath.Join(d.path, fmt.Sprintf("%020d%s", number, runSuffix))
}

// adoptRun checks the size of a stored run's file, and reads its fences.
func (d *runDirectory) adoptRun(metadata runMetadata) (*run, error) {
	r := &run{runMetadata: metadata, directory: d}
	info, err := d.fileSystem.Stat(r.getPath())
	if err != nil {
		return nil, storefs.ClassifyReadError(r.getPath(), err)
	}
	if expected := r.getFilterOffset() + r.FilterSize; info.Size() != expected {
		return nil, storefs.NewCorruptionError("%s has %d bytes, expected %d", r.getPath(), info.Size(), expected)
	}
	d.lastNumber.Store(max(d.lastNumber.Load(), r.Number))
	return r, r.loadFences()
}

// markObsolete takes a run that a committed batch has removed from its shard's list.
func (d *runDirectory) markObsolete(r *run) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.obsolete = append(d.obsolete, r)
}

// RemoveObsoleteAfter calls flush, and then removes the runs that were obsolete before it and have no
// reader. Without the flush, a crash could restore a version of the database that needs them.
func (x *Index) RemoveObsoleteAfter(flush func() error) error {
	d := &x.directory
	d.mutex.Lock()
	obsolete := d.obsolete
	d.obsolete = nil
	d.mutex.Unlock()
	if err := flush(); err != nil {
		return err
	}
	for _, r := range obsolete {
		if r.readerCount.Load() > 0 {
			d.markObsolete(r)
			continue
		}
		r.closeKeptFile()
		if err := r.removeFiles(); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) removeFiles() error {
	for _, path := range []string{r.getFilterPath(), r.getPath()} {
		if err := r.directory.fileSystem.Remove(path); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

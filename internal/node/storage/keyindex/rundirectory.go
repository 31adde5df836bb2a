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

const (
	runSuffix = ".run"
	// A filter has 21 bits for each key if the budget allows. With fewer than 4 it would pass most keys.
	keysPerFilterBlock, maxKeysPerFilterBlock = 6, 32
)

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

// reserveFilter takes the size of a new run's filter from the budget. One filter gets at most a quarter
// of what is free. When the budget runs low, the largest runs therefore lose accuracy first, and the many
// small ones, whose filters save as many reads for far less memory, keep theirs.
func (d *runDirectory) reserveFilter(recordCount, replacedFilterSize int64) int64 {
	blockCount := min(1+recordCount/keysPerFilterBlock, (d.freeFilterSize.Load()+replacedFilterSize)/4/filterBlockSize)
	if blockCount*maxKeysPerFilterBlock < recordCount {
		return 0
	}
	d.freeFilterSize.Add(-blockCount * filterBlockSize)
	return blockCount * filterBlockSize
}

// adoptRun checks the size of a stored run's file, without reading it.
func (d *runDirectory) adoptRun(metadata runMetadata) (*run, error) {
	r := &run{runMetadata: metadata, directory: d}
	info, err := d.fileSystem.Stat(r.getPath())
	if err != nil {
		return nil, storefs.ClassifyReadError(r.getPath(), err)
	}
	if expected := r.getPageCount()*runPageSize + r.FilterSize; info.Size() != expected {
		return nil, storefs.NewCorruptionError("%s has %d bytes, expected %d", r.getPath(), info.Size(), expected)
	}
	d.lastNumber.Store(max(d.lastNumber.Load(), r.Number))
	d.freeFilterSize.Add(-r.FilterSize)
	return r, nil
}

// retireRuns takes runs that a committed batch has removed from their shard's list.
func (d *runDirectory) retireRuns(runs []filteredRun) {
	for _, retired := range runs {
		d.freeFilterSize.Add(retired.FilterSize)
		d.markObsolete(retired.run)
	}
}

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
		} else if err := d.fileSystem.Remove(r.getPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

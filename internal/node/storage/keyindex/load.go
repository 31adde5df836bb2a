package keyindex

import (
	"encoding/json"
	"errors"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// encodeRunList returns the runMetadata of runs as JSON.
func encodeRunList(runs []filteredRun) []byte {
	var list []runMetadata
	for _, r := range runs {
		list = append(list, r.runMetadata)
	}
	encoded, _ := json.Marshal(list) // Integers always have an encoding.
	return encoded
}

// LoadJournal adds the records of a stored journal value. Serial numbers must ascend.
func (x *Index) LoadJournal(serial uint64, value []byte) {
	x.nextSerial = serial
	x.AddRecords(decodeRecords(nil, value))
}

// LoadRunList adds the runs of a stored list.
func (x *Index) LoadRunList(encoded []byte) error {
	var list []runMetadata
	if err := json.Unmarshal(encoded, &list); err != nil {
		return storefs.NewCorruptionError("list of the runs in %s: %w", x.directory.path, err)
	}
	for _, metadata := range list {
		adopted, err := x.directory.adoptRun(metadata)
		if err != nil {
			return err
		}
		x.updateView(func(v *View) { v.runs = append(v.runs, filteredRun{run: adopted, awaitsFilter: true}) })
		x.addRecordCount(adopted.RecordCount)
	}
	return nil
}

// ListPaths returns the paths of the index's runs.
func (x *Index) ListPaths() (paths []string) {
	for _, r := range x.view.Load().runs {
		paths = append(paths, r.getPath())
	}
	return paths
}

// RemoveOrphans removes the files that an interrupted merge left behind. No merge may be running.
func (x *Index) RemoveOrphans() error {
	d, usedPaths := &x.directory, x.ListPaths()
	names, err := d.fileSystem.List(d.path)
	for _, name := range names {
		path, suffix := filepath.Join(d.path, name), filepath.Ext(name)
		if (suffix == runSuffix || suffix == filterSuffix) && !slices.Contains(usedPaths, strings.TrimSuffix(path, suffix)+runSuffix) {
			err = errors.Join(err, d.fileSystem.Remove(path))
		}
	}
	return err
}

// Verify reads every run through fileSystem. A filter file is verified whenever it is loaded.
func (x *Index) Verify(fileSystem vfs.FS, pass storefs.Pass) error {
	view, directory := x.AcquireView(), &runDirectory{fileSystem: fileSystem, path: x.directory.path}
	defer view.Release()
	for _, stored := range view.runs {
		r := &run{runMetadata: stored.runMetadata, directory: directory}
		if err := pass.VerifyOnce(r.getPath(), r.verify); err != nil {
			return err
		}
	}
	return nil
}

func (r *run) verify() error {
	if err := r.loadFences(); err != nil {
		return err
	}
	if err := mergeRecords(nil, []filteredRun{{run: r}}, nil, false, func(Record) bool { return true }); err != nil {
		return err
	}
	_, err := r.readFilter()
	return err
}

// A Builder fills an empty Index from ascending keys. The caller must end it with Finish or Abort.
type Builder struct {
	index  *Index
	writer *runWriter // nil before the first key, and after Finish or Abort
	// lastHigh is the first high word of the last page of AddPart.
	lastHigh uint64
}

// NewBuilder requires an empty index.
func (x *Index) NewBuilder() *Builder { return &Builder{index: x} }

// AddKey adds a hashed key, which must be greater than the previous one.
func (b *Builder) AddKey(key, value []byte) error {
	record, err := NewRecord(key, value)
	if err == nil {
		err = b.createWriter()
	}
	if err != nil {
		return err
	}
	return b.writer.addRecord(record)
}

func (b *Builder) createWriter() (err error) {
	if b.writer == nil {
		b.writer, err = b.index.directory.createRun()
	}
	return err
}

// Finish adds the keys to the index, and returns the list of runs that the caller must store, or nil without keys. The
// next Merge writes the filter.
func (b *Builder) Finish() (runList []byte, err error) {
	writer := b.writer
	if b.writer = nil; writer == nil {
		return nil, nil
	}
	b.index.addRecordCount(writer.run.RecordCount)
	built, err := writer.finish()
	if err != nil {
		return nil, err
	}
	b.index.updateView(func(v *View) { v.runs = append(v.runs, built) })
	return encodeRunList([]filteredRun{built}), nil
}

// Abort discards the keys. After Finish it does nothing.
func (b *Builder) Abort() {
	if b.writer != nil {
		b.writer.abort()
		b.writer = nil
	}
}

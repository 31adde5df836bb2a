package keyindex

import (
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A runWriter writes a new run. The caller must end it with finish or abort.
type runWriter struct {
	run  *run
	file vfs.File
	// pages holds the pages that are not written yet. The last one may be incomplete.
	pages []byte
}

func (d *runDirectory) createRun() (*runWriter, error) {
	created := &run{runMetadata: runMetadata{Number: d.lastNumber.Add(1)}, directory: d}
	file, err := storefs.CreateLargeFile(d.fileSystem, created.getPath())
	if err != nil {
		return nil, err
	}
	return &runWriter{run: created, file: file, pages: make([]byte, 0, pagesPerTransfer*runPageSize)}, nil
}

// addRecord requires a record whose key is greater than the previous one.
func (w *runWriter) addRecord(record Record) error {
	w.pages = record.Append(w.pages)
	if w.run.RecordCount++; w.run.RecordCount%recordsPerPage != 0 {
		return nil
	}
	if w.completePage(); len(w.pages) < cap(w.pages) {
		return nil
	}
	return w.writePages()
}

func (w *runWriter) completePage() {
	w.pages = append(w.pages, make([]byte, runPageSize-len(w.pages)%runPageSize)...)
	page := w.pages[len(w.pages)-runPageSize:]
	binary.BigEndian.PutUint32(page[runPageSize-crc32.Size:], w.run.computePageChecksum(page, w.run.getPageCount()-1))
}

func (w *runWriter) writePages() error {
	_, err := w.file.Write(w.pages)
	w.pages = w.pages[:0]
	return err
}

// finish makes the run durable. replacedFilterSize is the size of the filters of the runs that it replaces.
func (w *runWriter) finish(replacedFilterSize int64) (filteredRun, error) {
	r, directory := w.run, w.run.directory
	if r.RecordCount%recordsPerPage != 0 {
		w.completePage()
	}
	r.FilterSize = directory.reserveFilter(r.RecordCount, replacedFilterSize)
	filter, err := make(Filter, r.FilterSize), w.writePages()
	if err == nil && len(filter) > 0 {
		err = w.writeFilter(filter)
	}
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		w.abort()
		return filteredRun{}, err
	}
	return filteredRun{filter, r}, errors.Join(w.file.Close(), storefs.SyncDirectory(directory.fileSystem, directory.path))
}

// writeFilter fills filter from the written pages, because its size depends on their number, and appends it.
func (w *runWriter) writeFilter(filter Filter) error {
	file, err := w.run.openFile()
	if err != nil {
		return err
	}
	defer file.Close()
	source := w.run.newSource(file, 0, false)
	records, err := source()
	for ; len(records) > 0; records, err = source() {
		for _, record := range records {
			filter.Add(record.GetHash())
		}
	}
	w.run.FilterChecksum = storefs.ComputeChecksum(filter)
	for chunk := range slices.Chunk(filter, cap(w.pages)) {
		if err == nil {
			w.pages = append(w.pages, chunk...) // A vfs.File may modify the argument of Write.
			err = w.writePages()
		}
	}
	return err
}

// abort discards the run. Its errors do not matter, because RemoveOrphans removes what remains.
func (w *runWriter) abort() {
	_ = w.file.Close()
	_ = w.run.directory.fileSystem.Remove(w.run.getPath())
	w.run.directory.freeFilterSize.Add(w.run.FilterSize)
}

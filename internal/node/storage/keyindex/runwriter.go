package keyindex

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// A runWriter writes a new run. The caller must end it with finish or abort.
type runWriter struct {
	run  *run
	file vfs.File
	// filter receives the keys, unless it is empty.
	filter Filter
	// records holds those that are in no page yet, and group the pages that are not written yet.
	records []Record
	group   []byte
}

func (d *runDirectory) createRun() (*runWriter, error) {
	created := &run{runMetadata: runMetadata{Number: d.lastNumber.Add(1)}, directory: d}
	file, err := storefs.CreateLargeFile(d.fileSystem, created.getPath())
	if err != nil {
		return nil, err
	}
	return &runWriter{run: created, file: file, group: make([]byte, 0, pagesPerGroup*pageSize)}, nil
}

// addRecord requires a record whose key is greater than the previous one.
func (w *runWriter) addRecord(record Record) error {
	if w.records, w.run.RecordCount = append(w.records, record), w.run.RecordCount+1; len(w.records) < maxRecordsPerPage {
		return nil
	}
	return w.addPage()
}

func (w *runWriter) addPage() error {
	var page [pageSize]byte
	count := encodePage(&page, w.records)
	w.addToFilter(w.records[:count])
	w.records = append(w.records[:0], w.records[count:]...)
	return w.appendPage(&page)
}

// addEncodedPage requires a writer without a filter.
func (w *runWriter) addEncodedPage(page *[pageSize]byte, recordCount int) error {
	if err := w.addLastPages(); err != nil {
		return err
	}
	w.run.RecordCount += int64(recordCount)
	return w.appendPage(page)
}

func (w *runWriter) appendPage(page *[pageSize]byte) error {
	if len(w.group) == 0 {
		w.run.fences = append(w.run.fences, readFirstHighWord(page))
	}
	w.group = append(w.group, page[:pagePayloadSize]...)
	w.group = binary.BigEndian.AppendUint32(w.group, w.run.computePageChecksum(w.group[len(w.group)-pagePayloadSize:], w.run.PageCount))
	w.run.PagesChecksum = storefs.UpdateChecksum(w.run.PagesChecksum, w.group[len(w.group)-pageSize+pagePayloadSize:])
	if w.run.PageCount++; len(w.group) < cap(w.group) {
		return nil
	}
	return w.writeGroup()
}

func (w *runWriter) addToFilter(records []Record) {
	for i := 0; i < len(records) && len(w.filter) > 0; i++ {
		w.filter.Add(records[i].GetHash())
	}
}

func (w *runWriter) writeGroup() error {
	w.run.directory.WrittenBytes.Add(uint64(len(w.group)))
	_, err := w.file.Write(w.group)
	w.group = w.group[:0]
	return err
}

// addLastPages puts all records into pages.
func (w *runWriter) addLastPages() (err error) {
	for len(w.records) > 0 && err == nil {
		err = w.addPage()
	}
	return err
}

// finish makes the run durable.
func (w *runWriter) finish() (filteredRun, error) {
	r, err := w.run, w.addLastPages()
	if err == nil && len(w.group) > 0 {
		err = w.writeGroup()
	}
	var fences []byte
	for _, fence := range r.fences {
		fences = binary.BigEndian.AppendUint64(fences, fence)
	}
	r.FilterSize, r.FenceChecksum, r.FilterChecksum = int64(len(w.filter)), storefs.ComputeChecksum(fences), storefs.ComputeChecksum(w.filter)
	for _, section := range [][]byte{fences, w.filter} {
		for chunk := range slices.Chunk(section, cap(w.group)) {
			if err == nil {
				w.group = append(w.group, chunk...) // A vfs.File may modify the argument of Write.
				err = w.writeGroup()
			}
		}
	}
	if err == nil {
		err = w.file.SyncData()
	}
	if err != nil {
		w.abort()
		return filteredRun{}, err
	}
	return filteredRun{filter: w.filter, run: r}, errors.Join(w.file.Close(), storefs.SyncDirectory(r.directory.fileSystem, r.directory.path))
}

// abort discards the run. Its errors do not matter, because RemoveOrphans removes what remains.
func (w *runWriter) abort() {
	_ = w.file.Close()
	_ = w.run.directory.fileSystem.Remove(w.run.getPath())
}

package keyindex

import (
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// windowPageCount pages around the interpolated position nearly always hold a random key.
const windowPageCount = 2

type lookupBuffer struct {
	data    [pagesPerGroup * pageSize]byte
	records []Record
}

var lookupBuffers = sync.Pool{New: func() any { return new(lookupBuffer) }}

// locateWindow returns the pages of a group that most probably hold the keys with this high word.
func (r *run) locateWindow(group int, high uint64) (firstPage, pageCount int64) {
	firstPage, pageCount = r.locateGroup(group)
	start, end := r.fences[group], high|valueMask // That is the last high word with the same prefix.
	if group+1 < len(r.fences) {
		end = r.fences[group+1]
	}
	if pageCount <= windowPageCount || r.isPlain() || start>>56 != end>>56 {
		return firstPage, pageCount
	}
	center := float64(max(high, start)-start) / float64(end-start+1) * float64(pageCount)
	return firstPage + min(max(int64(center+0.5)-windowPageCount/2, 0), pageCount-windowPageCount), windowPageCount
}

// findRecord usually reads once. Keys that a client has searched for can be spread unevenly, which costs a read of their group.
func (r *run) findRecord(key Record) (_ Record, found bool, _ error) {
	buffer := lookupBuffers.Get().(*lookupBuffer)
	defer lookupBuffers.Put(buffer)
	for group := r.findFirstGroup(key.high); group < len(r.fences) && r.fences[group] <= key.high; group++ {
		if err := r.readCandidates(buffer, group, key.high); err != nil {
			return Record{}, false, err
		}
		if index, found := slices.BinarySearchFunc(buffer.records, key, compareKeys); found {
			return buffer.records[index], true, nil
		}
	}
	return Record{}, false, nil
}

// readCandidates sets buffer.records to ascending records, among them all of the group that have this high word.
func (r *run) readCandidates(buffer *lookupBuffer, group int, high uint64) (err error) {
	groupStart, groupSize := r.locateGroup(group)
	firstPage, pageCount := r.locateWindow(group, high)
	if err = r.readWindow(buffer, firstPage, pageCount, high); err != nil {
		return err
	}
	hasLowerBound := firstPage == groupStart || readFirstHighWord((*[pageSize]byte)(buffer.data[:])) < high
	hasUpperBound := firstPage+pageCount == groupStart+groupSize || len(buffer.records) > 0 && buffer.records[len(buffer.records)-1].high > high
	//guard:reject I3 TestLookupFindsKeysOfAnyDistribution
	if !hasLowerBound || !hasUpperBound {
		err = r.readWindow(buffer, groupStart, groupSize, high)
	}
	return err
}

func (r *run) readWindow(buffer *lookupBuffer, firstPage, pageCount int64, high uint64) (err error) {
	startedAt := time.Now()
	buffer.records, err = r.readPages(buffer.records[:0], buffer.data[:pageCount*pageSize], firstPage, high, high)
	r.directory.ReadLatency.Record(time.Since(startedAt))
	return err
}

// startRead has the kernel begin the first read of findRecord, if the run keeps a descriptor. The caller need not be a reader.
func (r *run) startRead(high uint64) {
	r.closeMutex.RLock()
	defer r.closeMutex.RUnlock()
	if kept := r.keptFile.Load(); kept != nil {
		firstPage, pageCount := r.locateWindow(r.findFirstGroup(high), high)
		_ = (*kept).Prefetch(firstPage*pageSize, pageCount*pageSize) // The read reports any error.
	}
}

// keepFile keeps a descriptor for a run that many lookups read, if the budget has one. The lookup reports any error.
func (r *run) keepFile() {
	if r.keptFile.Load() != nil || !r.directory.keptFiles.TryAcquire(1) {
		return
	}
	file, err := r.directory.fileSystem.Open(r.getPath(), vfs.RandomReadsOption)
	if err == nil && r.keptFile.CompareAndSwap(nil, &file) {
		return
	}
	if r.directory.keptFiles.Release(1); err == nil {
		_ = file.Close() // It was not written.
	}
}

// closeKeptFile requires that the run has no reader.
func (r *run) closeKeptFile() {
	r.closeMutex.Lock()
	defer r.closeMutex.Unlock()
	if kept := r.keptFile.Swap(nil); kept != nil {
		_ = (*kept).Close() // It was not written.
		r.directory.keptFiles.Release(1)
	}
}

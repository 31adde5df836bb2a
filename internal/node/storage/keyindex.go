package storage

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

// A keyIndex holds the hashed keys of one shard outside the database's tree, where they would make every
// flush overlap all others and cause most compactions (journal/hashed-keys.md).
//
// A batch stores all its hashed records as one journal value in the database, so they are as atomic and
// as durable as its other writes. They also enter a keyBuffer. A full buffer is merged with the newest
// runs into a new run. Once that file is synced, one batch replaces the shard's list of runs and
// deletes the buffer's journal values. Every version of the database thus leads to all its keys.
type keyIndex struct {
	view atomic.Pointer[indexView]
	// mutex is held to replace view, and to become a reader of its runs. It guards isMerging.
	mutex     sync.Mutex
	isMerging bool
	// nextSerial numbers the journal values. Only the pending commit uses it.
	nextSerial uint64
}

// An indexView is an immutable version of a keyIndex. Its buffers and runs are ordered oldest first.
type indexView struct {
	buffers []keyBuffer
	runs    []filteredRun
	// These usually back the slices, which saves a lookup a dependent cache miss.
	bufferArray [1]keyBuffer
	runArray    [6]filteredRun
}

// A filteredRun is a run with its filter, which is empty until it has been loaded.
type filteredRun struct {
	filter bloomFilter
	*run
}

// updateView replaces the view by a copy that change has modified.
func (x *keyIndex) updateView(change func(*indexView)) {
	next := new(indexView)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	current := x.view.Load()
	next.buffers, next.runs = append(next.bufferArray[:0], current.buffers...), append(next.runArray[:0], current.runs...)
	change(next)
	x.view.Store(next)
}

// acquireView returns a view whose files remain until the caller calls its release.
func (x *keyIndex) acquireView() *indexView {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	view := x.view.Load()
	for _, r := range view.runs {
		r.readerCount.Add(1)
	}
	return view
}

func (v *indexView) release() {
	for _, r := range v.runs {
		r.readerCount.Add(-1)
	}
}

// addRecords makes the records of the journal value nextSerial visible. Calls must not overlap. A merge
// never takes the newest buffer, so that one is filled without the mutex.
func (x *keyIndex) addRecords(records []hashedRecord, bufferCapacity int) {
	var buffer keyBuffer
	if buffers := x.view.Load().buffers; len(buffers) > 0 {
		buffer = buffers[len(buffers)-1]
	}
	isNew := len(buffer.records)+len(records) > cap(buffer.records)
	if isNew {
		buffer = newKeyBuffer(max(bufferCapacity, len(records)), x.nextSerial)
	}
	buffer.addRecords(records)
	x.nextSerial++
	buffer.endSerial = x.nextSerial
	x.updateView(func(v *indexView) {
		if !isNew {
			v.buffers = v.buffers[:len(v.buffers)-1]
		}
		v.buffers = append(v.buffers, buffer)
	})
}

func (x *keyIndex) prefetchKey(key []byte) {
	if len(key) != disk.HashedKeySize {
		return
	}
	view, record := x.view.Load(), decodeHashedKey(key)
	prefetch.Value(view)
	for i := range view.buffers {
		view.buffers[i].prefetchSlot(record)
	}
	for i := range view.runs {
		prefetch.Value(view.runs[i].filter.locateBlock(record.getHash()))
	}
}

// getValue takes no lock and reads no file if the filters exclude key.
func (x *keyIndex) getValue(key []byte) ([]byte, bool, error) {
	if len(key) != disk.HashedKeySize || !x.view.Load().mayContain(decodeHashedKey(key)) {
		return nil, false, nil
	}
	view := x.acquireView()
	defer view.release()
	return view.getValue(key)
}

func (v *indexView) mayContain(key hashedRecord) bool {
	for i := range v.runs {
		if v.runs[i].filter.mayContain(key.getHash()) {
			return true
		}
	}
	_, found := v.findBuffered(key)
	return found
}

func (v *indexView) findBuffered(key hashedRecord) (record hashedRecord, found bool) {
	for i := 0; i < len(v.buffers) && !found; i++ {
		record, found = v.buffers[i].findRecord(key)
	}
	return record, found
}

// getValue requires an acquired view.
func (v *indexView) getValue(encodedKey []byte) (value []byte, found bool, err error) {
	if len(encodedKey) != disk.HashedKeySize {
		return nil, false, nil
	}
	key := decodeHashedKey(encodedKey)
	record, found := v.findBuffered(key)
	for _, r := range slices.Backward(v.runs) {
		if !found && err == nil && r.filter.mayContain(key.getHash()) {
			record, found, err = r.findRecord(key)
		}
	}
	if found {
		_, value = record.splitFields(new([hashedRecordSize]byte))
	}
	return value, found, err
}

// scanRange is disk.Reader.Scan for an acquired view.
func (v *indexView) scanRange(lower, upper []byte, descending bool, visit func(key, value []byte) bool) error {
	var buffer [hashedRecordSize]byte
	visit = limitToRange(lower, upper, visit)
	return mergeRecords(v.buffers, v.runs, lower, descending, func(record hashedRecord) bool {
		return visit(record.splitFields(&buffer))
	})
}

// mergeRecords visits the records of buffers and runs in order, until visit returns false. It skips the
// pages whose keys are all below lower.
func mergeRecords(buffers []keyBuffer, runs []filteredRun, lower []byte, descending bool, visit func(hashedRecord) bool) error {
	var sources []recordSource
	for i := range buffers {
		sources = append(sources, buffers[i].newSource(descending))
	}
	for _, r := range runs {
		file, err := r.openFile()
		if err != nil {
			return err
		}
		defer file.Close()
		firstPage, err := r.findFirstPage(file, lower)
		if err != nil {
			return err
		}
		sources = append(sources, r.newSource(file, firstPage, descending))
	}
	return mergeSources(sources, descending, visit)
}

// Package keyindex holds the hashed keys of one shard outside the database's tree, where they would make every
// flush overlap all others and cause most compactions (journal/hashed-keys.md, journal/request-index.md).
//
// A batch stores all its hashed records as one journal value in the database, so they are as atomic and
// as durable as its other writes. They also enter a keyBuffer. A full buffer is merged with the newest
// runs into a new run. Once that file is synced, one batch replaces the shard's list of runs and
// deletes the buffer's journal values. Every version of the database thus leads to all its keys.
package keyindex

import (
	"encoding/binary"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/semaphore"

	"github.com/cuvane/cuvane/internal/core/disk"
	"github.com/cuvane/cuvane/internal/core/latency"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

// An Index holds the hashed keys of one shard.
type Index struct {
	directory runDirectory
	view      atomic.Pointer[View]
	// mutex is held to replace view, and to become a reader of its runs. It guards isMerging.
	mutex     sync.Mutex
	isMerging bool
	// nextSerial numbers the journal values. Only the pending commit uses it.
	nextSerial  uint64
	recordCount atomic.Int64
}

// The bounds of the range of all hashed keys.
var (
	StartKey = []byte{disk.FirstHashedPrefix}
	EndKey   = []byte{disk.LastHashedPrefix + 1}
)

// Counters measures the work of all indexes.
type Counters struct {
	// ReadLatency is the time that a lookup waits for each of its reads.
	ReadLatency latency.Histogram
	// WrittenBytes counts the bytes of all new runs.
	WrittenBytes atomic.Uint64
}

// A Budget bounds what the indexes of all shards use.
type Budget struct {
	Counters
	// CheckFreeSpace, if set, returns disk.ErrNoSpace unless pendingSize more bytes of a copy of copySize bytes fit.
	CheckFreeSpace func(pendingSize, copySize uint64) error
	// pendingSize counts the bytes that the running merges have yet to write.
	pendingSize atomic.Int64
	// bufferCapacity is the number of records in a keyBuffer.
	bufferCapacity int
	// filterSize is the filters' memory, and recordCount the number of keys in all indexes.
	filterSize  int64
	recordCount atomic.Int64
	// These bound the running merges, the descriptors that runs keep, and the cores that compute ribbon filters.
	merges, keptFiles, solvers *semaphore.Weighted
	pacer                      storefs.WritePacer
}

// NewBudget takes the bytes of one buffer and of all filters.
func NewBudget(bufferSize int, filterSize, maxOpenFiles int64) *Budget {
	const filesPerMerge = 4 // An input, and the outputs of nested merges
	maxMergeCount := max(maxOpenFiles/2/filesPerMerge, 1)
	return &Budget{
		bufferCapacity: bufferSize / RecordSize, filterSize: filterSize, solvers: semaphore.NewWeighted(int64(max(runtime.GOMAXPROCS(0)/4, 1))),
		merges: semaphore.NewWeighted(maxMergeCount), keptFiles: semaphore.NewWeighted(maxOpenFiles / 2), pacer: storefs.NewWritePacer(maxMergeCount),
	}
}

// CountKeys returns the number of keys in all indexes.
func (b *Budget) CountKeys() int64 { return b.recordCount.Load() }

// New returns an empty index whose runs belong in directory.
func New(fileSystem vfs.FS, directory string, budget *Budget) *Index {
	x := &Index{directory: runDirectory{Budget: budget, fileSystem: fileSystem, path: directory}}
	x.view.Store(new(View))
	return x
}

// Close returns the index's part of the budget. No merge or lookup may be running.
func (x *Index) Close() {
	x.addRecordCount(-x.recordCount.Load())
	for _, r := range x.view.Load().runs {
		r.closeKeptFile()
	}
	x.directory.mutex.Lock()
	defer x.directory.mutex.Unlock()
	for _, r := range x.directory.obsolete {
		r.closeKeptFile()
	}
}

func (x *Index) addRecordCount(count int64) {
	x.recordCount.Add(count)
	x.directory.recordCount.Add(count)
}

// CountBuffers returns the number of buffers in memory, of which all but one wait for a merge.
func (x *Index) CountBuffers() int { return len(x.view.Load().buffers) }

// GetNextSerial returns the serial number of the journal value for the next AddRecords.
func (x *Index) GetNextSerial() uint64 { return x.nextSerial }

// MayContain is false only if Get would not find key. It reads no file.
func (x *Index) MayContain(key []byte) bool {
	return len(key) == disk.HashedKeySize && x.view.Load().mayContain(DecodeKey(key))
}

// A View is an immutable version of an Index. Its buffers and runs are ordered oldest first.
type View struct {
	buffers []keyBuffer
	runs    []filteredRun
	// These usually back the slices, which saves a lookup a dependent cache miss.
	bufferArray [1]keyBuffer
	runArray    [6]filteredRun
}

// A filteredRun is a run with at most one filter in memory.
type filteredRun struct {
	filter Filter
	ribbon *ribbonFilter
	*run
	// awaitsFilter is set from LoadRunList until the next Merge.
	awaitsFilter bool
}

func (r *filteredRun) mayContain(key Record) bool {
	if r.ribbon != nil {
		return r.ribbon.mayContain(key)
	}
	return r.filter.MayContain(key.GetHash())
}

// isReadOften reports whether about 1% of the absent keys, or more, pass the run's filter.
func (r *filteredRun) isReadOften() bool {
	return len(r.filter) == 0 && !r.awaitsFilter && r.ribbon.getDepth() < 7*stepsPerPlane
}

// updateView replaces the view by a copy that change has modified.
func (x *Index) updateView(change func(*View)) {
	next := new(View)
	x.mutex.Lock()
	defer x.mutex.Unlock()
	current := x.view.Load()
	next.buffers, next.runs = append(next.bufferArray[:0], current.buffers...), append(next.runArray[:0], current.runs...)
	change(next)
	x.view.Store(next)
}

// AcquireView returns a view whose files remain until the caller calls its Release.
func (x *Index) AcquireView() *View {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	view := x.view.Load()
	for _, r := range view.runs {
		r.readerCount.Add(1)
	}
	return view
}

// Release ends the use of an acquired view.
func (v *View) Release() {
	for _, r := range v.runs {
		r.readerCount.Add(-1)
	}
}

// AddRecords makes the records of the journal value nextSerial visible. Calls must not overlap. A merge
// never takes the newest buffer, so that one is filled without the mutex.
func (x *Index) AddRecords(records []Record) {
	var buffer keyBuffer
	if buffers := x.view.Load().buffers; len(buffers) > 0 {
		buffer = buffers[len(buffers)-1]
	}
	isNew := len(buffer.records)+len(records) > cap(buffer.records)
	if isNew {
		buffer = newKeyBuffer(max(x.directory.bufferCapacity, len(records)), x.nextSerial)
	}
	buffer.addRecords(records)
	x.addRecordCount(int64(len(records)))
	x.nextSerial++
	buffer.endSerial = x.nextSerial
	x.updateView(func(v *View) {
		if !isNew {
			v.buffers = v.buffers[:len(v.buffers)-1]
		}
		v.buffers = append(v.buffers, buffer)
	})
}

// Prefetch is disk.State.Prefetch. It loads the filters into the CPU cache, and the pages that they do not exclude into the page cache.
func (x *Index) Prefetch(key []byte) {
	if len(key) != disk.HashedKeySize {
		return
	}
	view, record := x.view.Load(), DecodeKey(key)
	prefetch.Value(view)
	for i := range view.buffers {
		view.buffers[i].prefetchSlot(record)
	}
	for _, r := range view.runs {
		if len(r.filter) > 0 {
			prefetch.Value(r.filter.locateBlock(record.GetHash()))
		} else if r.isReadOften() && r.mayContain(record) {
			r.startRead(record.high)
		}
	}
}

// Get takes no lock and reads no file if the filters exclude key.
func (x *Index) Get(key []byte) ([]byte, bool, error) {
	if !x.MayContain(key) {
		return nil, false, nil
	}
	view := x.AcquireView()
	defer view.Release()
	return view.Get(key)
}

func (v *View) mayContain(key Record) bool {
	for i := range v.runs {
		if v.runs[i].mayContain(key) {
			return true
		}
	}
	_, found := v.findBuffered(key)
	return found
}

func (v *View) findBuffered(key Record) (record Record, found bool) {
	for i := 0; i < len(v.buffers) && !found; i++ {
		record, found = v.buffers[i].findRecord(key)
	}
	return record, found
}

// Get requires an acquired view.
func (v *View) Get(encodedKey []byte) (value []byte, found bool, err error) {
	if len(encodedKey) != disk.HashedKeySize {
		return nil, false, nil
	}
	key := DecodeKey(encodedKey)
	record, found := v.findBuffered(key)
	for _, r := range slices.Backward(v.runs) {
		if !found && err == nil && r.mayContain(key) {
			if r.isReadOften() {
				r.keepFile()
			}
			record, found, err = r.findRecord(key)
		}
	}
	if found {
		_, value = record.splitFields(new([RecordSize]byte))
	}
	return value, found, err
}

// Scan visits the keys of an acquired view in order. It skips most of those below lower.
func (v *View) Scan(lower []byte, descending bool, visit func(key, value []byte) bool) error {
	var buffer [RecordSize]byte
	return mergeRecords(v.buffers, v.runs, lower, descending, func(record Record) bool {
		return visit(record.splitFields(&buffer))
	})
}

// mergeRecords visits the records of buffers and runs in order, until visit returns false. It skips the
// groups whose keys are all below lower.
func mergeRecords(buffers []keyBuffer, runs []filteredRun, lower []byte, descending bool, visit func(Record) bool) error {
	var sources []recordSource
	for i := range buffers {
		sources = append(sources, buffers[i].newSource(descending))
	}
	var lowerWord [8]byte
	copy(lowerWord[:], lower)
	for _, r := range runs {
		sources = append(sources, r.newSource(r.findFirstGroup(binary.BigEndian.Uint64(lowerWord[:])), descending))
	}
	return mergeSources(sources, descending, func(records []Record) bool {
		return !slices.ContainsFunc(records, func(record Record) bool { return !visit(record) })
	})
}

package keyindex

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	// A group is the pages of one fence, and of one sequential read or write.
	pagesPerGroup = 16
	fenceSize     = 8
)

// runMetadata describes a run file. It is stored as JSON.
type runMetadata struct {
	Number                  uint64
	RecordCount, FilterSize int64
	// PageCount is zero for a run of store format 2 or 3, which has plain records and no fences. A background merge rewrites it.
	PageCount                     int64
	FenceChecksum, FilterChecksum uint32
	// PagesChecksum covers the checksums of all pages, so it tells runs with equal sizes and fences apart. Released runs have zero.
	PagesChecksum uint32
}

// A run is an immutable file of hashed records in ascending order: pages, their fences, and an optional Filter.
type run struct {
	// postponedSize is that of a merge that starts with this run and waits for free space, or zero.
	postponedSize atomic.Int64
	runMetadata
	directory *runDirectory
	// fences holds the high word of each group's first key.
	fences []uint64
	// releasedChecksum is zero, or stands for the PagesChecksum that a released run lacks.
	releasedChecksum atomic.Uint32
	// readerCount counts the lookups and snapshots that need the file.
	readerCount atomic.Int64
	// keptFile is nil until keepFile keeps a descriptor.
	keptFile atomic.Pointer[vfs.File]
	// closeMutex keeps that descriptor open during startRead.
	closeMutex sync.RWMutex
}

func (r *run) getPath() string { return r.directory.formatPath(r.Number) }

func (r *run) isPlain() bool { return r.PageCount == 0 }

func (r *run) getPageCount() int64 {
	if r.isPlain() {
		return (r.RecordCount + plainRecordsPerPage - 1) / plainRecordsPerPage
	}
	return r.PageCount
}

func (r *run) getFilterOffset() int64 {
	return r.getPageCount()*pageSize + (r.PageCount+pagesPerGroup-1)/pagesPerGroup*fenceSize
}

// computePageChecksum includes the page's location, so that a valid page is invalid anywhere else.
func (r *run) computePageChecksum(page []byte, pageIndex int64) uint32 {
	return storefs.UpdateChecksum(uint32(r.Number)<<20+uint32(pageIndex), page[:pagePayloadSize])
}

// readAt uses the kept descriptor, if there is one.
func (r *run) readAt(buffer []byte, offset int64) (err error) {
	var file vfs.File
	if kept := r.keptFile.Load(); kept != nil {
		file = *kept
	} else if file, err = r.directory.fileSystem.Open(r.getPath()); err == nil {
		defer file.Close()
	}
	if err == nil {
		_, err = file.ReadAt(buffer, offset)
	}
	if err != nil {
		return storefs.ClassifyReadError(r.getPath(), err)
	}
	return nil
}

// readPages fills buffer with the pages from pageIndex on. It appends their records to records, and may omit those
// whose high words are outside [minHigh, maxHigh].
func (r *run) readPages(records []Record, buffer []byte, pageIndex int64, minHigh, maxHigh uint64) ([]Record, error) {
	if err := r.readAt(buffer, pageIndex*pageSize); err != nil {
		return nil, err
	}
	for page := range slices.Chunk(buffer, pageSize) {
		if r.computePageChecksum(page, pageIndex) != binary.BigEndian.Uint32(page[pagePayloadSize:]) {
			return nil, storefs.NewCorruptionError("page %d of %s fails its checksum", pageIndex, r.getPath())
		}
		if r.isPlain() {
			records = decodeRecords(records, page[:min(plainRecordsPerPage, r.RecordCount-pageIndex*plainRecordsPerPage)*RecordSize])
		} else {
			records = decodePage(records, (*[pageSize]byte)(page), minHigh, maxHigh)
		}
		pageIndex++
	}
	return records, nil
}

// findFirstGroup returns the first group that can hold a key whose high word is at least high.
func (r *run) findFirstGroup(high uint64) int {
	next, _ := slices.BinarySearch(r.fences, high)
	return max(next-1, 0)
}

// newSource returns the records of the groups from firstGroup on.
func (r *run) newSource(firstGroup int, descending bool) recordSource {
	buffer := make([]byte, min(r.getPageCount(), pagesPerGroup)*pageSize)
	records := make([]Record, 0, len(buffer)/pageSize*maxRecordsPerPage)
	unreadCount := len(r.fences) - firstGroup
	return func() (_ []Record, err error) {
		if unreadCount == 0 {
			return nil, nil
		}
		group := len(r.fences) - unreadCount
		if unreadCount--; descending {
			group = firstGroup + unreadCount
		}
		firstPage, pageCount := r.locateGroup(group)
		if records, err = r.readPages(records[:0], buffer[:pageCount*pageSize], firstPage, 0, math.MaxUint64); descending {
			slices.Reverse(records)
		}
		return records, err
	}
}

func (r *run) locateGroup(group int) (firstPage, pageCount int64) {
	firstPage = int64(group) * pagesPerGroup
	return firstPage, min(pagesPerGroup, r.getPageCount()-firstPage)
}

func (r *run) loadFences() error {
	if r.isPlain() {
		return r.computeFences()
	}
	data, err := r.readSection("fences", r.PageCount*pageSize, r.getFilterOffset(), r.FenceChecksum)
	for fence := range slices.Chunk(data, fenceSize) {
		r.fences = append(r.fences, binary.BigEndian.Uint64(fence))
	}
	return err
}

func (r *run) computeFences() (err error) {
	var records []Record
	for pageIndex, buffer := int64(0), make([]byte, pageSize); pageIndex < r.getPageCount(); pageIndex += pagesPerGroup {
		if records, err = r.readPages(records[:0], buffer, pageIndex, 0, math.MaxUint64); err != nil {
			return err
		}
		r.fences = append(r.fences, records[0].high)
	}
	return nil
}

func (r *run) readFilter() (Filter, error) {
	if r.FilterSize == 0 {
		return nil, nil
	}
	return r.readSection("filter", r.getFilterOffset(), r.getFilterOffset()+r.FilterSize, r.FilterChecksum)
}

func (r *run) readSection(name string, start, end int64, checksum uint32) ([]byte, error) {
	data := make([]byte, end-start)
	if err := r.readAt(data, start); err != nil {
		return nil, err
	}
	if storefs.ComputeChecksum(data) != checksum {
		return nil, storefs.NewCorruptionError("the %s section of %s fails its checksum", name, r.getPath())
	}
	return data, nil
}

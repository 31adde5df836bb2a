package keyindex

import (
	"bytes"
	"encoding/binary"
	"hash/crc32"
	"math"
	"slices"
	"sort"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/cuvane/cuvane/internal/node/storage/storefs"
)

const (
	runPageSize    = 4096
	recordsPerPage = (runPageSize - crc32.Size) / RecordSize
	// pagesPerTransfer is the number of pages in one sequential read or write.
	pagesPerTransfer = 16
)

// runMetadata describes a run file. It is stored as JSON.
type runMetadata struct {
	Number                  uint64
	RecordCount, FilterSize int64
	FilterChecksum          uint32
}

// A run is an immutable file of hashed records in ascending order. It consists of pages and then a
// Filter of all their keys. A page holds recordsPerPage records, unless it is the last one, and
// ends with a checksum.
type run struct {
	runMetadata
	directory *runDirectory
	// readerCount counts the lookups and snapshots that need the file.
	readerCount atomic.Int64
}

func (r *run) getPath() string { return r.directory.formatPath(r.Number) }

func (r *run) getPageCount() int64 { return (r.RecordCount + recordsPerPage - 1) / recordsPerPage }

// computePageChecksum includes the page's location, so that a valid page is invalid anywhere else.
func (r *run) computePageChecksum(page []byte, pageIndex int64) uint32 {
	return storefs.UpdateChecksum(uint32(r.Number)<<20+uint32(pageIndex), page[:runPageSize-crc32.Size])
}

func (r *run) openFile() (vfs.File, error) {
	file, err := r.directory.fileSystem.Open(r.getPath())
	if err != nil {
		return nil, storefs.ClassifyReadError(r.getPath(), err)
	}
	return file, nil
}

// readPages fills buffer with the pages from pageIndex on, and appends their records to records.
func (r *run) readPages(records []Record, file vfs.File, buffer []byte, pageIndex int64) ([]Record, error) {
	if _, err := file.ReadAt(buffer, pageIndex*runPageSize); err != nil {
		return nil, storefs.ClassifyReadError(r.getPath(), err)
	}
	for page := range slices.Chunk(buffer, runPageSize) {
		if r.computePageChecksum(page, pageIndex) != binary.BigEndian.Uint32(page[runPageSize-crc32.Size:]) {
			return nil, storefs.NewCorruptionError("page %d of %s fails its checksum", pageIndex, r.getPath())
		}
		records = decodeRecords(records, page[:min(recordsPerPage, r.RecordCount-pageIndex*recordsPerPage)*RecordSize])
		pageIndex++
	}
	return records, nil
}

// newSource returns the records of the pages from firstPage on. The caller keeps file open.
func (r *run) newSource(file vfs.File, firstPage int64, descending bool) recordSource {
	unreadCount := r.getPageCount() - firstPage
	pageCount := min(unreadCount, pagesPerTransfer)
	buffer, records := make([]byte, pageCount*runPageSize), make([]Record, 0, pageCount*recordsPerPage)
	return func() ([]Record, error) {
		if pageCount = min(unreadCount, pagesPerTransfer); pageCount == 0 {
			return nil, nil
		}
		pageIndex := r.getPageCount() - unreadCount
		if unreadCount -= pageCount; descending {
			pageIndex = firstPage + unreadCount
		}
		records, err := r.readPages(records, file, buffer[:pageCount*runPageSize], pageIndex)
		if descending {
			slices.Reverse(records)
		}
		return records, err
	}
}

// findFirstPage returns the index of the first page whose last key is not below lower, or the page count.
func (r *run) findFirstPage(file vfs.File, lower []byte) (int64, error) {
	if bytes.Compare(lower, StartKey) <= 0 {
		return 0, nil
	}
	buffer := pageBuffers.Get().(*pageBuffer)
	defer pageBuffers.Put(buffer)
	var readErr error
	pageIndex := sort.Search(int(r.getPageCount()), func(pageIndex int) bool {
		records, err := r.readPages(buffer.records[:0], file, buffer.data[:], int64(pageIndex))
		if err != nil {
			readErr = err
			return true
		}
		lastKey, _ := records[len(records)-1].splitFields(new([RecordSize]byte))
		return bytes.Compare(lastKey, lower) >= 0
	})
	return int64(pageIndex), readErr
}

type pageBuffer struct {
	data    [runPageSize]byte
	records [recordsPerPage]Record
}

var pageBuffers = sync.Pool{New: func() any { return new(pageBuffer) }}

// findRecord needs no index in memory, because the value of a hashed key predicts its page. Keys that
// a client has searched for can be spread unevenly, so after a few estimates it bisects instead.
func (r *run) findRecord(key Record) (_ Record, found bool, _ error) {
	const maxEstimateCount = 8
	file, err := r.openFile()
	if err != nil {
		return Record{}, false, err
	}
	defer file.Close()
	buffer := pageBuffers.Get().(*pageBuffer)
	defer pageBuffers.Put(buffer)
	// The key can only be in the pages [low, high), whose keys lie between these two positions.
	lowPosition, highPosition := uint64(0), uint64(math.MaxUint64)
	for low, high, readCount := int64(0), r.getPageCount(), 0; low < high; readCount++ {
		fraction := 0.5
		if readCount < maxEstimateCount {
			fraction = float64(key.getPosition()-lowPosition) / (float64(highPosition-lowPosition) + 1)
		}
		pageIndex := min(low+int64(fraction*float64(high-low)), high-1)
		records, err := r.readPages(buffer.records[:0], file, buffer.data[:], pageIndex)
		switch index, found := slices.BinarySearchFunc(records, key, compareKeys); {
		case found:
			return records[index], true, nil
		case err != nil || index > 0 && index < len(records):
			return Record{}, false, err
		case index == 0:
			high, highPosition = pageIndex, records[0].getPosition()
		default:
			low, lowPosition = pageIndex+1, records[index-1].getPosition()
		}
	}
	return Record{}, false, nil
}

func (r *run) readFilter() (Filter, error) {
	if r.FilterSize == 0 {
		return nil, nil
	}
	file, err := r.openFile()
	if err != nil {
		return nil, err
	}
	defer file.Close()
	filter := make(Filter, r.FilterSize)
	if _, err := file.ReadAt(filter, r.getPageCount()*runPageSize); err != nil {
		return nil, storefs.ClassifyReadError(r.getPath(), err)
	}
	if storefs.ComputeChecksum(filter) != r.FilterChecksum {
		return nil, storefs.NewCorruptionError("the filter of %s fails its checksum", r.getPath())
	}
	return filter, nil
}

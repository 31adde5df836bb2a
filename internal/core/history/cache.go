package history

import (
	"crypto/sha256"
	"math"
	"unsafe"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/cuvane/cuvane/internal/core/history/paymentindex"
)

const (
	// These take the place of a page's index in the partID of a header, of a stored table, of a summary of events, and of a running total.
	headerIndex, tableIndex, summaryIndex, runningTotalIndex = -1, -2, -3, -4
	// minCachedCount lets a header and its page stay in memory together, whatever their sizes.
	minCachedCount = 2
)

type partID struct {
	root  [sha256.Size]byte
	index int
}

// A part is a segment's verified header or one of its verified pages, or else a table of package paymentindex. It is immutable.
type part struct {
	header header
	// hasOffsets says that header has the offsets of the object in the node's own store.
	hasOffsets bool
	records    sortedRecords
	// data is the directory or the uncompressed page that header or records refer to.
	data []byte
	// One of table and entries is set instead of the fields above, and takes entriesSize bytes.
	table       *paymentindex.Table
	entries     paymentindex.Entries
	entriesSize int
	// summed is set in the part of a running total.
	summed eventRange
}

func (p *part) getMemorySize() int {
	return int(unsafe.Sizeof(*p)) + p.entriesSize + len(p.data) + cap(p.header)*int(unsafe.Sizeof(pageEntry{})) + cap(p.records)*int(unsafe.Sizeof(keyValue{}))
}

// A partCache holds the most recently used parts of all shards.
type partCache struct {
	*simplelru.LRU[partID, *part]
	freeSize int
}

func newPartCache(size int) *partCache {
	c := &partCache{freeSize: size}
	c.LRU, _ = simplelru.NewLRU(math.MaxInt, func(_ partID, evicted *part) { c.freeSize += evicted.getMemorySize() }) // Its limit is valid.
	return c
}

func (c *partCache) addPart(id partID, added *part) {
	c.Remove(id)
	c.Add(id, added)
	for c.freeSize -= added.getMemorySize(); c.freeSize < 0 && c.Len() > minCachedCount; {
		c.RemoveOldest()
	}
}

package state

import (
	"encoding/binary"
	"sync"

	"github.com/cuvane/cuvane/internal/core/codec"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

const (
	maxChunkSize = 64 << 10
	// minChunksPerBudget makes the chunks of a small budget smaller.
	minChunksPerBudget = 128
	// packedIndexCost is the mean number of bytes that a value takes in packedCache.index.
	packedIndexCost = 48
)

// A packedCache holds a byte string for each wallet, in memory without pointers, so that garbage collection does not take
// longer with their number (journal/heap.md). It appends to its newest chunk and evicts its oldest.
//
// Its owner's goroutine holds the mutex to change it. Others may call only peek.
type packedCache struct {
	mutex sync.RWMutex
	index hashtable.Table[packedLocation]
	// chunks has serial numbers from oldestChunk to newestChunk. Each but the newest is at least half used.
	chunks                   map[uint32]*packedChunk
	oldestChunk, newestChunk uint32
	budget                   *CacheBudget
	cost                     int
	// excessCost is the cost that Trim has yet to evict.
	excessCost float64
}

type packedLocation struct{ chunk, offset uint32 }

type packedChunk struct {
	// records never changes below its length, so a value stays valid after its removal.
	records []byte
	// usedSize is the size of the records that the index refers to.
	usedSize int
}

type packedRecord struct {
	businessNumber uint32
	id, value      []byte
	encoding       []byte
}

func (r *packedRecord) hashKey() hashtable.Hash {
	return hashtable.HashKey(WalletKey{r.businessNumber, string(r.id)})
}

func (c *packedChunk) readRecord(offset uint32) packedRecord {
	const usualSize = 640
	prefetch.Slice(c.records[offset:min(int(offset)+usualSize, len(c.records))])
	d := codec.NewDecoder(c.records[offset:])
	r := packedRecord{businessNumber: uint32(d.ReadUvarint()), id: d.ReadBytes(), value: d.ReadBytes()}
	r.encoding = c.records[offset : len(c.records)-d.Len()]
	return r
}

func (c *packedCache) addCost(cost int) {
	c.cost += cost
	c.budget.costs[classPackedWallets].Add(int64(cost))
}

// find returns the zero record if key is absent.
func (c *packedCache) find(key WalletKey) (r packedRecord, location *packedLocation) {
	location = c.index.Find(hashtable.HashKey(key), func(location packedLocation) bool {
		r = c.chunks[location.chunk].readRecord(location.offset)
		return r.businessNumber == key.BusinessNumber && string(r.id) == key.ID
	})
	if location == nil {
		return packedRecord{}, nil
	}
	return r, location
}

// peek returns nil if key is absent. The value must not be modified.
func (c *packedCache) peek(key WalletKey) []byte {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	r, _ := c.find(key)
	return r.value
}

// put copies value, which must not be empty.
func (c *packedCache) put(key WalletKey, value []byte) {
	c.remove(key)
	var buffer [2048]byte
	encoding := codec.AppendBytes(codec.AppendBytes(binary.AppendUvarint(buffer[:0], uint64(key.BusinessNumber)), key.ID), value)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.insertRecord(hashtable.HashKey(key), encoding)
}

func (c *packedCache) insertRecord(hash hashtable.Hash, encoding []byte) {
	previous, chunk := c.newestChunk, c.chunks[c.newestChunk]
	if chunk == nil || len(encoding) > cap(chunk.records)-len(chunk.records) {
		chunk = &packedChunk{records: make([]byte, 0, max(len(encoding), int(min(c.budget.capacity/minChunksPerBudget, maxChunkSize))))}
		c.newestChunk++
		c.chunks[c.newestChunk] = chunk
		c.addCost(cap(chunk.records))
	}
	c.index.Insert(hash, packedLocation{c.newestChunk, uint32(len(chunk.records))})
	chunk.records, chunk.usedSize = append(chunk.records, encoding...), chunk.usedSize+len(encoding)
	c.addCost(packedIndexCost)
	c.compactChunk(previous)
}

func (c *packedCache) remove(key WalletKey) {
	if r, found := c.find(key); found != nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		location := *found
		c.removeLocation(hashtable.HashKey(key), location)
		c.chunks[location.chunk].usedSize -= len(r.encoding)
		c.compactChunk(location.chunk)
	}
}

// removeLocation reports whether the index had location.
func (c *packedCache) removeLocation(hash hashtable.Hash, location packedLocation) bool {
	previousCount := c.index.Len()
	c.index.Remove(hash, func(other packedLocation) bool { return other == location })
	c.addCost((c.index.Len() - previousCount) * packedIndexCost)
	return c.index.Len() < previousCount
}

// compactChunk moves the records of a sparse chunk to the newest one.
func (c *packedCache) compactChunk(number uint32) {
	if number == c.newestChunk {
		return
	}
	if chunk := c.chunks[number]; chunk != nil && 2*chunk.usedSize < cap(chunk.records) {
		c.removeChunk(number, c.insertRecord)
	}
}

// removeChunk passes each record that it removes to visit.
func (c *packedCache) removeChunk(number uint32, visit func(hash hashtable.Hash, encoding []byte)) {
	chunk := c.chunks[number]
	delete(c.chunks, number)
	c.addCost(-cap(chunk.records))
	for offset := uint32(0); int(offset) < len(chunk.records); {
		r := chunk.readRecord(offset)
		if hash := r.hashKey(); c.removeLocation(hash, packedLocation{number, offset}) {
			visit(hash, r.encoding)
		}
		offset += uint32(len(r.encoding))
	}
}

// Trim evicts this cache's share of the budget's excess.
func (c *packedCache) Trim() {
	fraction := c.budget.getExcessFraction(classPackedWallets)
	if fraction == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.excessCost += float64(c.cost) * fraction; len(c.chunks) > 0; c.oldestChunk++ {
		if chunk, previousCost := c.chunks[c.oldestChunk], c.cost; chunk != nil {
			if c.excessCost < float64(cap(chunk.records)) {
				return
			}
			c.removeChunk(c.oldestChunk, func(hashtable.Hash, []byte) {})
			c.excessCost -= float64(previousCost - c.cost)
		}
	}
}

// release returns the cache's cost to the budget.
func (c *packedCache) release() { c.budget.costs[classPackedWallets].Add(-int64(c.cost)) }

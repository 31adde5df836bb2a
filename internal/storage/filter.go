package storage

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

const (
	// missesBeforeFilter is the number of Get misses after which a key type gets a filter.
	missesBeforeFilter = 256
	// A filter is built with 43 bits for each key, and built again when 14 are left.
	initialKeysPerBlock = 3
	maxKeysPerBlock     = 9
	// With more keys than this for each block, a filter passes most absent keys.
	uselessKeysPerBlock = 64
	minFilterBlocks     = 512
	filterBlockSize     = 16
	// minDiskBytesPerKey turns the size of a key range into a guess at its number of keys.
	minDiskBytesPerKey = 24
	// After a restart all filters are built at once, and until then each miss costs tens of microseconds.
	maxConcurrentBuilds = 4
	// keysPerScan bounds how long a build pins memtables and delays the closing of a shard.
	keysPerScan = 1 << 14
)

var filterSeed = maphash.MakeSeed()

// A bloomFilter keeps all bits of a key in one block, so that a lookup costs one cache miss.
type bloomFilter struct {
	blocks   [][2]atomic.Uint64
	keyCount atomic.Int64
}

// locate returns the block of key and four bits for each of its words.
func (f *bloomFilter) locate(key []byte) (block *[2]atomic.Uint64, masks [2]uint64) {
	hash := maphash.Bytes(filterSeed, key)
	index, _ := bits.Mul64(hash, uint64(len(f.blocks)))
	for i := range 8 {
		masks[i&1] |= 1 << (hash >> (6 * i) & 63)
	}
	return &f.blocks[index], masks
}

func (f *bloomFilter) mayContain(key []byte) bool {
	block, masks := f.locate(key)
	return block[0].Load()&masks[0] == masks[0] && block[1].Load()&masks[1] == masks[1]
}

func (f *bloomFilter) add(key []byte) {
	if f == nil {
		return
	}
	block, masks := f.locate(key)
	if addedBits := masks[0]&^block[0].Or(masks[0]) | masks[1]&^block[1].Or(masks[1]); addedBits != 0 {
		f.keyCount.Add(1)
	}
}

func (f *bloomFilter) getSize() int64 {
	if f == nil {
		return 0
	}
	return int64(len(f.blocks)) * filterBlockSize
}

// A filterBudget bounds the memory of all filters of a store. When it is spent, filters stop growing
// and pass more and more lookups on to the database.
type filterBudget struct {
	buildSlots chan struct{}
	freeBytes  atomic.Int64
}

// A keyTypeFilter answers most Get misses for the keys of one shard that start with one byte. A miss
// in Pebble searches every memtable and level. Filters are not stored: each is built in the
// background once its key type has shown enough misses, so types that are only scanned have none.
type keyTypeFilter struct {
	// active holds every committed key of the type, or is nil.
	active atomic.Pointer[bloomFilter]
	// next is the filter under construction. shardState.commitMutex guards it.
	next       *bloomFilter
	missCount  atomic.Int64
	isBuilding atomic.Bool
}

// isAbsent reports whether the filter proves that key is not stored.
func (s *shardState) isAbsent(key []byte) bool {
	if len(key) == 0 {
		return false
	}
	active := s.filters[key[0]].active.Load()
	return active != nil && !active.mayContain(key)
}

// addToFilters must be called with commitMutex held, before key becomes visible.
func (s *shardState) addToFilters(key []byte) {
	if len(key) > 0 {
		s.filters[key[0]].active.Load().add(key)
		s.filters[key[0]].next.add(key)
	}
}

// countMiss notes a miss that reached the database, and starts a build if a filter is absent or full.
func (s *shardState) countMiss(key []byte) {
	if len(key) == 0 {
		return
	}
	filter := &s.filters[key[0]]
	if filter.missCount.Add(1)%missesBeforeFilter != 0 {
		return
	}
	active := filter.active.Load()
	if active != nil && active.keyCount.Load() < maxKeysPerBlock*int64(len(active.blocks)) {
		return
	}
	if filter.isBuilding.CompareAndSwap(false, true) {
		go s.buildFilter(key[0])
	}
}

// buildFilter replaces the filter of keyType with one that fits its keys. If the budget or a read
// error prevents that, isBuilding stays set, so that the scan is not repeated.
func (s *shardState) buildFilter(keyType byte) {
	filter, budget := &s.filters[keyType], &s.store.filterBudget
	budget.buildSlots <- struct{}{}
	defer func() { <-budget.buildSlots }()

	previous := filter.active.Load()
	keyCount, err := s.estimateKeyCount(keyType, previous)
	// One filter grows by at most an eighth of what is left, so that a busy shard leaves room for others.
	blockCount := min(max(keyCount/initialKeysPerBlock, minFilterBlocks), (budget.freeBytes.Load()/8+previous.getSize())/filterBlockSize)
	if err != nil || blockCount*filterBlockSize <= previous.getSize()*5/4 || keyCount > uselessKeysPerBlock*blockCount {
		return
	}
	next := &bloomFilter{blocks: make([][2]atomic.Uint64, blockCount)}

	// A key is either committed before this point, and the scan finds it, or added by its commit.
	s.commitMutex.Lock()
	filter.next = next
	s.commitMutex.Unlock()
	err = s.scanKeyType(keyType, next.add)
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if filter.next = nil; err == nil && s.gate.enter() {
		defer s.gate.leave()
		filter.active.Store(next)
		budget.freeBytes.Add(previous.getSize() - next.getSize())
		filter.isBuilding.Store(false)
	}
}

// estimateKeyCount need not be exact: a filter that is too small is soon built again.
func (s *shardState) estimateKeyCount(keyType byte, previous *bloomFilter) (int64, error) {
	if previous != nil {
		return previous.keyCount.Load(), nil
	}
	if !s.gate.enter() {
		return 0, ErrClosed
	}
	defer s.gate.leave()
	size, err := s.store.database.EstimateDiskUsage(s.generation.encodeKey([]byte{keyType}), s.generation.encodeKey([]byte{keyType, 0xff, 0xff}))
	return int64(size / minDiskBytesPerKey), err
}

// scanKeyType visits the keys that start with keyType, without reading their values.
func (s *shardState) scanKeyType(keyType byte, visit func(key []byte)) error {
	lower, upper := []byte{keyType}, []byte{keyType + 1}
	if keyType == 0xff {
		upper = nil
	}
	for lower != nil {
		start, visitedCount := lower, 0
		lower = nil
		if err := s.iterate(s.store.database, start, upper, func(iterator *pebble.Iterator) {
			for isValid := iterator.First(); isValid; isValid = iterator.Next() {
				key := iterator.Key()[generationSize:]
				if visitedCount++; visitedCount > keysPerScan {
					lower = slices.Clone(key)
					return
				}
				visit(key)
			}
		}); err != nil {
			return err
		}
	}
	return nil
}

package state

import (
	"slices"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// CacheUnitSize is the number of bytes of a small wallet or business.
const CacheUnitSize = 2304

// A node keeps one wallet as an object for each budgetPerWalletObject bytes of its budget, and packs the others although the
// budget has room. A garbage collection takes 1 to 2 µs for each object and none for a packed wallet, but unpacking one takes
// about 6 µs. A node with more memory collects less often, and so gains from more objects (journal/heap.md).
const budgetPerWalletObject, minWalletObjectLimit = 16 << 10, 1 << 16

// A cacheClass is a kind of cached values.
type cacheClass uint8

const (
	classWallets cacheClass = iota
	classPackedWallets
	// classShared has the businesses and the key batches, each of which serves many wallets.
	classShared
	classCount
)

// reservedEighths is the part of the budget up to which a class is never evicted.
var reservedEighths = [classCount]int64{classWallets: 1, classPackedWallets: 5, classShared: 2}

// CacheBudget bounds the cached businesses, wallets and key batches of several ledgers together, so
// that a shard with many busy wallets can use the memory that others leave. It affects only speed, and
// is safe for concurrent use.
type CacheBudget struct {
	capacity int64
	costs    [classCount]atomic.Int64
	// valueCounts and insertionCounts count the objects in the caches, now and ever.
	valueCounts, insertionCounts [classCount]atomic.Int64
	maxWalletObjectCount         int64
}

// NewCacheBudget returns a budget of about size bytes.
func NewCacheBudget(size int) *CacheBudget {
	return &CacheBudget{capacity: int64(size), maxWalletObjectCount: int64(max(size/budgetPerWalletObject, minWalletObjectLimit))}
}

// getExcessFraction returns the part of its values that each cache of a class should evict.
func (b *CacheBudget) getExcessFraction(class cacheClass) float64 {
	excess := b.sumCosts() - b.capacity
	if class == classPackedWallets { // Wallets are packed before any is dropped.
		excess -= b.getUnreservedCost(classWallets)
	}
	if excess = min(excess, b.getUnreservedCost(class)); excess <= 0 {
		return 0
	}
	return float64(excess) / float64(max(b.costs[class].Load(), excess))
}

func (b *CacheBudget) sumCosts() (sum int64) {
	for i := range b.costs {
		sum += b.costs[i].Load()
	}
	return sum
}

func (b *CacheBudget) getUnreservedCost(class cacheClass) int64 {
	return max(b.costs[class].Load()-b.capacity*reservedEighths[class]/8, 0)
}

// caches holds what a Store shares with its Loader.
type caches struct {
	Businesses cache[string, *Business]
	Wallets    cache[WalletKey, *Wallet]
	KeyBatches cache[logformat.KeyBatchID, *cachedKeyBatch]
	// packedWallets holds no wallet that Wallets has.
	packedWallets packedCache
	values        preloadTable[string, storedValue]
}

func newCaches(budget *CacheBudget) *caches {
	c := &caches{
		Businesses:    cache[string, *Business]{budget: budget, class: classShared, minCost: CacheUnitSize},
		Wallets:       cache[WalletKey, *Wallet]{budget: budget, class: classWallets, minCost: CacheUnitSize},
		KeyBatches:    cache[logformat.KeyBatchID, *cachedKeyBatch]{budget: budget, class: classShared, minCost: CacheUnitSize},
		packedWallets: packedCache{budget: budget, chunks: make(map[uint32]*packedChunk)},
	}
	c.Wallets.handleEviction, c.Wallets.prefetchValue = c.packWallet, prefetchWalletBuffer
	c.Wallets.measureValue = func(w *Wallet) int { return w.Policy.MeasurePayees() }
	return c
}

type cacheable[K comparable] interface {
	comparable
	getCacheKey() K
	getCacheEntry() *cacheEntry
	// isPinned reports whether the value holds state that the disk does not have.
	isPinned() bool
}

// cacheEntry is embedded in a cacheable value.
type cacheEntry struct {
	// cost is zero unless the value is in a cache.
	cost int32
	// index is the position in cache.values.
	index   int32
	wasUsed bool
}

func (e *cacheEntry) getCacheEntry() *cacheEntry { return e }

// TryUse reports whether the value is in its cache, and so is the current one. It counts as a use.
func (e *cacheEntry) TryUse() bool {
	e.wasUsed = true
	//guard:require I9 ledger.TestStalePreparationGivesTheSameHeads
	return e.cost > 0
}

// A cache evicts by the clock algorithm, and only when Trim is called. It never evicts a
// pinned value.
//
// Its owner's goroutine holds the mutex to change entries. Others may call only peek and load. A key has no preload
// from before its latest insertion, so a preload cannot miss a change of the cached value.
type cache[K comparable, V cacheable[K]] struct {
	preloadTable[K, V]
	entries hashtable.Table[V]
	// values holds the same as entries. Trim visits values[nextIndex] next.
	values    []V
	nextIndex int
	// A cost is a number of bytes. minCost is that of a small value.
	cost, minCost int
	budget        *CacheBudget
	class         cacheClass
	// handleEviction, unless it is nil, receives each value that Trim evicts.
	handleEviction func(V)
	// measureValue, unless it is nil, returns a lower bound of a value's cost.
	measureValue func(V) int
	// prefetchValue, unless it is nil, starts to load what the eviction of a value reads.
	prefetchValue func(V)
	// excessCost is the cost that Trim has yet to evict. It is negative after a large eviction.
	excessCost float64
	// seenInsertionCount is that of the budget at the last Trim.
	seenInsertionCount int64
}

func (c *cache[K, V]) setCost(value V, cost int) {
	entry := value.getCacheEntry()
	c.cost += cost - int(entry.cost)
	c.budget.costs[c.class].Add(int64(cost - int(entry.cost)))
	entry.cost = int32(cost)
}

func (*cache[K, V]) matchKey(key K) func(V) bool {
	return func(value V) bool { return value.getCacheKey() == key }
}

func (c *cache[K, V]) find(key K) (value V, found bool) {
	if entry := c.entries.Find(hashtable.HashKey(key), c.matchKey(key)); entry != nil {
		return *entry, true
	}
	return value, false
}

// Get counts as a use.
func (c *cache[K, V]) Get(key K) (value V, found bool) {
	if value, found = c.find(key); found {
		value.getCacheEntry().wasUsed = true
	}
	return value, found
}

// fill caches the preloaded value of an absent key, or else that of read. A zero value does not exist.
func (c *cache[K, V]) fill(key K, read func() (value V, size int)) (value V) {
	var size int
	if p := c.findPreload(key); p != nil {
		value, size = p.value, p.size
	} else {
		value, size = read()
	}
	if value != *new(V) {
		c.Put(value, size)
	}
	return value
}

// Put adds value, or replaces the one with its key. size estimates the bytes that vary between values.
func (c *cache[K, V]) Put(value V, size int) {
	key := value.getCacheKey()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if previous := c.entries.Find(hashtable.HashKey(key), c.matchKey(key)); previous != nil {
		index := (*previous).getCacheEntry().index
		c.setCost(*previous, 0)
		*previous, c.values[index], value.getCacheEntry().index = value, value, index
	} else {
		c.entries.Insert(hashtable.HashKey(key), value)
		c.budget.valueCounts[c.class].Add(1)
		c.budget.insertionCounts[c.class].Add(1)
		value.getCacheEntry().index, c.values = int32(len(c.values)), append(c.values, value)
		//guard:effect I9 ledger.TestStalePreparationGivesTheSameHeads
		delete(c.preloads, key)
	}
	if c.measureValue != nil {
		size = max(size, c.measureValue(value))
	}
	c.setCost(value, max(size, c.minCost))
}

// takeCountExcessFraction is CacheBudget.getExcessFraction for maxWalletObjectCount. The unflushed wallets alone can
// exceed that number, so the result is bounded by the insertions since the last call, and not only by the excess.
func (c *cache[K, V]) takeCountExcessFraction() float64 {
	const evictionsPerInsertion = 2
	if c.class != classWallets {
		return 0
	}
	valueCount, insertionCount := c.budget.valueCounts[c.class].Load(), c.budget.insertionCounts[c.class].Load()
	excess := min(valueCount-c.budget.maxWalletObjectCount, evictionsPerInsertion*(insertionCount-c.seenInsertionCount))
	c.seenInsertionCount = insertionCount
	return float64(max(excess, 0)) / float64(max(valueCount, 1))
}

// Trim evicts this cache's share of the budget's excess. Its work is proportional to that share, even if
// all values are pinned.
func (c *cache[K, V]) Trim() {
	const stepsPerValue = 4
	fraction := max(c.budget.getExcessFraction(c.class), c.takeCountExcessFraction())
	if fraction == 0 || c.cost == 0 {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.excessCost += float64(c.cost) * fraction
	meanCost := float64(c.cost) / float64(len(c.values))
	for remainingSteps := min(stepsPerValue*int(c.excessCost/meanCost), 2*len(c.values)); remainingSteps > 0 && c.excessCost >= meanCost && len(c.values) > 0; remainingSteps-- {
		c.nextIndex %= len(c.values)
		value := c.values[c.nextIndex]
		if c.nextIndex++; c.prefetchValue != nil {
			c.prefetchValue(c.values[(c.nextIndex+1)%len(c.values)])
		}
		if entry := value.getCacheEntry(); entry.wasUsed || value.isPinned() {
			entry.wasUsed = false
			continue
		}
		c.excessCost -= float64(value.getCacheEntry().cost)
		if c.evict(value); c.handleEviction != nil {
			c.handleEviction(value)
		}
	}
	c.excessCost = min(c.excessCost, meanCost)
}

// evict requires c.mutex.
func (c *cache[K, V]) evict(value V) {
	c.setCost(value, 0)
	c.budget.valueCounts[c.class].Add(-1)
	c.entries.Remove(hashtable.HashKey(value.getCacheKey()), func(other V) bool { return other == value })
	index, lastIndex := value.getCacheEntry().index, len(c.values)-1
	c.values[index] = c.values[lastIndex]
	c.values[index].getCacheEntry().index = index
	c.values = slices.Delete(c.values, lastIndex, lastIndex+1)
}

// release returns the cache's cost to the budget.
func (c *cache[K, V]) release() {
	c.budget.costs[c.class].Add(-int64(c.cost))
	c.budget.valueCounts[c.class].Add(-int64(len(c.values)))
}

// peek is Get for any goroutine. It does not count as a use.
func (c *cache[K, V]) peek(key K) (value V, found bool) {
	c.mutex.RLock()
	defer c.mutex.RUnlock()
	return c.find(key)
}

// load returns the cached value, or else preloads it with read. Any goroutine may call it.
func (c *cache[K, V]) load(loader *Loader, key K, read func(*Store) (value V, size int)) V {
	c.mutex.Lock()
	if value, found := c.find(key); found {
		c.mutex.Unlock()
		return value
	}
	p := c.startPreload(loader, key)
	c.mutex.Unlock()
	return p.await(loader, read)
}

package state

import (
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/lib/hashtable"
)

// CacheUnitSize is the number of bytes of one unit of cost, which is about one small wallet.
const CacheUnitSize = 2048

// CacheBudget bounds the cached businesses, wallets and key batches of several ledgers together, so
// that a shard with many busy wallets can use the memory that others leave. It affects only speed, and
// is safe for concurrent use.
type CacheBudget struct {
	capacity int64
	cost     atomic.Int64
}

// NewCacheBudget returns a budget of about size bytes.
func NewCacheBudget(size int) *CacheBudget {
	return &CacheBudget{capacity: int64(size / CacheUnitSize)}
}

// caches holds what a Store shares with its Loader.
type caches struct {
	Businesses cache[string, *Business]
	Wallets    cache[WalletKey, *Wallet]
	KeyBatches cache[logformat.KeyBatchID, *cachedKeyBatch]
	values     preloadTable[string, storedValue]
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
	cost    int32
	wasUsed bool
}

func (e *cacheEntry) getCacheEntry() *cacheEntry { return e }

// TryUse reports whether the value is in its cache, and so is the current one. It counts as a use.
func (e *cacheEntry) TryUse() bool {
	e.wasUsed = true
	//guard:require I9 ledger.TestStalePreparationGivesTheSameHeads
	return e.cost > 0
}

// A cache evicts by the second-chance algorithm, and only when Trim is called. It never evicts a
// pinned value.
//
// Its owner's goroutine holds the mutex to change entries. Others may call only peek and load. A key has no preload
// from before its latest insertion, so a preload cannot miss a change of the cached value.
type cache[K comparable, V cacheable[K]] struct {
	preloadTable[K, V]
	entries hashtable.Table[V]
	queue   []K
	cost    int
	budget  *CacheBudget
	// excessCost is the cost that Trim has yet to evict. It is negative after a large eviction.
	excessCost float64
}

func (c *cache[K, V]) setCost(value V, cost int) {
	entry := value.getCacheEntry()
	c.cost += cost - int(entry.cost)
	c.budget.cost.Add(int64(cost - int(entry.cost)))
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

// getOrRead returns the cached value, or else caches the preloaded one or that of read. A zero value does not exist.
func (c *cache[K, V]) getOrRead(key K, read func() (value V, size int)) V {
	value, found := c.Get(key)
	if found {
		return value
	}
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
		c.setCost(*previous, 0)
		*previous = value
	} else {
		c.entries.Insert(hashtable.HashKey(key), value)
		c.queue = append(c.queue, key)
		//guard:effect I9 ledger.TestStalePreparationGivesTheSameHeads
		delete(c.preloads, key)
	}
	c.setCost(value, 1+size/CacheUnitSize)
}

// Trim evicts this cache's share of the budget's excess. Its work is proportional to that share, even if
// all values are pinned.
func (c *cache[K, V]) Trim() {
	const stepsPerUnit = 4
	total := c.budget.cost.Load()
	if total <= c.budget.capacity {
		return
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.excessCost += float64(c.cost) * float64(total-c.budget.capacity) / float64(total)
	for remainingSteps := min(stepsPerUnit*int(c.excessCost), 2*len(c.queue)); remainingSteps > 0 && c.excessCost >= 1 && len(c.queue) > 0; remainingSteps-- {
		key := c.queue[0]
		c.queue = c.queue[1:]
		value, _ := c.find(key)
		if entry := value.getCacheEntry(); entry.wasUsed || value.isPinned() {
			entry.wasUsed, c.queue = false, append(c.queue, key)
		} else {
			c.excessCost -= float64(entry.cost)
			c.setCost(value, 0)
			c.entries.Remove(hashtable.HashKey(key), c.matchKey(key))
		}
	}
	c.excessCost = min(c.excessCost, 1)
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

package state

import (
	"sync/atomic"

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

type cacheable[K comparable] interface {
	getCacheKey() K
	// isPinned reports whether the value holds state that the disk does not have.
	isPinned() bool
}

// A cache evicts by the second-chance algorithm, and only when trim is called. It never evicts a
// pinned value.
type cache[K comparable, V cacheable[K]] struct {
	entries hashtable.Table[cacheEntry[V]]
	queue   []K
	cost    int
	budget  *CacheBudget
	// excessCost is the cost that trim has yet to evict. It is negative after a large eviction.
	excessCost float64
}

type cacheEntry[V any] struct {
	value   V
	cost    int32
	wasUsed bool
}

func (c *cache[K, V]) addCost(cost int) {
	c.cost += cost
	c.budget.cost.Add(int64(cost))
}

func (*cache[K, V]) matchKey(key K) func(cacheEntry[V]) bool {
	return func(entry cacheEntry[V]) bool { return entry.value.getCacheKey() == key }
}

func (c *cache[K, V]) findEntry(key K) *cacheEntry[V] {
	return c.entries.Find(hashtable.HashKey(key), c.matchKey(key))
}

func (c *cache[K, V]) Get(key K) (value V, found bool) {
	entry := c.findEntry(key)
	if entry == nil {
		return value, false
	}
	entry.wasUsed = true
	return entry.value, true
}

// put adds value, or replaces the one with its key. size estimates the bytes that vary between values.
func (c *cache[K, V]) Put(value V, size int) {
	key, cost := value.getCacheKey(), int32(1+size/CacheUnitSize)
	c.addCost(int(cost))
	if entry := c.findEntry(key); entry != nil {
		c.addCost(-int(entry.cost))
		entry.value, entry.cost = value, cost
		return
	}
	c.entries.Insert(hashtable.HashKey(key), cacheEntry[V]{value: value, cost: cost})
	c.queue = append(c.queue, key)
}

// trim evicts this cache's share of the budget's excess. Its work is proportional to that share, even if
// all values are pinned.
func (c *cache[K, V]) Trim() {
	const stepsPerUnit = 4
	total := c.budget.cost.Load()
	if total <= c.budget.capacity {
		return
	}
	c.excessCost += float64(c.cost) * float64(total-c.budget.capacity) / float64(total)
	for remainingSteps := min(stepsPerUnit*int(c.excessCost), 2*len(c.queue)); remainingSteps > 0 && c.excessCost >= 1 && len(c.queue) > 0; remainingSteps-- {
		key := c.queue[0]
		c.queue = c.queue[1:]
		if entry := c.findEntry(key); entry.wasUsed || entry.value.isPinned() {
			entry.wasUsed, c.queue = false, append(c.queue, key)
		} else {
			c.excessCost -= float64(entry.cost)
			c.addCost(-int(entry.cost))
			c.entries.Remove(hashtable.HashKey(key), c.matchKey(key))
		}
	}
	c.excessCost = min(c.excessCost, 1)
}

// PrefetchSlot starts to load the table slot of hash into the CPU cache.
func (c *cache[K, V]) PrefetchSlot(hash hashtable.Hash) { c.entries.Prefetch(hash) }

// peek returns a value whose key probably has hash, or the zero value. It does not count as a use.
func (c *cache[K, V]) Peek(hash hashtable.Hash) V { return c.entries.Peek(hash).value }

package ledger

import "github.com/cuvane/cuvane/internal/hashtable"

// cacheUnitSize is the number of bytes that one unit of Config.CacheSize stands for.
const cacheUnitSize = 2048

type cacheable[K comparable] interface {
	getCacheKey() K
	// isPinned reports whether the value holds state that the disk does not have.
	isPinned() bool
}

// A cache evicts by the second-chance algorithm, and only when trim is called. It never evicts a
// pinned value.
type cache[K comparable, V cacheable[K]] struct {
	entries        hashtable.Table[cacheEntry[V]]
	queue          []K
	cost, capacity int
	// trimThreshold exceeds capacity while pinned values do, so that trim stays amortized O(1).
	trimThreshold int
}

type cacheEntry[V any] struct {
	value   V
	cost    int32
	wasUsed bool
}

func newCache[K comparable, V cacheable[K]](capacity int) cache[K, V] {
	return cache[K, V]{capacity: capacity, trimThreshold: capacity}
}

func (c *cache[K, V]) findEntry(key K) *cacheEntry[V] {
	return c.entries.Find(hashtable.HashKey(key), func(entry cacheEntry[V]) bool { return entry.value.getCacheKey() == key })
}

func (c *cache[K, V]) get(key K) (value V, found bool) {
	entry := c.findEntry(key)
	if entry == nil {
		return value, false
	}
	entry.wasUsed = true
	return entry.value, true
}

// put adds value, or replaces the one with its key. size estimates the bytes that vary between values.
func (c *cache[K, V]) put(value V, size int) {
	key, cost := value.getCacheKey(), int32(1+size/cacheUnitSize)
	c.cost += int(cost)
	if entry := c.findEntry(key); entry != nil {
		c.cost -= int(entry.cost)
		entry.value, entry.cost = value, cost
		return
	}
	c.entries.Insert(hashtable.HashKey(key), cacheEntry[V]{value: value, cost: cost})
	c.queue = append(c.queue, key)
}

func (c *cache[K, V]) trim() {
	if c.cost <= c.trimThreshold {
		return
	}
	for remainingSteps := 2 * len(c.queue); remainingSteps > 0 && c.cost > c.capacity; remainingSteps-- {
		key := c.queue[0]
		c.queue = c.queue[1:]
		if entry := c.findEntry(key); entry.wasUsed || entry.value.isPinned() {
			entry.wasUsed, c.queue = false, append(c.queue, key)
		} else {
			c.cost -= int(entry.cost)
			c.entries.Remove(hashtable.HashKey(key), func(entry cacheEntry[V]) bool { return entry.value.getCacheKey() == key })
		}
	}
	c.trimThreshold = max(c.capacity, c.cost) + c.cost/16
}

package ledger

// cacheUnitSize is the number of bytes that one unit of Config.CacheSize stands for.
const cacheUnitSize = 2048

// A cache evicts by the second-chance algorithm, and only when trim is called. It never evicts a
// pinned value, which is one that holds state that the disk does not have.
type cache[K comparable, V interface{ isPinned() bool }] struct {
	entries        map[K]*cacheEntry[V]
	queue          []K
	cost, capacity int
	// trimThreshold exceeds capacity while pinned values do, so that trim stays amortized O(1).
	trimThreshold int
}

type cacheEntry[V any] struct {
	value   V
	cost    int
	wasUsed bool
}

func newCache[K comparable, V interface{ isPinned() bool }](capacity int) cache[K, V] {
	return cache[K, V]{entries: make(map[K]*cacheEntry[V]), capacity: capacity, trimThreshold: capacity}
}

func (c *cache[K, V]) get(key K) (value V, found bool) {
	entry := c.entries[key]
	if entry == nil {
		return value, false
	}
	entry.wasUsed = true
	return entry.value, true
}

// put adds or replaces the value of key. size estimates the bytes that vary between values.
func (c *cache[K, V]) put(key K, value V, size int) {
	entry := c.entries[key]
	if entry == nil {
		entry = new(cacheEntry[V])
		c.entries[key], c.queue = entry, append(c.queue, key)
	}
	cost := 1 + size/cacheUnitSize
	c.cost += cost - entry.cost
	entry.value, entry.cost = value, cost
}

func (c *cache[K, V]) trim() {
	if c.cost <= c.trimThreshold {
		return
	}
	for remainingSteps := 2 * len(c.queue); remainingSteps > 0 && c.cost > c.capacity; remainingSteps-- {
		key := c.queue[0]
		c.queue = c.queue[1:]
		if entry := c.entries[key]; entry.wasUsed || entry.value.isPinned() {
			entry.wasUsed, c.queue = false, append(c.queue, key)
		} else {
			c.cost -= entry.cost
			delete(c.entries, key)
		}
	}
	c.trimThreshold = max(c.capacity, c.cost) + c.cost/16
}

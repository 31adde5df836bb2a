package relay

import (
	"sync"
	"time"

	lru "github.com/hashicorp/golang-lru/v2"
)

const (
	maxCacheAge  = time.Second
	maxCacheSize = 1 << 16
)

// readCache lets concurrent preflights share their reads of the chain.
type readCache[Key comparable, Value any] struct {
	entries *lru.Cache[Key, *cacheEntry[Value]]
}

type cacheEntry[Value any] struct {
	mutex  sync.Mutex
	value  Value
	readAt time.Time
}

func newReadCache[Key comparable, Value any]() readCache[Key, Value] {
	entries, _ := lru.New[Key, *cacheEntry[Value]](maxCacheSize) // Only a size below 1 is an error.
	return readCache[Key, Value]{entries}
}

// getValue returns a value with the start time of its read. A value that isUsable rejects was read after this call began,
// so a stale value never rejects a payment.
func (c readCache[Key, Value]) getValue(key Key, isUsable func(Value) bool, fetch func() (Value, error)) (Value, time.Time, error) {
	calledAt, entry := time.Now(), new(cacheEntry[Value])
	if previous, exists, _ := c.entries.PeekOrAdd(key, entry); exists {
		entry = previous
	}
	entry.mutex.Lock()
	defer entry.mutex.Unlock()
	if age := calledAt.Sub(entry.readAt); age > maxCacheAge || age >= 0 && !isUsable(entry.value) {
		readAt := time.Now()
		value, err := fetch()
		if err != nil {
			return value, readAt, err
		}
		entry.value, entry.readAt = value, readAt
	}
	return entry.value, entry.readAt, nil
}

package state

import (
	"maps"
	"sync"
	"sync/atomic"
)

// These bound the preloads that the ledger never uses, and the generations that they keep in memory.
const (
	maxPreloadCount = 1 << 14
	maxPreloadAge   = 4
)

// A preload is a value that another goroutine reads from the disk before the ledger needs it.
type preload[V any] struct {
	once sync.Once
	// isComplete is set after the fields below, unless the read failed.
	isComplete atomic.Bool
	reads      readSet
	// value is zero if it does not exist.
	value V
	size  int
}

// preloadTable holds the preloads of one kind. Its zero value is empty.
type preloadTable[K comparable, V any] struct {
	mutex    sync.RWMutex
	preloads map[K]*preload[V]
}

// startPreload returns the preload of key that all callers in one generation share. The caller holds t.mutex.
func (t *preloadTable[K, V]) startPreload(loader *Loader, key K) *preload[V] {
	p, generation := t.preloads[key], loader.GetGeneration()
	if p == nil || p.reads.generation != generation {
		if t.preloads == nil || len(t.preloads) >= maxPreloadCount {
			t.preloads = make(map[K]*preload[V])
		}
		p = &preload[V]{reads: readSet{Reader: loader.reader, generation: generation}}
		t.preloads[key] = p
	}
	return p
}

// await calls read unless another goroutine does, and waits for the value.
func (p *preload[V]) await(loader *Loader, read func(*Store) (value V, size int)) V {
	p.once.Do(func() {
		store := loader.newStore(&p.reads)
		if value, size := read(store); store.Err == nil {
			p.value, p.size = value, size
			p.isComplete.Store(true)
		}
	})
	return p.value
}

// findPreload returns nil unless key has a complete and current preload. Only the ledger's goroutine may call it.
func (t *preloadTable[K, V]) findPreload(key K) *preload[V] {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	//guard:require I8 ledger.TestFailedReadInPreparationIsNeverNotFound only=isComplete
	if p := t.preloads[key]; p != nil && p.isComplete.Load() && p.reads.isCurrent() {
		return p
	}
	return nil
}

func (t *preloadTable[K, V]) expirePreloads(current *Generation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	maps.DeleteFunc(t.preloads, func(_ K, p *preload[V]) bool { return current.number-p.reads.generation.number > maxPreloadAge })
}

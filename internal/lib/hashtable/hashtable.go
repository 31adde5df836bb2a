// Package hashtable is a hash table whose lookups can be prefetched.
//
// A lookup in a cold Go map takes five or more dependent cache misses, and cannot be started early.
// One in a [Table] takes a single miss, at an address that the hash alone determines
// (journal/cache-misses.md).
package hashtable

import (
	"hash/maphash"
	"iter"
	"math/bits"

	"github.com/cuvane/cuvane/internal/lib/prefetch"
)

const minSlotCount = 16

// seed is secret, so that no client can choose keys that collide. It affects only the order of All.
var seed = maphash.MakeSeed()

// Hash is the hash of a key. It is never zero.
type Hash uint64

// HashKey returns the hash of key.
func HashKey[K comparable](key K) Hash { return Hash(maphash.Comparable(seed, key) | 1<<63) }

// wordSeeds are as secret as seed.
var wordSeeds = [2]uint64{maphash.Comparable(seed, 0), maphash.Comparable(seed, 1)}

// HashWords is a faster HashKey for a key of at most two words.
func HashWords(first, second uint64) Hash {
	const goldenRatio = 0x9e3779b97f4a7c15
	high, low := bits.Mul64(first^wordSeeds[0], second^wordSeeds[1])
	high, low = bits.Mul64(high^low, goldenRatio)
	return Hash(high ^ low | 1<<63)
}

// Table holds values under the hashes of their keys. It does not store the keys: a lookup takes a
// function that says whether a value has the key. The zero value is empty.
//
// A pointer to a value is valid until the next Insert or Remove.
type Table[V any] struct {
	// slots uses linear probing. Its length is a power of two, and at least twice count.
	slots []slot[V]
	count int
}

type slot[V any] struct {
	hash  Hash // zero if the slot is empty
	value V
}

// Len returns the number of values.
func (t *Table[V]) Len() int { return t.count }

func (t *Table[V]) wrapIndex(index Hash) Hash { return index & Hash(len(t.slots)-1) }

// Prefetch starts to load the slot at which a lookup of hash begins.
func (t *Table[V]) Prefetch(hash Hash) {
	if t.count > 0 {
		prefetch.Value(&t.slots[t.wrapIndex(hash)])
	}
}

func (t *Table[V]) findIndex(hash Hash, hasKey func(V) bool) (_ Hash, found bool) {
	if t.count == 0 {
		return 0, false
	}
	for index := t.wrapIndex(hash); t.slots[index].hash != 0; index = t.wrapIndex(index + 1) {
		if s := &t.slots[index]; s.hash == hash && hasKey(s.value) {
			return index, true
		}
	}
	return 0, false
}

// Find returns the value under hash for which hasKey is true, or nil.
func (t *Table[V]) Find(hash Hash, hasKey func(V) bool) *V {
	if index, found := t.findIndex(hash, hasKey); found {
		return &t.slots[index].value
	}
	return nil
}

// Get is like Find, but returns a copy, or the zero value.
func (t *Table[V]) Get(hash Hash, hasKey func(V) bool) (value V) {
	if found := t.Find(hash, hasKey); found != nil {
		return *found
	}
	return value
}

// Peek is like Get, but reads no key, so it may return another key's value. It serves to prefetch
// what the value points to.
func (t *Table[V]) Peek(hash Hash) V { return t.Get(hash, func(V) bool { return true }) }

// Insert adds a value whose key the table does not hold.
func (t *Table[V]) Insert(hash Hash, value V) {
	t.Grow(1)
	t.count++
	t.fillEmptySlot(slot[V]{hash, value})
}

// Grow makes room for count more values.
func (t *Table[V]) Grow(count int) {
	if minLength := 2 * (t.count + count); minLength > len(t.slots) {
		previous := t.slots
		t.slots = make([]slot[V], max(minSlotCount, 1<<bits.Len(uint(minLength-1))))
		for _, s := range previous {
			if s.hash != 0 {
				t.fillEmptySlot(s)
			}
		}
	}
}

func (t *Table[V]) fillEmptySlot(s slot[V]) {
	index := t.wrapIndex(s.hash)
	for t.slots[index].hash != 0 {
		index = t.wrapIndex(index + 1)
	}
	t.slots[index] = s
}

// Remove removes the value that Find would return, if there is one.
func (t *Table[V]) Remove(hash Hash, hasKey func(V) bool) {
	vacant, found := t.findIndex(hash, hasKey)
	if !found {
		return
	}
	// Each later value of the run moves back, unless that would put it before the start of its search.
	for index := t.wrapIndex(vacant + 1); t.slots[index].hash != 0; index = t.wrapIndex(index + 1) {
		if t.wrapIndex(index-t.slots[index].hash) >= t.wrapIndex(index-vacant) {
			t.slots[vacant], vacant = t.slots[index], index
		}
	}
	t.slots[vacant] = slot[V]{}
	t.count--
}

// Clear removes all values.
func (t *Table[V]) Clear() {
	clear(t.slots)
	t.count = 0
}

// All returns the values in no particular order. The table must not change meanwhile.
func (t *Table[V]) All() iter.Seq[V] {
	return func(yield func(V) bool) {
		for i := range t.slots {
			if t.slots[i].hash != 0 && !yield(t.slots[i].value) {
				return
			}
		}
	}
}

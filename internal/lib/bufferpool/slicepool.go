package bufferpool

import (
	"math/bits"
	"sync"
	"unsafe"
)

// SlicePool holds slices of up to 2^20 items, by their capacity. Its zero value is ready, and it is safe for concurrent use.
type SlicePool[T any] struct {
	// classes[i] holds pointers to arrays of 2^i items.
	classes [21]sync.Pool
}

// Acquire returns length zero values.
func (p *SlicePool[T]) Acquire(length int) []T {
	class := bits.Len(uint(max(length, 1) - 1))
	if class >= len(p.classes) {
		return make([]T, length)
	}
	if first, isPresent := p.classes[class].Get().(*T); isPresent {
		return unsafe.Slice(first, 1<<class)[:length]
	}
	return make([]T, length, 1<<class)
}

// Release erases items, which the caller must not use again. It must not have written beyond their length.
func (p *SlicePool[T]) Release(items []T) {
	clear(items)
	if class := bits.TrailingZeros(uint(cap(items))); class < len(p.classes) && cap(items) == 1<<class {
		p.classes[class].Put(unsafe.SliceData(items))
	}
}

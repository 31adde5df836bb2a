// Package bufferpool reuses buffers, and erases them because they may hold secrets.
package bufferpool

import (
	"sync"
	"unsafe"
)

// Pool holds values of type T. Its zero value is ready, and it is safe for concurrent use.
type Pool[T any] struct{ pool sync.Pool }

// Acquire returns a zero value.
func (p *Pool[T]) Acquire() *T {
	if value, isPresent := p.pool.Get().(*T); isPresent {
		return value
	}
	return new(T)
}

// Release erases value, which the caller must not use again.
func (p *Pool[T]) Release(value *T) {
	clear(unsafe.Slice(value, 1)) // Assigning a zero T would allocate one, because T is large.
	p.pool.Put(value)
}

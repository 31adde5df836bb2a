// Package prefetch asks the processor to load memory into its caches without
// waiting for it, so that the cache misses of independent objects overlap.
//
// A prefetch is only a hint. It never faults, is no read for the memory model,
// and changes no result. Its addresses must not depend on a secret. On
// architectures other than amd64 and arm64, and under the purego build tag, it
// does nothing.
package prefetch

import "unsafe"

// Value prefetches every cache line of *pointer. It does not follow the
// pointers in T, and does nothing if pointer is nil.
func Value[T any](pointer *T) {
	if pointer != nil {
		prefetchRange(unsafe.Pointer(pointer), unsafe.Sizeof(*pointer))
	}
}

// Range prefetches size bytes from pointer on, which may extend beyond its object.
func Range[T any](pointer *T, size uintptr) { prefetchRange(unsafe.Pointer(pointer), size) }

// String prefetches every cache line of text.
func String(text string) { Slice(unsafe.Slice(unsafe.StringData(text), len(text))) }

// Slice prefetches every cache line of the elements of values.
func Slice[T any](values []T) {
	if len(values) > 0 {
		prefetchRange(unsafe.Pointer(&values[0]), uintptr(len(values))*unsafe.Sizeof(values[0]))
	}
}

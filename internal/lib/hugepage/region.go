package hugepage

import "unsafe"

// Size is that of one huge page.
const Size = 2 << 20

// heapStart is the first huge page of the Go heap. The runtime extends the heap upwards without gaps, never unmaps it, and allocates
// the lowest free addresses first. So a heap of some size occupies about that many bytes from here.
var heapStart = uintptr(unsafe.Pointer(allocateByte())) &^ (Size - 1)

//go:noinline
func allocateByte() *byte { return new(byte) }

// ConvertHeap gives the huge page at offset in the Go heap memory of its own. It changes no byte.
// offset must be a multiple of Size, and below the size that the runtime has mapped for the heap.
func ConvertHeap(offset int64) { convert(heapStart+uintptr(offset), Size) }

package hugepage

import (
	"runtime"
	"slices"
	"unsafe"
)

const (
	// pieceSize is small enough that the runtime need not clear more than one piece.
	pieceSize    = 64 << 20
	hugePageSize = 2 << 20
)

// A Region is the address space into which the Go heap grows. The runtime allocates the lowest free
// addresses first, so a heap of some size occupies about that many bytes from the region's start.
type Region struct {
	// pieceAddresses ascend. They are no pointers, so the pieces are garbage, but the runtime never unmaps its heap.
	pieceAddresses []uintptr
}

// ReserveRegion extends the heap's address space by size bytes. They take no memory until they are used.
func ReserveRegion(size int64) *Region {
	region, pieces := new(Region), make([][]byte, size/pieceSize)
	for i := range pieces {
		pieces[i] = make([]byte, pieceSize)
		region.pieceAddresses = append(region.pieceAddresses, uintptr(unsafe.Pointer(&pieces[i][0])))
	}
	slices.Sort(region.pieceAddresses)
	clear(pieces)
	runtime.GC()
	return region
}

// Convert gives the huge page at offset memory of its own, and returns the next offset. It changes no byte.
// offset must be zero or an earlier result, and within the region.
func (r *Region) Convert(offset int64) (nextOffset int64) {
	convert(r.pieceAddresses[offset/pieceSize]+uintptr(offset%pieceSize), hugePageSize)
	return offset + hugePageSize
}

package node

import (
	"math"
	"runtime"
	"runtime/debug"
)

const (
	// heapPieceSize is small enough that the runtime need not clear more than one piece.
	heapPieceSize = 64 << 20
	// hugePieceCount pieces of the heap's address space get huge pages.
	hugePieceCount = 32
	// ballastPieceCount pieces stay allocated. A node allocates a few kilobytes for each payment, so with
	// a small live heap the garbage collector would run several times a second.
	ballastPieceCount = 4
	// softMemoryLimit keeps a node with a million wallets under 4 GiB. GOMEMLIMIT overrides it.
	softMemoryLimit = 3 << 30
)

// prepareHeap asks for huge pages for the heap that the node is about to grow, and keeps a ballast
// until release is called. Go has no setting for huge pages, but it reuses the addresses of freed
// allocations, and the kernel's advice stays with the addresses. The pieces are never touched, so they
// take no memory. journal/scheduling.md has the measurements.
func prepareHeap() (release func()) {
	pieces := make([][]byte, hugePieceCount+ballastPieceCount)
	for i := range pieces {
		pieces[i] = make([]byte, heapPieceSize)
		adviseHugePages(pieces[i])
	}
	clear(pieces[:hugePieceCount])
	runtime.GC()
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		debug.SetMemoryLimit(softMemoryLimit)
	}
	return func() { runtime.KeepAlive(pieces) }
}

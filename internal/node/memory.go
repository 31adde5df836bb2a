package node

import "runtime"

// heapBallastSize is added to the live heap that the garbage collector sees. A node allocates a few
// kilobytes for each payment, so with a small heap it would collect several times a second.
const heapBallastSize = 256 << 20

// holdHeapBallast returns the function that releases the ballast. Its pages are never touched, so
// they take no memory themselves.
func holdHeapBallast() (release func()) {
	ballast := make([]byte, heapBallastSize)
	return func() { runtime.KeepAlive(ballast) }
}

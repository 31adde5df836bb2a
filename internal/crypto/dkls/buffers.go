package dkls

import (
	"sync"
	"unsafe"
)

// Precomputation would allocate about 700 KB for each signature, and keep the garbage collector
// running. So its large buffers are reused.

// bufferPool holds values of type T, which are zero when acquired.
type bufferPool[T any] struct{ pool sync.Pool }

func (p *bufferPool[T]) acquire() *T {
	if value, isPresent := p.pool.Get().(*T); isPresent {
		return value
	}
	return new(T)
}

// release erases the secrets in value, which the caller must not use again.
func (p *bufferPool[T]) release(value *T) {
	clear(unsafe.Slice(value, 1)) // Assigning a zero T would allocate one, because T is large.
	p.pool.Put(value)
}

type multiplyPacket = [headerSize + multiplyBodySize]byte

var (
	multiplyPackets bufferPool[multiplyPacket]
	otBatches       bufferPool[otBatch]
	workspaces      bufferPool[voleWorkspace]
)

// allocateMessage returns size zero bytes.
func allocateMessage(size int) []byte {
	if size == len(multiplyPacket{}) {
		return multiplyPackets.acquire()[:]
	}
	return make([]byte, size)
}

// CloneMessage returns a copy of data that the caller can pass to [Engine.HandleMessage].
func CloneMessage(data []byte) []byte {
	clone := allocateMessage(len(data))
	copy(clone, data)
	return clone
}

// ReleaseMessage makes the Data of a sent [Message] available for reuse. The caller must not use it again.
func ReleaseMessage(data []byte) {
	if len(data) == len(multiplyPacket{}) {
		multiplyPackets.release((*multiplyPacket)(data))
	}
}

package http2server

import (
	"math"
	"sync"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/net/http2/hpack"
)

const (
	// maxMemorySize bounds what the streams of all connections hold. It suffices for Config.MaxCalls ordinary calls with a handler.
	maxMemorySize = 768 << 20
	// Connections without authentication are evicted first while they hold more than 1/anonymousShare of the limit.
	anonymousShare = 8
	// streamSize is about the memory of a stream without its buffers, and handlerSize that of its handler's goroutine.
	streamSize, handlerSize = 1 << 10, 8 << 10
	// maxCopiedBodySize is the part of a body for whose copy a handler is charged here. It must account for the rest itself.
	maxCopiedBodySize = 16 << 10
	// evictedSize makes the memorySize of an evicted connection negative for good.
	evictedSize = math.MinInt64 / 2
)

// memoryBudget charges each stream's buffers to its connection. Above its limit it closes the connection that holds most.
// A share of the free part would instead let the first connections leave nothing for later ones.
type memoryBudget struct {
	limit    int64
	usedSize atomic.Int64

	mutex       sync.Mutex
	connections map[*connection]struct{}
}

func (b *memoryBudget) addConnection(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.connections[c] = struct{}{}
}

func (b *memoryBudget) removeConnection(c *connection) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	delete(b.connections, c)
}

// charge adds size, which may be negative, to what c holds.
func (b *memoryBudget) charge(c *connection, size int64) {
	if size != 0 && c.memorySize.Add(size) >= 0 && b.usedSize.Add(size) > b.limit && size > 0 {
		b.evictConnection()
	}
}

// evictConnection takes no connection's mutex, because its caller holds one.
func (b *memoryBudget) evictConnection() {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.usedSize.Load() <= b.limit {
		return
	}
	var largest, largestAnonymous *connection
	var maxSize, maxAnonymousSize, anonymousSize int64
	for c := range b.connections {
		size := max(0, c.memorySize.Load())
		if size > maxSize {
			largest, maxSize = c, size
		}
		if !c.server.config.IsAuthenticated(c.socket) {
			if anonymousSize += size; size > maxAnonymousSize {
				largestAnonymous, maxAnonymousSize = c, size
			}
		}
	}
	if anonymousSize > b.limit/anonymousShare {
		largest = largestAnonymous
	}
	if largest != nil {
		b.usedSize.Add(-largest.memorySize.Swap(evictedSize))
		_ = largest.socket.SetDeadline(time.Now())
	}
}

func measureHeaders(fields []hpack.HeaderField) int {
	size := cap(fields) * int(unsafe.Sizeof(hpack.HeaderField{}))
	for _, field := range fields {
		size += len(field.Name) + len(field.Value)
	}
	return size
}

// updateChargeLocked must follow each growth of a stream's buffers.
func (s *Stream) updateChargeLocked() {
	if s.isFinished {
		return
	}
	size := streamSize + s.headerSize + cap(s.buffer) + s.unsent.Cap() + s.duplexSize
	if s.Body != nil {
		size += handlerSize + min(s.receivedSize, maxCopiedBodySize)
	}
	s.connection.server.memory.charge(s.connection, int64(size-s.chargedSize))
	s.chargedSize = size
}

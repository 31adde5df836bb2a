package faults

import (
	"bytes"
	"context"
	"net"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/cuvane/cuvane/internal/node/rawsocket"
)

const (
	// A read buffer grows when a read fills it, so that thousands of clients' connections stay small.
	minReadSize, maxReadSize = 2 << 10, 64 << 10
	// windowSize bounds the data in transit in each direction of a connection, like a TCP window.
	// Each chunk counts chunkOverhead bytes more.
	windowSize, chunkOverhead = 16 << 20, 256
	// limitedReceiveBufferSize keeps the queue before a link with a bandwidth limit as short as a router's.
	limitedReceiveBufferSize = 256 << 10
)

// serve carries one connection, which r.from has opened.
func (n *Network) serve(source net.Conn, r route, targetAddress string) {
	ctx, cancel := context.WithCancel(n.ctx)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = source.Close() })
	reverse, link := route{r.to, r.from}, n.getLink(r)
	n.waitUntilConnected(ctx, r)
	n.waitUntilConnected(ctx, reverse)
	if SleepUntil(ctx, time.Now().Add(link.RoundTrip)) != nil { // This stands for TCP's handshake.
		return
	}
	target, err := new(net.Dialer).DialContext(ctx, "tcp", targetAddress)
	if err != nil {
		return
	}
	context.AfterFunc(ctx, func() { _ = target.Close() })
	if link.BytesPerSecond > 0 {
		_ = source.(*net.TCPConn).SetReadBuffer(limitedReceiveBufferSize) // It fails only after Close.
		_ = target.(*net.TCPConn).SetReadBuffer(limitedReceiveBufferSize)
	}
	rawSource, rawTarget := rawsocket.Wrap(source), rawsocket.Wrap(target)
	n.workers.Go(func() {
		defer cancel()
		n.relay(ctx, rawSource, rawTarget, reverse)
	})
	n.relay(ctx, rawTarget, rawSource, r)
}

// chunk is data in transit. One without data is the end of the stream.
type chunk struct {
	data    []byte
	arrival time.Time
}

// A transitQueue holds the chunks of one direction of a connection, for one writer and one reader.
type transitQueue struct {
	window *semaphore.Weighted
	// hasChunks holds a token after each push.
	hasChunks chan struct{}

	mutex  sync.Mutex
	chunks []chunk
}

func (q *transitQueue) push(next chunk) {
	q.mutex.Lock()
	q.chunks = append(q.chunks, next)
	q.mutex.Unlock()
	select {
	case q.hasChunks <- struct{}{}:
	default:
	}
}

// takeAll returns the queued chunks, and reuses the memory of its last result.
func (q *transitQueue) takeAll(last []chunk) (chunks []chunk) {
	clear(last)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	chunks, q.chunks = q.chunks, last[:0]
	return chunks
}

// relay copies one direction of a connection, until the end of the stream has arrived.
func (n *Network) relay(ctx context.Context, destination, source net.Conn, r route) {
	queue := &transitQueue{window: semaphore.NewWeighted(windowSize), hasChunks: make(chan struct{}, 1)}
	n.workers.Go(func() { n.readChunks(ctx, source, r, queue) })
	// blockedUntil is when a partition or a full socket last held the data back, which is not the proxy's lateness.
	var blockedUntil time.Time
	for chunks := []chunk(nil); ; {
		select {
		case <-queue.hasChunks:
		case <-ctx.Done():
			return
		}
		chunks = queue.takeAll(chunks)
		for _, next := range chunks {
			if SleepUntil(ctx, next.arrival) != nil {
				return
			}
			hasWaited, isConnected := n.waitUntilConnected(ctx, r)
			if !isConnected || len(next.data) == 0 {
				return
			}
			now := time.Now()
			if !hasWaited && next.arrival.After(blockedUntil) {
				n.recordLateness(now.Sub(next.arrival))
			}
			if _, err := destination.Write(next.data); err != nil {
				return
			}
			if hasWaited || next.arrival.Before(blockedUntil) || time.Since(now) > blockedWriteTime {
				blockedUntil = time.Now()
			}
			queue.window.Release(int64(len(next.data) + chunkOverhead))
		}
	}
}

// blockedWriteTime is far longer than a write to a socket with free space takes.
const blockedWriteTime = 10 * time.Millisecond

func (n *Network) readChunks(ctx context.Context, source net.Conn, r route, queue *transitQueue) {
	buffer := make([]byte, minReadSize)
	for size := 1; size > 0; {
		size, _ = source.Read(buffer) // A TCP read returns data or an error, never both.
		if queue.window.Acquire(ctx, int64(size+chunkOverhead)) != nil {
			return
		}
		start, arrival := n.scheduleTransfer(r, size)
		queue.push(chunk{bytes.Clone(buffer[:size]), arrival})
		if size == len(buffer) && size < maxReadSize {
			buffer = make([]byte, 2*size)
		}
		if SleepUntil(ctx, start) != nil { // A busy link pushes back on the sender.
			return
		}
	}
}

package http2server

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// The initial values and limits that the protocol defines.
const (
	initialWindowSize = 65535
	maxWindowSize     = math.MaxInt32
	maxFrameSize      = 16 << 10
	headerTableSize   = 4096
)

const (
	// maxOutputSize is the amount of unwritten output at which responses wait.
	maxOutputSize = 16 << 10
	// lingerTime lets a client read the last frames. Closing a socket with unread input would discard them.
	lingerTime = 250 * time.Millisecond
	// checksPerTimeout makes a timeout at most a quarter longer than configured.
	checksPerTimeout = 4
)

// A connection has one goroutine that reads. Another writes while there is output.
type connection struct {
	server *Server
	socket net.Conn
	input  *bufio.Reader
	// memorySize is the sum of the streams' charges in the memoryBudget.
	memorySize atomic.Int64

	mutex sync.Mutex // Guards the fields below and those of the streams. The framer reads without it.
	// changed tells the reader of more room in output, and of the end of the last call.
	changed       sync.Cond
	framer        *http2.Framer
	headerEncoder *hpack.Encoder
	headerBlock   bytes.Buffer
	// output collects frames while writing goes to the socket.
	output, writing bytes.Buffer
	// writingSince is zero unless a goroutine is responsible for writing output.
	writingSince time.Time

	streams      map[uint32]*Stream
	lastStreamID uint32
	// sending holds the streams with an unsent part of their response. Unless canSend is set, each waits for a window.
	sending []*Stream
	canSend bool
	// unsentSize is the size of those parts in duplex calls.
	unsentSize int64
	// callCount includes the handlers of streams that were reset, so resets cannot evade MaxCalls.
	callCount int
	idleSince time.Time
	timer     *time.Timer

	sendWindow, initialStreamWindow int64
	// receivedSize is the part of the connection's receive window that the client has used.
	receivedSize uint32

	isDraining, isClosed bool
}

func newConnection(server *Server, socket net.Conn) *connection {
	c := &connection{
		server: server, socket: socket, input: bufio.NewReader(socket), streams: map[uint32]*Stream{},
		idleSince: time.Now(), sendWindow: initialWindowSize, initialStreamWindow: initialWindowSize,
	}
	c.changed.L = &c.mutex
	c.headerEncoder = hpack.NewEncoder(&c.headerBlock)
	// Its writes go to a buffer, so they cannot fail.
	c.framer = http2.NewFramer(&c.output, c.input)
	c.framer.ReadMetaHeaders = hpack.NewDecoder(headerTableSize, nil)
	// A header beyond the framer's limit ends the connection, so a smaller excess is left to the handler.
	c.framer.MaxHeaderListSize = 4 * server.config.MaxHeaderSize
	c.framer.SetMaxReadFrameSize(maxFrameSize)
	c.framer.SetReuseFrames()
	return c
}

func (c *connection) serve(stopping context.Context) {
	c.mutex.Lock()
	// The receive windows are unlimited in effect. A large body goes straight to its handler, so TCP paces it.
	_ = c.framer.WriteSettings(
		http2.Setting{ID: http2.SettingMaxConcurrentStreams, Val: MaxStreamsPerConnection},
		http2.Setting{ID: http2.SettingInitialWindowSize, Val: maxWindowSize},
		http2.Setting{ID: http2.SettingMaxHeaderListSize, Val: c.server.config.MaxHeaderSize})
	_ = c.framer.WriteWindowUpdate(0, maxWindowSize-initialWindowSize)
	c.timer = time.AfterFunc(c.server.config.TransferTimeout/checksPerTimeout, c.checkTimeouts)
	c.flushAndUnlock()
	defer c.close()
	defer context.AfterFunc(stopping, func() { c.drain(http2.ErrCodeNo) })()

	if violation, isViolation := errors.AsType[http2.ConnectionError](c.readFrames()); isViolation {
		c.drain(http2.ErrCode(violation))
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTime))
		_, _ = io.Copy(io.Discard, c.input)
	}
}

// drain tells the client to start no further call. The connection closes after the last one.
func (c *connection) drain(code http2.ErrCode) {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	c.drainLocked(code)
}

func (c *connection) drainLocked(code http2.ErrCode) {
	if !c.isDraining {
		c.isDraining = true
		_ = c.framer.WriteGoAway(c.lastStreamID, code, nil)
		c.drainDuplexCallsLocked(0)
	}
}

func (c *connection) close() {
	c.mutex.Lock()
	c.isClosed = true
	c.timer.Stop()
	for _, stream := range c.streams {
		stream.closeLocked()
	}
	c.sending = nil
	c.mutex.Unlock()
	_ = c.socket.Close() // TLS waits up to 5 s for a client that does not read, so the streams' memory is freed first.
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for c.callCount > 0 {
		c.changed.Wait()
	}
}

// checkTimeouts runs periodically, which spares each call three updates of the socket's deadlines.
func (c *connection) checkTimeouts() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	if c.isClosed {
		return
	}
	config := &c.server.config
	hasExpired := func(start time.Time) bool { return !start.IsZero() && time.Since(start) > config.TransferTimeout }
	// The replies to a client's pings could otherwise keep a draining connection open.
	if hasExpired(c.writingSince) || c.isDraining && c.callCount == 0 && hasExpired(c.idleSince) {
		_ = c.socket.SetDeadline(time.Now())
	}
	for id, stream := range c.streams {
		if hasExpired(stream.transferringSince) {
			c.resetStreamLocked(id, http2.ErrCodeCancel)
		}
	}
	c.drainDuplexCallsLocked(config.IdleTimeout)
	if c.callCount == 0 && time.Since(c.idleSince) > config.IdleTimeout {
		c.drainLocked(http2.ErrCodeNo)
	}
	c.timer.Reset(config.TransferTimeout / checksPerTimeout)
}

func (c *connection) resetStreamLocked(id uint32, code http2.ErrCode) {
	_ = c.framer.WriteRSTStream(id, code)
	if stream := c.streams[id]; stream != nil {
		stream.abortLocked()
	}
}

func (c *connection) finishCallLocked(stream *Stream) {
	stream.isFinished = true
	c.server.memory.charge(c, -int64(stream.chargedSize))
	c.server.callCount.Add(-1)
	if c.callCount--; c.callCount == 0 {
		c.idleSince = time.Now()
		c.changed.Broadcast()
	}
}

func (c *connection) reportIdleLocked(isIdle bool) {
	if setIdle := c.server.config.SetIdle; setIdle != nil {
		setIdle(c.socket, isIdle)
	}
}

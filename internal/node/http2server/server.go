// Package http2server serves HTTP/2 (RFC 9113).
//
// golang.org/x/net parses, validates and encodes the frames and headers. This package adds the streams
// and their flow control. The server in net/http passes each frame between three goroutines and writes a
// response in two parts, which more than doubles the cost of a call. journal/multiplexing.md has the measurements.
package http2server

import (
	"context"
	"net"
	"sync/atomic"
	"time"

	"github.com/cuvane/cuvane/internal/lib/workergroup"
)

// MaxStreamsPerConnection is the number of concurrent calls that a client may make on one connection.
const MaxStreamsPerConnection = 1024

// Config configures a Server. All fields but Start, Open and SetIdle are required.
type Config struct {
	// Handler must call Respond once. It must not wait for anything else before it has read all of
	// the body that it needs, because the connection delivers no other request meanwhile.
	Handler func(*Stream)
	// Start sees a complete request with a small body, which it may retain. If it returns true, it replaces Handler, and must
	// have Stream.Send called once. It runs on the connection's reader, so it must not block.
	Start func(stream *Stream, body []byte) bool
	// Open sees the headers of each POST on that reader. If it calls Stream.StartDuplex, it replaces both.
	Open func(*Stream)
	// SetIdle is told whether a connection has written the responses to all its calls. It must not block.
	SetIdle func(socket net.Conn, isIdle bool)
	// IsAuthenticated reports whether a connection has carried a valid call. It must not block.
	IsAuthenticated func(socket net.Conn) bool
	MaxHeaderSize   uint32
	// MaxCalls bounds the calls of all connections. Beyond it, a connection may start one only if it has
	// none, or less than an equal share of what remains up to twice MaxCalls.
	MaxCalls int
	// TransferTimeout bounds the arrival of a request, and the delivery of a response.
	TransferTimeout time.Duration
	// IdleTimeout closes a connection that has had no call for so long.
	IdleTimeout time.Duration
}

// Server holds what connections share.
type Server struct {
	config                                 Config
	handlers                               *workergroup.Group
	callCount, connectionCount, unsentSize atomic.Int64
	memory                                 memoryBudget
}

// New returns a server.
func New(config Config) *Server {
	return &Server{config: config, handlers: workergroup.New(), memory: memoryBudget{limit: maxMemorySize, connections: make(map[*connection]struct{})}}
}

// ServeConnection serves socket, closes it, and returns once its handlers have returned. When stopping
// ends, it answers the calls that have begun and refuses all others.
func (s *Server) ServeConnection(stopping context.Context, socket net.Conn) {
	s.connectionCount.Add(1)
	defer s.connectionCount.Add(-1)
	c := newConnection(s, socket)
	s.memory.addConnection(c)
	defer s.memory.removeConnection(c)
	c.serve(stopping)
}

// Close ends the idle goroutines. All calls of ServeConnection must have returned.
func (s *Server) Close() { s.handlers.Wait() }

// admitsCall reports whether a connection with ownCount calls may start another.
func (s *Server) admitsCall(ownCount int) bool {
	limit, count := int64(s.config.MaxCalls), s.callCount.Load()
	// The share is one of the remaining room. Shares of a constant would add up without bound as connections open.
	return count < limit || ownCount == 0 || int64(ownCount)*s.connectionCount.Load() < 2*limit-count
}

package http2server

import (
	"time"

	"golang.org/x/net/http2"
)

const (
	// maxUnsentSize bounds what all duplex calls have written and their clients have not read, beyond maxOutputSize for
	// each connection. One connection may hold a sixteenth of its free part.
	maxUnsentSize = 256 << 20
	unsentShare   = 16
)

// A Duplex answers a call while its request arrives.
type Duplex interface {
	// Receive takes each part of the request's body on the connection's reader. It must not block or retain data.
	// It returns the size of the buffers that it keeps for later parts.
	Receive(data []byte, isLast bool) (bufferSize int)
	// Drain asks it to call Stream.End soon, because the server stops or the call is idle.
	Drain()
}

// StartDuplex sends the response's headers, and passes the request's body to duplex. Only Config.Open may call it.
func (s *Stream) StartDuplex(duplex Duplex, status int, headers []Header) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	s.duplex, s.status, s.responseHeaders = duplex, status, headers
	s.scheduleLocked()
}

// Append adds a copy of data to the response of a duplex call, without blocking. If the client has left too much unread,
// it resets the connection's duplex call that holds most of that.
func (s *Stream) Append(data []byte) {
	c := s.connection
	c.mutex.Lock()
	defer c.flushAndUnlock()
	//guard:reject I7 TestDuplexClientThatDoesNotReadIsReset
	if c.unsentSize > max(maxOutputSize, (maxUnsentSize-c.server.unsentSize.Load())/unsentShare) {
		largest := s
		for _, other := range c.sending {
			if other.duplex != nil && other.unsent.Len() > largest.unsent.Len() {
				largest = other
			}
		}
		c.resetStreamLocked(largest.id, http2.ErrCodeEnhanceYourCalm)
	}
	if !s.isClosed && !s.isComplete && len(data) > 0 {
		s.unsent.Write(data)
		s.updateChargeLocked()
		c.unsentSize += int64(len(data))
		c.server.unsentSize.Add(int64(len(data)))
		s.scheduleLocked()
	}
}

// End completes the response of a duplex call.
func (s *Stream) End() {
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	s.isComplete = true
	s.scheduleLocked()
}

// receiveDuplexLocked releases the mutex while the Duplex runs.
func (s *Stream) receiveDuplexLocked(data []byte, isLast bool) {
	if s.receivedAt = time.Now(); s.receivedSize > maxWindowSize/2 && s.ContentLength < 0 {
		_ = s.connection.framer.WriteWindowUpdate(s.id, uint32(s.receivedSize))
		s.receivedSize = 0
	}
	s.connection.flushAndUnlock()
	bufferSize := s.duplex.Receive(data, isLast)
	s.connection.mutex.Lock()
	s.duplexSize = bufferSize
	s.updateChargeLocked()
}

// drainDuplexCallsLocked drains the duplex calls that have received nothing for idleTimeout.
func (c *connection) drainDuplexCallsLocked(idleTimeout time.Duration) {
	for _, stream := range c.streams {
		if stream.duplex != nil && time.Since(stream.receivedAt) >= idleTimeout {
			c.server.handlers.Go(stream.duplex.Drain)
		}
	}
}

package http2server

import (
	"bytes"
	"slices"
	"strconv"
	"strings"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// flushAndUnlock ends a change to the connection's output.
func (c *connection) flushAndUnlock() {
	c.flushLocked()
	c.mutex.Unlock()
}

// flushLocked starts the writer, if it has work and is not running. If a draining connection has nothing left to do, it
// makes the reader end.
func (c *connection) flushLocked() {
	switch {
	case !c.writingSince.IsZero():
	case c.isClosed:
		c.output.Reset()
		c.changed.Broadcast()
	case c.output.Len() > 0 || c.canSend:
		c.writingSince = time.Now()
		c.server.handlers.Go(c.writeOutput)
	case c.isDraining && c.callCount == 0:
		c.isClosed = true
		_ = c.socket.SetReadDeadline(time.Now().Add(lingerTime))
	case c.callCount == 0:
		c.reportIdleLocked(true)
	}
}

// writeOutput writes until no stream can send. What collects during one write shares the next.
func (c *connection) writeOutput() {
	c.mutex.Lock()
	defer c.flushAndUnlock()
	for c.encodeResponsesLocked(); c.output.Len() > 0 && !c.isClosed; c.encodeResponsesLocked() {
		c.output, c.writing, c.writingSince = c.writing, c.output, time.Now()
		c.changed.Broadcast()
		c.mutex.Unlock()
		if _, err := c.socket.Write(c.writing.Bytes()); err != nil {
			_ = c.socket.Close()
		}
		c.mutex.Lock()
		c.writing.Reset()
	}
	c.writingSince = time.Time{}
}

// encodeResponsesLocked fills output with one frame of each stream in turn.
func (c *connection) encodeResponsesLocked() {
	for c.canSend && c.output.Len() < maxOutputSize {
		c.canSend = false
		var served []*Stream
		c.sending = slices.DeleteFunc(c.sending, func(s *Stream) bool {
			if s.isClosed || c.output.Len() >= maxOutputSize || !s.encodeFrameLocked() {
				return s.isClosed
			}
			if c.canSend, s.isSending = true, s.unsent.Len() > 0; s.isSending {
				served = append(served, s)
			}
			return true
		})
		c.sending = append(c.sending, served...)
	}
}

// encodeFrameLocked reports false if flow control lets the stream send nothing.
func (s *Stream) encodeFrameLocked() bool {
	c := s.connection
	size := int(max(0, min(int64(s.unsent.Len()), c.sendWindow, c.initialStreamWindow+s.windowChange, maxFrameSize)))
	isLast := s.isComplete && size == s.unsent.Len()
	if s.status != 0 {
		s.writeHeadersLocked(s.status, s.responseHeaders, isLast && size == 0)
	} else if size == 0 && !isLast {
		return false
	}
	if size > 0 || s.status == 0 {
		_ = c.framer.WriteData(s.id, isLast, s.unsent.Next(size))
		c.sendWindow, s.windowChange = c.sendWindow-int64(size), s.windowChange-int64(size)
	}
	if s.status = 0; s.duplex != nil {
		s.recordSentLocked(size)
	}
	if isLast {
		s.endLocked()
	}
	return true
}

// recordSentLocked accounts for size bytes that have left the response of a duplex call.
func (s *Stream) recordSentLocked(size int) {
	s.connection.unsentSize -= int64(size)
	s.connection.server.unsentSize.Add(-int64(size))
	if s.transferringSince = (time.Time{}); s.unsent.Len() > 0 {
		s.transferringSince = time.Now()
	} else if s.unsent.Cap() > 2*maxOutputSize {
		s.unsent = bytes.Buffer{}
		s.updateChargeLocked()
	}
}

func (s *Stream) endLocked() {
	if c, id := s.connection, s.id; !s.isReceived {
		// The client need not send the rest. curl waits for this reset, but drops a response that arrives with it.
		time.AfterFunc(lingerTime, func() {
			c.mutex.Lock()
			defer c.flushAndUnlock()
			c.resetStreamLocked(id, http2.ErrCodeNo)
		})
	}
	s.closeLocked()
}

func (s *Stream) writeHeadersLocked(status int, headers []Header, isLast bool) {
	c := s.connection
	c.headerBlock.Reset()
	_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: ":status", Value: strconv.Itoa(status)})
	for _, header := range headers {
		_ = c.headerEncoder.WriteField(hpack.HeaderField{Name: strings.ToLower(header.Name), Value: header.Value})
	}
	_ = c.framer.WriteHeaders(http2.HeadersFrameParam{StreamID: s.id, BlockFragment: c.headerBlock.Bytes(), EndHeaders: true, EndStream: isLast})
}

package http2server

import (
	"bytes"
	"io"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
)

// A Stream is one request and its response.
type Stream struct {
	Method, Target string
	// ContentLength is negative if it is unknown.
	ContentLength int
	// Body is nil until Config.Handler starts.
	Body io.Reader
	// IsHeaderTruncated says that the headers exceeded Config.MaxHeaderSize.
	IsHeaderTruncated bool
	// Socket is the argument of ServeConnection. The handler must not read or write it.
	Socket net.Conn

	connection *connection
	id         uint32
	headers    []hpack.HeaderField

	// buffer holds the start of the body, and pipe carries the rest of a large one.
	buffer       []byte
	pipe         *io.PipeWriter
	receivedSize int
	// windowChange is the send window less the initial one, which the client may change at any time.
	windowChange int64
	// transferringSince is zero while the stream does not wait for the client.
	transferringSince    time.Time
	isReceived, isClosed bool
	// isHandled is set from the start of the handler until it calls Send.
	isHandled bool
	// closed is set while Respond waits.
	closed *sync.Cond
	// handleClose is the argument of SetCloseHandler.
	handleClose func()

	// status is zero unless the response's headers wait to be sent.
	status          int
	responseHeaders []Header
	unsent          bytes.Buffer
	// isSending says that the stream is in connection.sending, and isComplete that unsent ends its response.
	isSending, isComplete bool

	// duplex is set by StartDuplex, and receivedAt is when it last got a part of the body.
	duplex     Duplex
	receivedAt time.Time

	// chargedSize is the stream's part of connection.memorySize until isFinished. It includes headerSize, and duplexSize,
	// which is the latest result of Duplex.Receive.
	chargedSize, headerSize, duplexSize int
	isFinished                          bool
}

// Header is one header of a response.
type Header struct{ Name, Value string }

// GetHeader returns the first value of the named request header, or "".
func (s *Stream) GetHeader(name string) string {
	for _, field := range s.headers {
		if len(field.Name) == len(name) && strings.EqualFold(field.Name, name) {
			return field.Value
		}
	}
	return ""
}

// SetCloseHandler has handleClose called when the stream closes, as at a reset or at the end of its connection, or at once
// if it has closed. handleClose may be nil, and must neither block nor use the stream.
func (s *Stream) SetCloseHandler(handleClose func()) {
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	if s.handleClose = handleClose; s.isClosed && handleClose != nil {
		handleClose()
	}
}

// Send starts to send the response, whose headers must fit into one frame of 16 KiB. It does not block, and retains
// its arguments.
func (s *Stream) Send(status int, headers []Header, body []byte) {
	if s.Method == http.MethodHead {
		body = nil
	}
	s.connection.mutex.Lock()
	defer s.connection.flushAndUnlock()
	if s.isHandled = false; s.isClosed {
		s.connection.finishCallLocked(s)
		return
	}
	s.status, s.responseHeaders, s.unsent, s.isComplete = status, headers, *bytes.NewBuffer(body), true
	s.updateChargeLocked()
	s.closePipeLocked()
	s.scheduleLocked()
}

// Respond is Send, but returns only once the last part of body is copied, or the stream has failed.
func (s *Stream) Respond(status int, headers []Header, body []byte) {
	s.Send(status, headers, body)
	s.connection.mutex.Lock()
	defer s.connection.mutex.Unlock()
	for s.closed = sync.NewCond(&s.connection.mutex); !s.isClosed; {
		s.closed.Wait()
	}
}

// scheduleLocked lets the connection's writer send what the stream has.
func (s *Stream) scheduleLocked() {
	if c := s.connection; !s.isSending && !s.isClosed {
		s.isSending, s.transferringSince, c.sending, c.canSend = true, time.Now(), append(c.sending, s), true
	}
}

// closeLocked must be called only once.
func (s *Stream) closeLocked() {
	c, unsentSize := s.connection, s.unsent.Len()
	if s.isClosed, s.unsent = true, (bytes.Buffer{}); s.duplex != nil {
		s.recordSentLocked(unsentSize)
	}
	delete(c.streams, s.id)
	if s.closePipeLocked(); s.closed != nil {
		s.closed.Signal()
	}
	if s.handleClose != nil {
		s.handleClose()
	}
	if !s.isHandled {
		c.finishCallLocked(s)
	}
}

// abortLocked closes a stream whose response may be unsent.
func (s *Stream) abortLocked() {
	if c := s.connection; s.isSending {
		c.sending = slices.DeleteFunc(c.sending, func(other *Stream) bool { return other == s })
	}
	s.closeLocked()
}

func (s *Stream) closePipeLocked() {
	if s.pipe != nil {
		_ = s.pipe.CloseWithError(io.ErrUnexpectedEOF)
	}
}

func (s *Stream) newError(code http2.ErrCode) error {
	return http2.StreamError{StreamID: s.id, Code: code}
}

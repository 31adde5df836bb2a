package transport

import (
	"bufio"
	"errors"
	"net"
	"sync"
	"time"
)

var errHandshakeTooLarge = errors.New("handshake exceeds its size limit")

// socket lies between TCP and TLS. During the handshake it bounds what the peer may send. On a link
// it buffers both directions, because crypto/tls makes a system call for each 16 KiB record.
type socket struct {
	net.Conn
	// handshakeBudget is the number of bytes left to read while isAuthenticated is false.
	handshakeBudget int
	isAuthenticated bool

	// reader and writer are nil until enableBuffering.
	reader *bufio.Reader
	// writerMutex guards writer, to which crypto/tls also writes alerts from the reader goroutine.
	writerMutex sync.Mutex
	writer      *bufio.Writer
}

// enableBuffering also makes Read fail after idleTimeout without input. From then on, written data
// may wait for flush. It must not be called concurrently with another method.
func (s *socket) enableBuffering() {
	s.reader = bufio.NewReaderSize(&idleReader{s.Conn, handshakeTimeout + keepaliveInterval}, socketBufferSize)
	s.writer = bufio.NewWriterSize(s.Conn, socketBufferSize)
}

func (s *socket) Read(buffer []byte) (int, error) {
	switch {
	case s.reader != nil:
		return s.reader.Read(buffer)
	case s.isAuthenticated:
		return s.Conn.Read(buffer)
	case s.handshakeBudget == 0:
		return 0, errHandshakeTooLarge
	}
	size, err := s.Conn.Read(buffer[:min(len(buffer), s.handshakeBudget)])
	s.handshakeBudget -= size
	return size, err
}

func (s *socket) Write(data []byte) (int, error) {
	if s.writer == nil {
		return s.Conn.Write(data)
	}
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer.Write(data)
}

func (s *socket) flush() error {
	s.writerMutex.Lock()
	defer s.writerMutex.Unlock()
	return s.writer.Flush()
}

// idleReader times only the wait for input, so neither a slow handler nor a large frame on a slow
// network ends a link.
type idleReader struct {
	connection net.Conn
	// timeout is that of the next read. The first one also waits for the peer to receive the hello.
	timeout time.Duration
}

func (r *idleReader) Read(buffer []byte) (int, error) {
	if err := r.connection.SetReadDeadline(time.Now().Add(r.timeout)); err != nil {
		return 0, err
	}
	r.timeout = idleTimeout
	return r.connection.Read(buffer)
}

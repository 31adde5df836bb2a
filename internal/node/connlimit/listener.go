// Package connlimit keeps incoming connections from stopping a process or using up its file descriptors.
package connlimit

import (
	"container/list"
	"context"
	"errors"
	"log/slog"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cuvane/cuvane/internal/node/rawsocket"
)

const (
	acceptRetryInterval = 20 * time.Millisecond
	warningInterval     = 30 * time.Second
)

// Listen returns a TCP listener that holds at most maxConnections, and whose Accept fails only after Close.
// Only one goroutine may call Accept.
//
// At the limit, each new connection closes another. While few are unauthenticated, that is the one that has been
// idle longest, according to [SetIdle]. Otherwise, or if none is idle, it is one that has not been passed to
// [MarkAuthenticated], which may be the new one: the oldest if it has had time for a call, or else the oldest of the host
// that has most. In a flood without handshakes from many hosts, it is the oldest one without a handshake.
// So idle connections lock nobody out, and callers without a key can displace only a small share of the others.
func Listen(address string, maxConnections int, logger *slog.Logger) (net.Listener, error) {
	config := net.ListenConfig{Control: enableLinearRetransmission}
	config.SetMultipathTCP(false) // Its sockets lack that option.
	tcp, err := config.Listen(context.Background(), "tcp", address)
	if err != nil {
		return nil, err
	}
	logger = logger.With("address", tcp.Addr().String())
	return newBoundedListener(rawsocket.WrapListener(RetryAccept(tcp, logger)), maxConnections, logger), nil
}

func newBoundedListener(inner net.Listener, maxConnections int, logger *slog.Logger) *boundedListener {
	return &boundedListener{
		Listener: inner, maxConnections: maxConnections, warnings: throttledLog{logger: logger},
		handshakeSlots: newHandshakeSlots(), groups: groupSet{byKey: make(map[groupKey]*group)},
	}
}

// RetryAccept returns a listener whose Accept fails only after Close. Every other error concerns one
// connection or a shortage of descriptors or memory, so it is logged and the call is repeated.
func RetryAccept(inner net.Listener, logger *slog.Logger) net.Listener {
	return &retryingListener{inner, throttledLog{logger: logger}}
}

type retryingListener struct {
	net.Listener
	warnings throttledLog
}

func (l *retryingListener) Accept() (net.Conn, error) {
	for {
		accepted, err := l.Listener.Accept()
		if err == nil || errors.Is(err, net.ErrClosed) {
			return accepted, err
		}
		l.warnings.warn("accept failed and will be repeated", "error", err)
		time.Sleep(acceptRetryInterval)
	}
}

type boundedListener struct {
	net.Listener
	maxConnections int
	warnings       throttledLog
	handshakeSlots chan struct{}

	mutex sync.Mutex // Guards the fields below.
	// Each open *connection is in one list. unauthenticated is in order of age.
	unauthenticated, authenticated list.List
	// idle holds the idle connections of authenticated in the order in which they became idle, and some that are active again.
	idle   list.List
	groups groupSet
	// preHandshake holds the connections of unauthenticated that have begun no handshake, in order of age.
	preHandshake list.List
}

func (l *boundedListener) Accept() (net.Conn, error) {
	for {
		l.awaitQueuedHandshakes()
		inner, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		accepted := &connection{Conn: inner, listener: l, id: rand.Uint32(), acceptedAt: time.Now()}
		excess := l.addConnection(accepted)
		if excess != nil {
			l.warnings.warn("the listener is full and closes idle or unauthenticated connections", "max_connections", l.maxConnections)
			l.displaceConnection(excess)
		}
		if excess != accepted {
			return accepted, nil
		}
	}
}

type connection struct {
	net.Conn
	listener   *boundedListener
	element    *list.Element // The listener's mutex guards it. It is nil after Close.
	acceptedAt time.Time
	// preHandshakeElement stays set after its removal from the listener's preHandshake, so a second removal has no effect.
	preHandshakeElement *list.Element
	// idleElement is nil unless the connection is in the listener's idle. The listener's mutex guards it.
	idleElement *list.Element
	// The listener's mutex guards group and groupElement. They are nil unless the connection is open and unauthenticated.
	group            *group
	groupElement     *list.Element
	isAuthenticated  atomic.Bool
	id               uint32
	isIdle           atomic.Bool
	hasHandshakeSlot atomic.Bool
	// hasCostHandshake says that the server has computed a handshake for the connection, or is about to.
	hasCostHandshake atomic.Bool
}

// SyscallConn implements syscall.Conn.
func (c *connection) SyscallConn() (syscall.RawConn, error) {
	if socket, isSocket := c.Conn.(syscall.Conn); isSocket {
		return socket.SyscallConn()
	}
	return nil, errors.ErrUnsupported
}

func (c *connection) Close() error {
	c.releaseHandshakeSlot()
	c.listener.mutex.Lock()
	if c.element != nil {
		c.listener.unauthenticated.Remove(c.element) // Remove ignores an element of another list.
		c.listener.authenticated.Remove(c.element)
		c.listener.preHandshake.Remove(c.preHandshakeElement)
		c.listener.groups.removeConnection(c)
		c.listener.removeIdleLocked(c)
		c.element = nil
	}
	c.listener.mutex.Unlock()
	return c.Conn.Close()
}

// throttledLog writes at most one warning in each warningInterval.
type throttledLog struct {
	logger   *slog.Logger
	warnedAt time.Time
}

func (l *throttledLog) warn(message string, attributes ...any) {
	if time.Since(l.warnedAt) >= warningInterval {
		l.warnedAt = time.Now()
		l.logger.Warn(message, attributes...)
	}
}

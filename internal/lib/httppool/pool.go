// Package httppool keeps a client's connections to one node.
//
// It prefers HTTP/2, and then needs one connection for as many calls as the node allows. Unlike
// http.Transport, it does not dial once for each waiting call, and it replaces a connection that
// has gone silent without sending pings on idle ones.
package httppool

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// connectTimeout is short because the kernel repeats a lost SYN after 1 s, and then only after 3 s.
	connectTimeout = 2 * time.Second
	// dialTimeout also covers a proxy's answer and the TLS handshake.
	dialTimeout = 5 * time.Second
	// idleTimeout is below the server's, so that no call is sent on a connection that is closing.
	idleTimeout = 90 * time.Second
	// These limits matter only for a server without HTTP/2, where each call needs its own connection.
	maxConnections, maxHTTP1Dials = 1024, 16
)

// ErrNotSent matches the error of a request that got no connection.
var ErrNotSent = errors.New("no connection")

// Pool is safe for concurrent use.
type Pool struct {
	// ReportConnection is nil, or is set before the first call. It follows each new connection, and must not use the Pool.
	ReportConnection func()

	origin, address string
	tlsConfig       *tls.Config
	// Calls without a connection queue for turn. Only its holder waits for changed.
	turn, changed chan struct{}
	waiterCount   atomic.Int32

	mutex       sync.Mutex
	connections []*connection
	dialCount   int
	dialErr     error
	failedAt    time.Time
}

type connection struct {
	*http.ClientConn
	socket  *socket
	isHTTP2 bool
	usedAt  time.Time
}

// New returns an empty pool for the host and port of nodeURL. It resumes TLS sessions.
func New(nodeURL *url.URL, tlsConfig *tls.Config) *Pool {
	tlsConfig = tlsConfig.Clone()
	tlsConfig.ClientSessionCache = tls.NewLRUClientSessionCache(1)
	return &Pool{
		origin:    "https://" + nodeURL.Host,
		address:   net.JoinHostPort(nodeURL.Hostname(), cmp.Or(nodeURL.Port(), "443")),
		tlsConfig: tlsConfig,
		turn:      make(chan struct{}, 1),
		changed:   make(chan struct{}, 1),
	}
}

// RoundTrip sends request once. If silenceTimeout is positive and an HTTP/2 connection then delivers no
// byte for so long, all calls on it fail. TCP would take minutes to give up, and seconds to retransmit.
func (p *Pool) RoundTrip(request *http.Request, silenceTimeout time.Duration) (*http.Response, error) {
	reserved, err := p.acquireConnection(request.Context())
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrNotSent, err)
	}
	if reserved.isHTTP2 && silenceTimeout > 0 {
		reserved.socket.expectInput(time.Now().Add(silenceTimeout))
	}
	return RejectUpgrade(reserved.RoundTrip(request))
}

// CountConnections returns the number of open connections.
func (p *Pool) CountConnections() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeUnusableLocked(idleTimeout)
	return len(p.connections)
}

// CloseIdle closes the connections that carry no call.
func (p *Pool) CloseIdle() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.removeUnusableLocked(0)
}

func (p *Pool) removeUnusableLocked(maxIdleTime time.Duration) {
	cutoff := time.Now().Add(-maxIdleTime)
	p.connections = slices.DeleteFunc(p.connections, func(c *connection) bool {
		if !c.usedAt.After(cutoff) && c.InFlight() == 0 {
			_ = c.Close()
		}
		return c.Err() != nil
	})
}

// acquireConnection reserves room for one call. It fails as soon as any dial does.
func (p *Pool) acquireConnection(ctx context.Context) (*connection, error) {
	if reserved := p.reserveConnection(); reserved != nil {
		return reserved, nil
	}
	start := time.Now()
	p.waiterCount.Add(1)
	defer p.waiterCount.Add(-1)
	p.signalChange()
	select {
	case p.turn <- struct{}{}:
		defer func() { <-p.turn }()
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	for {
		p.mutex.Lock()
		reserved, err := p.reserveOrDialLocked(start)
		p.mutex.Unlock()
		if reserved != nil || err != nil {
			return reserved, err
		}
		select {
		case <-p.changed:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

// reserveConnection returns nil instead of overtaking a call that waits.
func (p *Pool) reserveConnection() *connection {
	if p.waiterCount.Load() > 0 {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.reserveLocked()
}

func (p *Pool) reserveLocked() *connection {
	p.removeUnusableLocked(idleTimeout)
	for _, c := range p.connections {
		if c.Reserve() == nil {
			c.usedAt = time.Now()
			return c
		}
	}
	return nil
}

// reserveOrDialLocked returns neither a connection nor an error if the caller must wait.
func (p *Pool) reserveOrDialLocked(waitingSince time.Time) (reserved *connection, err error) {
	if reserved = p.reserveLocked(); reserved != nil {
		return reserved, nil
	}
	if p.failedAt.After(waitingSince) {
		return nil, p.dialErr
	}
	maxDials := 1
	if len(p.connections) > 0 && !p.connections[len(p.connections)-1].isHTTP2 {
		maxDials = min(int(p.waiterCount.Load()), maxHTTP1Dials)
	}
	for ; p.dialCount < min(maxDials, maxConnections-len(p.connections)); p.dialCount++ {
		go p.addConnection()
	}
	return reserved, err
}

func (p *Pool) signalChange() {
	select {
	case p.changed <- struct{}{}:
	default:
	}
}

func (p *Pool) addConnection() {
	added, err := p.dial()
	defer p.signalChange()
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.dialCount--; err != nil {
		p.dialErr, p.failedAt = err, time.Now()
	} else {
		p.connections = append(p.connections, added)
	}
	if err == nil && p.ReportConnection != nil {
		p.ReportConnection()
	}
}

func (p *Pool) dial() (*connection, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	c := new(connection)
	transport := &http.Transport{
		Proxy: http.ProxyFromEnvironment, TLSClientConfig: p.tlsConfig.Clone(), ForceAttemptHTTP2: true, DisableCompression: true,
		DialContext: func(ctx context.Context, network, address string) (net.Conn, error) {
			tcp, err := (&net.Dialer{Timeout: connectTimeout}).DialContext(ctx, network, address)
			if err != nil {
				return nil, err
			}
			c.socket = newSocket(tcp)
			return c.socket, nil
		},
	}
	var err error
	if c.ClientConn, err = transport.NewClientConn(ctx, "https", p.address); err != nil {
		return nil, err
	}
	c.isHTTP2, c.usedAt = c.Available() > 1, time.Now()
	c.SetStateHook(func(*http.ClientConn) { p.signalChange() })
	return c, nil
}

package loadclient

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/lib/httppool"
	"github.com/cuvane/cuvane/internal/node/rawsocket"
)

const (
	// maxConcurrentDials keeps a stall from turning into thousands of simultaneous TLS handshakes.
	maxConcurrentDials = 8
	dialTimeout        = 2 * time.Second
	// redialInterval is how long attempts fail at once after a failed dial.
	redialInterval  = 50 * time.Millisecond
	maxResponseSize = 64 << 20
)

var errNoConnection = errors.New("no connection became available")

// node is a pool of keep-alive connections to one node. Without http2, each carries one request at a time.
type node struct {
	url       string
	host      string
	address   string
	tlsConfig *tls.Config
	http2     *httppool.Pool
	// payments is nil without Config.UsesStream.
	payments *httppool.Multiplexer

	openTokens chan struct{} // one for each open connection
	dialTokens chan struct{} // one for each dial in progress
	idleTokens chan struct{} // one for each unclaimed member of idle

	mutex sync.Mutex
	idle  []*connection // a stack, so that the connections in use stay warm in the node's caches

	lastDialFailure atomic.Pointer[dialFailure]
}

func newNode(nodeURL string, parsed *url.URL, config Config, reportActivity func()) *node {
	n := &node{
		url:        nodeURL,
		host:       parsed.Host,
		address:    net.JoinHostPort(parsed.Hostname(), cmp.Or(parsed.Port(), "443")),
		tlsConfig:  &tls.Config{ServerName: parsed.Hostname(), RootCAs: config.RootCAs, MinVersion: tls.VersionTLS13, ClientSessionCache: tls.NewLRUClientSessionCache(1)},
		openTokens: make(chan struct{}, config.MaxConnections),
		dialTokens: make(chan struct{}, maxConcurrentDials),
		idleTokens: make(chan struct{}, config.MaxConnections),
	}
	if config.UsesHTTP2 {
		n.http2 = httppool.New(parsed, n.tlsConfig)
	}
	if config.UsesStream {
		n.payments = httppool.NewMultiplexer(n.http2, reportActivity)
	}
	return n
}

type dialFailure struct {
	time time.Time
	err  error
}

type connection struct {
	net.Conn
	reader   *bufio.Reader
	buffer   []byte
	sentAt   time.Time
	response fasthttp.Response
	isReused bool
}

type header struct{ name, value string }

// request is a signed call.
type request struct {
	method, target string
	headers        []header
	body           []byte
	// timeout begins when a connection is available. A request that timed out in the queue would close
	// a good connection, and the handshakes would prolong the overload.
	timeout time.Duration
}

// exchange sends r, unless conn already carries it, and reads the response. It waits for a connection
// until abandoned is closed.
func (n *node) exchange(r *request, conn *connection, abandoned <-chan struct{}) (response Response, leaderURL string, err error) {
	if n.http2 != nil {
		return n.exchangeHTTP2(r)
	}
	for ; ; conn = nil {
		if conn == nil {
			if conn, err = n.acquire(abandoned); err != nil {
				return Response{}, "", err
			}
			err = conn.send(r, n.host)
		}
		if err == nil {
			err = conn.receive(r)
		}
		if err == nil {
			break
		}
		n.discard(conn)
		// The node may have closed a reused connection while it was idle.
		if !conn.isReused || errors.Is(err, os.ErrDeadlineExceeded) {
			return Response{}, "", fmt.Errorf("%s: %w", n.url, err)
		}
	}
	response = Response{Status: conn.response.StatusCode(), Body: bytes.Clone(conn.response.Body()), Sent: conn.sentAt, Received: time.Now()}
	leaderURL = string(conn.response.Header.Peek(api.HeaderLeader))
	if conn.response.ConnectionClose() {
		n.discard(conn)
	} else {
		n.release(conn)
	}
	return response, leaderURL, nil
}

// sendOnIdle sends r if a connection is idle, and waits up to wait for the response to begin. It
// returns the connection for exchange, or nil if it has not sent r.
func (n *node) sendOnIdle(r *request, wait time.Duration) (conn *connection, hasResponse bool) {
	select {
	case <-n.idleTokens:
	default:
		return nil, false
	}
	conn = n.popIdle()
	if conn.send(r, n.host) != nil || conn.SetReadDeadline(conn.sentAt.Add(wait)) != nil {
		n.discard(conn)
		return nil, false
	}
	_, err := conn.reader.Peek(1) // A TLS connection survives the timeout of a read.
	return conn, err == nil
}

func (c *connection) send(r *request, host string) error {
	text := append(append(append(c.buffer[:0], r.method...), ' '), r.target...)
	text = append(append(text, " HTTP/1.1\r\nHost: "...), host...)
	for _, field := range r.headers {
		text = append(append(append(append(text, "\r\n"...), field.name...), ": "...), field.value...)
	}
	text = strconv.AppendInt(append(text, "\r\nContent-Length: "...), int64(len(r.body)), 10)
	c.buffer, c.sentAt = append(append(text, "\r\n\r\n"...), r.body...), time.Now()
	if err := c.SetWriteDeadline(c.sentAt.Add(r.timeout)); err != nil {
		return err
	}
	_, err := c.Write(c.buffer)
	return err
}

func (c *connection) receive(r *request) error {
	if err := c.SetReadDeadline(c.sentAt.Add(r.timeout)); err != nil {
		return err
	}
	return c.response.ReadLimitBody(c.reader, maxResponseSize)
}

// acquire returns an idle connection or a new one, whichever is available first.
func (n *node) acquire(abandoned <-chan struct{}) (*connection, error) {
	select {
	case <-n.idleTokens:
		return n.popIdle(), nil
	default:
	}
	select {
	case <-n.idleTokens:
		return n.popIdle(), nil
	case <-abandoned:
		return nil, errNoConnection
	case n.openTokens <- struct{}{}:
	}
	select {
	case <-n.idleTokens:
		<-n.openTokens
		return n.popIdle(), nil
	case <-abandoned:
		<-n.openTokens
		return nil, errNoConnection
	case n.dialTokens <- struct{}{}:
	}
	defer func() { <-n.dialTokens }()
	conn, err := n.dial()
	if err != nil {
		<-n.openTokens
	}
	return conn, err
}

func (n *node) dial() (*connection, error) {
	if failure := n.lastDialFailure.Load(); failure != nil && time.Since(failure.time) < redialInterval {
		return nil, failure.err
	}
	conn, err := n.dialTLS()
	if err != nil {
		err = fmt.Errorf("%s: %w", n.url, err)
		n.lastDialFailure.Store(&dialFailure{time.Now(), err})
		return nil, err
	}
	return &connection{Conn: conn, reader: bufio.NewReader(conn)}, nil
}

func (n *node) dialTLS() (*tls.Conn, error) {
	ctx, cancel := context.WithTimeout(context.Background(), dialTimeout)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", n.address)
	if err != nil {
		return nil, err
	}
	conn := tls.Client(rawsocket.Wrap(socket), n.tlsConfig)
	if err := conn.HandshakeContext(ctx); err != nil {
		_ = socket.Close()
		return nil, err
	}
	return conn, nil
}

func (n *node) popIdle() *connection {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	conn := n.idle[len(n.idle)-1]
	n.idle = n.idle[:len(n.idle)-1]
	return conn
}

func (n *node) release(conn *connection) {
	conn.isReused = true
	n.mutex.Lock()
	n.idle = append(n.idle, conn)
	n.mutex.Unlock()
	n.idleTokens <- struct{}{}
}

func (n *node) discard(conn *connection) {
	_ = conn.Close()
	<-n.openTokens
}

// openIdle makes sure that count connections exist, and stops at the first failure.
func (n *node) openIdle(count int) {
	if n.payments != nil {
		n.payments.Open()
	}
	if n.http2 != nil {
		_, _, _ = n.exchangeHTTP2(&request{method: http.MethodGet, target: "/readyz", timeout: dialTimeout})
		return
	}
	const dialerCount = 8
	held := make([]*connection, min(count, cap(n.openTokens)))
	var dialers sync.WaitGroup
	for chunk := range slices.Chunk(held, 1+len(held)/dialerCount) {
		dialers.Go(func() {
			for i := range chunk {
				conn, err := n.acquire(nil)
				if err != nil {
					return
				}
				chunk[i] = conn
			}
		})
	}
	dialers.Wait()
	for _, conn := range held {
		if conn != nil {
			n.release(conn)
		}
	}
}

func (n *node) countConnections() int {
	if n.http2 != nil {
		return n.http2.CountConnections()
	}
	return len(n.openTokens)
}

func (n *node) closeIdle() {
	if n.payments != nil {
		n.payments.CloseIdle()
	}
	if n.http2 != nil {
		n.http2.CloseIdle()
	}
	for len(n.idleTokens) > 0 {
		<-n.idleTokens
		n.discard(n.popIdle())
	}
}

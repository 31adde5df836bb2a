package client

import (
	"crypto/tls"
	"net/url"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

// node holds the connections to one node.
type node struct {
	url string
	// index is the node's number in the router and its executor.
	index int
	// Large bodies have their own connections, so that no small call queues behind an upload.
	connections, uploadConnections *httppool.Pool
	payments                       *httppool.Multiplexer
	// calledAt is the Unix time in seconds of the latest signed call.
	calledAt atomic.Int64
}

// newNode returns nil unless nodeURL has the form https://host:port.
func newNode(nodeURL string, tlsConfig *tls.Config, reportActivity func()) *node {
	parsed, err := url.Parse(nodeURL)
	if err != nil || parsed.Host == "" || nodeURL != "https://"+parsed.Host {
		return nil
	}
	n := &node{url: nodeURL, connections: httppool.New(parsed, tlsConfig), uploadConnections: httppool.New(parsed, tlsConfig)}
	n.payments = httppool.NewMultiplexer(n.connections, reportActivity)
	n.payments.SendsRecoveryTimes = true
	return n
}

func (n *node) closeIdle() {
	n.payments.CloseIdle()
	n.uploadConnections.CloseIdle()
}

// maxHTTP1PollCount leaves an eighth of a pool's connections to other calls.
const maxHTTP1PollCount = 896

// pollLimiter bounds the long polls of payments while each needs its own connection.
type pollLimiter struct {
	// usesHTTP1 describes the latest response.
	usesHTTP1 atomic.Bool
	count     atomic.Int32
}

// tryAcquire reports whether there is room for a poll. If so, the caller must call release.
func (l *pollLimiter) tryAcquire() bool {
	if l.count.Add(1) > maxHTTP1PollCount && l.usesHTTP1.Load() {
		l.release()
		return false
	}
	return true
}

func (l *pollLimiter) release() { l.count.Add(-1) }

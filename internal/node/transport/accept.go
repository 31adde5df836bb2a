package transport

import (
	"errors"
	"fmt"
	"net"
	"sync"

	"github.com/cuvane/cuvane/internal/node/connlimit"
)

var errTooManyHandshakes = errors.New("too many concurrent handshakes")

func (t *Transport) acceptConnections() {
	limiter := handshakeLimiter{countByHost: make(map[string]int)}
	for t.ctx.Err() == nil {
		tcp, err := t.config.Listener.Accept()
		if err != nil {
			return
		}
		host, _, _ := net.SplitHostPort(tcp.RemoteAddr().String())
		if !limiter.acquire(host) {
			t.problems.report(0, "peer connection rejected", errTooManyHandshakes, "host", host)
			tcp.Close()
			continue
		}
		t.waitGroup.Go(func() {
			c, request, err := t.answerPeer(tcp)
			limiter.release(host)
			if err == nil {
				connlimit.MarkAuthenticated(tcp)
				err = t.serveConnection(c, request)
			}
			// A dialer abandons its redundant connections, which is no problem.
			if err != nil && !isDisconnect(err) && t.ctx.Err() == nil {
				t.problems.report(0, "peer connection rejected", err, "host", host)
			}
		})
	}
}

func (t *Transport) serveConnection(c connection, request hello) error {
	defer c.socket.Close()
	peer := request.From.Node
	switch {
	case request.Purpose == purposeLink && (isDialer(peer, t.config.Self.ID) || c.epoch.isDepartedKey(peer.Operator(), c.peerEpoch)):
		t.runLink(c, peer, request.Lane)
	case request.Purpose == purposeIntroduction:
		t.startDialing(peer).wakeDialers()
	default:
		return fmt.Errorf("node %s may not open a connection for %.20q", peer, request.Purpose)
	}
	return nil
}

// handshakeLimiter bounds the connections that are not yet authenticated. The bound for each host
// keeps one host from locking out the others.
type handshakeLimiter struct {
	mutex       sync.Mutex
	count       int
	countByHost map[string]int
}

func (l *handshakeLimiter) acquire(host string) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.count == maxHandshakes || l.countByHost[host] == maxHandshakesPerHost {
		return false
	}
	l.count++
	l.countByHost[host]++
	return true
}

func (l *handshakeLimiter) release(host string) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.count--
	if l.countByHost[host]--; l.countByHost[host] == 0 {
		delete(l.countByHost, host)
	}
}

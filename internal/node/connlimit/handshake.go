package connlimit

import (
	"crypto/tls"
	"runtime"
)

// coresPerHandshake leaves most of the CPU to calls, however many clients connect.
const coresPerHandshake = 4

func newHandshakeSlots() chan struct{} {
	return make(chan struct{}, max(1, runtime.GOMAXPROCS(0)/coresPerHandshake))
}

// LimitHandshakes makes each handshake of config take one of the slots of the listener from [Listen]. That
// listener accepts nothing while all are taken, so further clients wait in the kernel, at almost no cost.
//
// An HTTP/1.1 client opens a connection for each waiting call, so a stall brings thousands of handshakes,
// which would take the CPU that ends the stall. A slot is held from the client's hello to the server's
// first write, so a slow client holds none.
func LimitHandshakes(config *tls.Config) {
	config.GetConfigForClient = func(hello *tls.ClientHelloInfo) (*tls.Config, error) {
		if c, isLimited := hello.Conn.(*connection); isLimited {
			c.listener.recordHandshake(c)
			c.listener.handshakeSlots <- struct{}{}
			c.hasHandshakeSlot.Store(true)
		}
		return config, nil
	}
}

// Write frees the handshake's slot. A handshake that fails also writes, namely its alert.
func (c *connection) Write(data []byte) (int, error) {
	c.releaseHandshakeSlot()
	return c.Conn.Write(data)
}

func (c *connection) releaseHandshakeSlot() {
	if c.hasHandshakeSlot.Swap(false) {
		<-c.listener.handshakeSlots
	}
}

// awaitQueuedHandshakes returns when each handshake that waits now has had its turn.
func (l *boundedListener) awaitQueuedHandshakes() {
	l.handshakeSlots <- struct{}{}
	<-l.handshakeSlots
}

package transport

import (
	"sync/atomic"
	"time"
)

// MaxMessageSize bounds the length of one message.
const MaxMessageSize = 16 << 20

const (
	// A frame holds up to maxFrameMessages messages and maxBatchSize bytes, or one larger message.
	maxBatchSize     = 64 << 10
	maxFrameMessages = 1024

	// maxQueueSize bounds the bytes that wait on one link. As many again may be in its write call.
	maxQueueSize = 64 << 20
	// A link may queue residentQueueSize bytes and read a frame of maxBatchSize bytes by itself.
	// Anything more counts towards maxOperatorMemory, which all links to one operator share.
	residentQueueSize = 512 << 10
	maxOperatorMemory = 512 << 20
	// socketBufferSize is the most that one read or write system call transfers.
	socketBufferSize = 128 << 10

	// Until its hello is accepted, a connection may send maxHandshakeSize bytes in all.
	maxHandshakeSize     = 16<<10 + maxCertificateSize
	maxHandshakes        = 2048
	maxHandshakesPerHost = 256
)

const (
	// A link sends something every keepaliveInterval, and ends after idleTimeout without input.
	keepaliveInterval = 250 * time.Millisecond
	idleTimeout       = 1500 * time.Millisecond
	// handshakeTimeout bounds each round trip that starts a link: TCP, TLS, the hellos and the first frame.
	handshakeTimeout = 2 * time.Second
	drainTimeout     = 500 * time.Millisecond

	// A lost peer is dialed every fastDialInterval for fastDialDuration, then every slowDialInterval.
	fastDialInterval     = 50 * time.Millisecond
	fastDialDuration     = 5 * time.Minute
	slowDialInterval     = time.Second
	introductionInterval = 500 * time.Millisecond
	// fallbackDuration is how long a peer is dialed at its announced address after the configured one has failed.
	fallbackDuration = 5 * time.Second

	// A node reports its neighbors after each change and at least every gossipInterval.
	gossipInterval       = 5 * time.Second
	announcementLifetime = 10 * time.Minute

	problemLogInterval = 30 * time.Second
)

// quota counts a shared resource against a limit.
type quota struct {
	limit int64
	used  atomic.Int64
}

// reserve takes amount from the quota, or returns false and takes nothing.
func (q *quota) reserve(amount int) bool {
	if q.used.Add(int64(amount)) > q.limit {
		q.release(amount)
		return false
	}
	return true
}

func (q *quota) release(amount int) { q.used.Add(-int64(amount)) }

package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"sync"
	"sync/atomic"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

// maxHTTP1PollCount leaves an eighth of a pool's connections to other calls.
const maxHTTP1PollCount = 896

// transport holds the connections to each node.
type transport struct {
	tlsConfig *tls.Config
	mutex     sync.Mutex
	pools     map[poolKey]*httppool.Pool
	// usesHTTP1 describes the latest response.
	usesHTTP1 atomic.Bool
	pollCount atomic.Int32
}

// poolKey gives large bodies their own connections, so that no small call queues behind an upload.
type poolKey struct {
	host     string
	isUpload bool
}

func newTransport(roots *x509.CertPool) *transport {
	return &transport{tlsConfig: &tls.Config{RootCAs: roots}, pools: map[poolKey]*httppool.Pool{}}
}

func (t *transport) getPool(nodeURL *url.URL, isUpload bool) *httppool.Pool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := poolKey{nodeURL.Host, isUpload}
	if t.pools[key] == nil {
		t.pools[key] = httppool.New(nodeURL, t.tlsConfig)
	}
	return t.pools[key]
}

// tryAcquirePoll reports whether there is room for a long poll of a payment. If so, the caller must call releasePoll.
func (t *transport) tryAcquirePoll() bool {
	if t.pollCount.Add(1) > maxHTTP1PollCount && t.usesHTTP1.Load() {
		t.releasePoll()
		return false
	}
	return true
}

func (t *transport) releasePoll() { t.pollCount.Add(-1) }

func (t *transport) closeIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pool := range t.pools {
		pool.CloseIdle()
	}
}

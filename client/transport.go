package client

import (
	"crypto/tls"
	"crypto/x509"
	"net/url"
	"sync"

	"github.com/cuvane/cuvane/internal/lib/httppool"
)

// transport holds the connections to each node.
type transport struct {
	tlsConfig *tls.Config
	mutex     sync.Mutex
	pools     map[poolKey]*httppool.Pool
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

func (t *transport) closeIdle() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, pool := range t.pools {
		pool.CloseIdle()
	}
}

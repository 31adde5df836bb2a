package console

import (
	"context"
	"crypto/tls"
	"fmt"
	"net"
	"net/http"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/business/balance"
	"github.com/cuvane/cuvane/internal/core/passkey"
)

const certificateReloadInterval = time.Minute

// HostConfig describes a hosted console.
type HostConfig struct {
	// Client has a key without any role.
	Client    *client.Client
	ClusterID api.Hash
	Balances  *balance.Reader
	// Origin is where browsers open the console.
	Origin, ListenAddress string
	// CertificateFile and KeyFile are empty for plain HTTP.
	CertificateFile, KeyFile string
}

// Validate checks the settings that need no cluster.
func (c *HostConfig) Validate() error {
	_, err := passkey.ParseOrigin(c.Origin)
	return err
}

// Host is a console for the passkeys of all businesses. It stores nothing, and keeps in memory only what its freezeRetrier needs.
type Host struct {
	HostConfig
	listener net.Listener
}

// ListenAsHost opens the port. Serve closes it.
func ListenAsHost(config HostConfig) (*Host, error) {
	if config.CertificateFile == "" {
		listener, err := net.Listen("tcp", config.ListenAddress)
		return &Host{config, listener}, err
	}
	loader := &certificateLoader{certificateFile: config.CertificateFile, keyFile: config.KeyFile}
	if _, err := loader.getCertificate(nil); err != nil {
		return nil, fmt.Errorf("load the certificate %q with the key %q: %w", config.CertificateFile, config.KeyFile, err)
	}
	listener, err := tls.Listen("tcp", config.ListenAddress, &tls.Config{GetCertificate: loader.getCertificate, NextProtos: []string{"h2", "http/1.1"}})
	return &Host{config, listener}, err
}

// Serve answers requests until ctx ends.
func (h *Host) Serve(ctx context.Context) error {
	router, err := newRouter(ctx, pageSettings{ClusterID: h.ClusterID, IsHosted: true}, h.authenticatePasskey)
	if err != nil {
		return err
	}
	router.HandleFunc("POST /api/sign-in", func(response http.ResponseWriter, request *http.Request) {
		result, err := h.encodeDelegation(request)
		writeResult(response, result, err)
	})
	return serveOrigin(ctx, h.listener, h.Origin, router)
}

// certificateLoader follows renewals. It keeps its certificate while the files are unreadable or do not match.
type certificateLoader struct {
	certificateFile, keyFile string

	mutex       sync.Mutex
	certificate *tls.Certificate
	loadedAt    time.Time
}

func (l *certificateLoader) getCertificate(*tls.ClientHelloInfo) (*tls.Certificate, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if time.Since(l.loadedAt) >= certificateReloadInterval {
		if loaded, err := tls.LoadX509KeyPair(l.certificateFile, l.keyFile); err == nil {
			l.certificate = &loaded
		} else if l.certificate == nil {
			return nil, err
		}
		l.loadedAt = time.Now()
	}
	return l.certificate, nil
}

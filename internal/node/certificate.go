package node

import (
	"crypto/tls"
	"fmt"
	"slices"
	"time"
)

const certificatePollInterval = time.Second

// loadCertificate makes new connections use the certificate in the configured files. After an error,
// such as a renewal that has replaced only one of the two files, they keep the previous one.
func (n *Node) loadCertificate() error {
	loaded, err := tls.LoadX509KeyPair(n.settings.TLSCertFile, n.settings.TLSKeyFile)
	if err != nil {
		return fmt.Errorf("tls_cert_file = %q, tls_key_file = %q: %w", n.settings.TLSCertFile, n.settings.TLSKeyFile, err)
	}
	previous := n.certificate.Swap(&loaded)
	if previous != nil && !slices.EqualFunc(previous.Certificate, loaded.Certificate, slices.Equal) {
		n.logger.Info("loaded a new certificate", "not_after", loaded.Leaf.NotAfter)
	}
	return nil
}

func (n *Node) newTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }}
}

package node

import (
	"bytes"
	"cmp"
	"context"
	"crypto/ecdsa"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
)

const certificatePollInterval = time.Second

// Go's TLS signs with no smaller curve, and OpenSSL's default security level accepts no smaller RSA key.
const (
	minECDSAKeyBits = 256
	minRSAKeyBits   = 2048
)

// chainRank says how far a certificate chain verifies. A renewal never lowers it.
type chainRank int

const (
	// rankInvalid means that a certificate is malformed, outside its validity period or not for servers, or that the leaf's key is too small.
	rankInvalid chainRank = iota
	// rankUnknownIssuer means that the leaf's issuer is neither in the chain nor a known root.
	rankUnknownIssuer
	// rankUnknownRoot means that the chain has the leaf's issuer, but leads to no known root.
	rankUnknownRoot
	rankVerified
)

// loadInitialCertificate only logs a defect, because there is no other certificate to serve, and a proxy in front
// of the node may accept this one.
func (n *Node) loadInitialCertificate() error {
	chain, roots, err := n.readCertificateFiles()
	if err != nil {
		return err
	}
	n.certificate.Store(chain)
	_, defect := n.verifyChain(chain, roots)
	if err := errors.Join(defect, n.checkCertificateHost(chain)); err != nil {
		n.logger.Warn("the API's certificate does not verify", "tls_cert_file", n.settings.TLSCertFile, "error", err)
	}
	return nil
}

// runCertificateTask makes new connections use the certificate in the configured files, unless the served one
// verifies further at present. So a renewal that cannot be verified is adopted once the served certificate expires.
func (n *Node) runCertificateTask(context.Context) error {
	chain, roots, err := n.readCertificateFiles()
	if err != nil {
		return err
	}
	rank, defect := n.verifyChain(chain, roots)
	if served := n.certificate.Load(); !slices.EqualFunc(served.Certificate, chain.Certificate, bytes.Equal) {
		hostErr := n.checkCertificateHost(chain)
		servedRank, _ := n.verifyChain(served, roots)
		// Without a known root, only the served chain shows that a renewal may lack an upper intermediate.
		isShorter := rank == rankUnknownRoot && servedRank == rankUnknownRoot && len(chain.Certificate) < len(served.Certificate)
		if rank < servedRank || isShorter || hostErr != nil && n.checkCertificateHost(served) == nil {
			return fmt.Errorf("tls_cert_file = %q: the previous certificate stays in use: %w", n.settings.TLSCertFile, errors.Join(hostErr, defect))
		}
		n.certificate.Store(chain)
		n.logger.Info("loaded a new certificate", "not_after", findChainExpiry(chain))
	}
	if defect == nil {
		return nil
	}
	return fmt.Errorf("tls_cert_file = %q is in use, but does not verify: %w", n.settings.TLSCertFile, defect)
}

// readCertificateFiles returns the chain with its key, and the roots of tls_ca_file or else of the system.
func (n *Node) readCertificateFiles() (*tls.Certificate, *x509.CertPool, error) {
	chainText, chainErr := config.ReadTextFile(n.settings.TLSCertFile)
	keyText, keyErr := config.ReadTextFile(n.settings.TLSKeyFile)
	chain, err := tls.X509KeyPair(chainText, keyText)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return nil, nil, fmt.Errorf("tls_cert_file = %q, tls_key_file = %q: %w", n.settings.TLSCertFile, n.settings.TLSKeyFile, err)
	}
	if n.settings.TLSCAFile == "" {
		roots, err := x509.SystemCertPool()
		return &chain, roots, err
	}
	text, err := config.ReadTextFile(n.settings.TLSCAFile)
	if err != nil {
		return nil, nil, fmt.Errorf("tls_ca_file: %w", err)
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, nil, fmt.Errorf("tls_ca_file = %q holds no PEM certificate", n.settings.TLSCAFile)
	}
	return &chain, roots, nil
}

// verifyChain verifies chain as a client with roots does, except for the host name. Without tls_ca_file, the
// self-signed certificates of chain are roots too. The error is nil only for rankVerified.
func (n *Node) verifyChain(chain *tls.Certificate, roots *x509.CertPool) (chainRank, error) {
	intermediates, err := parseIntermediates(chain)
	if err := cmp.Or(err, checkKeySize(chain.Leaf)); err != nil {
		return rankInvalid, err
	}
	roots = roots.Clone()
	for _, c := range append(slices.Clip(intermediates), chain.Leaf) {
		if n.settings.TLSCAFile == "" && isSelfSigned(c) {
			roots.AddCert(c)
		}
	}
	verifyLeaf := func(anchors *x509.CertPool) error {
		_, err := chain.Leaf.Verify(x509.VerifyOptions{Roots: anchors, Intermediates: newCertPool(intermediates...)})
		return err
	}
	if err = verifyLeaf(roots); err == nil {
		return rankVerified, nil
	} else if !errors.As(err, new(x509.UnknownAuthorityError)) {
		return rankInvalid, err
	} else if err := verifyLeaf(newCertPool(chain.Leaf)); err != nil {
		return rankInvalid, err
	}
	err = fmt.Errorf("%w: the path from the issuer %q needs every intermediate in tls_cert_file, and a private root in tls_ca_file", err, chain.Leaf.Issuer)
	if verifyLeaf(newCertPool(intermediates...)) != nil {
		return rankUnknownIssuer, err
	}
	return rankUnknownRoot, err
}

func (n *Node) checkCertificateHost(chain *tls.Certificate) error {
	apiURL, err := url.Parse(n.settings.APIURL)
	if err != nil {
		return err
	}
	return chain.Leaf.VerifyHostname(apiURL.Hostname())
}

func checkKeySize(leaf *x509.Certificate) error {
	var bitCount, minBitCount int
	switch key := leaf.PublicKey.(type) {
	case *ecdsa.PublicKey:
		bitCount, minBitCount = key.Params().BitSize, minECDSAKeyBits
	case *rsa.PublicKey:
		bitCount, minBitCount = key.N.BitLen(), minRSAKeyBits
	}
	if bitCount < minBitCount {
		return fmt.Errorf("the certificate's %s key has %d bits, and clients need at least %d", leaf.PublicKeyAlgorithm, bitCount, minBitCount)
	}
	return nil
}

func newCertPool(certificates ...*x509.Certificate) *x509.CertPool {
	pool := x509.NewCertPool()
	for _, c := range certificates {
		pool.AddCert(c)
	}
	return pool
}

func parseIntermediates(chain *tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(chain.Certificate[1:]...))
}

// isSelfSigned tells a root from a key rollover certificate, whose subject equals its issuer too.
func isSelfSigned(c *x509.Certificate) bool {
	return bytes.Equal(c.RawSubject, c.RawIssuer) && c.CheckSignature(c.SignatureAlgorithm, c.RawTBSCertificate, c.Signature) == nil
}

func isExpired(c *x509.Certificate) bool { return time.Now().After(c.NotAfter) }

func hasExpiredIntermediate(chain *tls.Certificate) bool {
	intermediates, _ := parseIntermediates(chain) // runCertificateTask reports the error.
	return slices.ContainsFunc(intermediates, isExpired)
}

// findChainExpiry returns the earliest expiry of the leaf and the unexpired intermediates of chain.
// An expired one may be a cross-signed root that clients ignore, so hasExpiredIntermediate reports it separately.
func findChainExpiry(chain *tls.Certificate) time.Time {
	intermediates, _ := parseIntermediates(chain) // runCertificateTask reports the error.
	certificates := append(slices.DeleteFunc(intermediates, isExpired), chain.Leaf)
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func (n *Node) newTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }}
}

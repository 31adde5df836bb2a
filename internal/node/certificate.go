package node

import (
	"bytes"
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"net/url"
	"os"
	"slices"
	"strings"
	"time"
)

const certificatePollInterval = time.Second

// loadCertificate makes new connections use the certificate in the configured files. After an error,
// such as a renewal that has replaced only one of the two files or that clients would reject, they keep
// the previous one.
func (n *Node) loadCertificate() error {
	chainText, chainErr := os.ReadFile(n.settings.TLSCertFile)
	keyText, keyErr := os.ReadFile(n.settings.TLSKeyFile)
	loaded, err := tls.X509KeyPair(chainText, keyText)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return fmt.Errorf("tls_cert_file = %q, tls_key_file = %q: %w", n.settings.TLSCertFile, n.settings.TLSKeyFile, err)
	}
	previous := n.certificate.Load()
	if previous != nil && slices.EqualFunc(previous.Certificate, loaded.Certificate, slices.Equal) {
		return nil
	}
	// A defect that is not new is only logged: a proxy in front of the node may accept such a certificate.
	defects := errors.Join(checkPEMBlocks(chainText), checkIssuerIsKept(&loaded, previous, nil))
	for _, check := range []func(*tls.Certificate) error{n.checkCertificateHost, checkLeafPeriod, checkServerUsage, checkIntermediates} {
		if previous == nil || check(previous) == nil {
			defects = errors.Join(defects, check(&loaded))
		}
	}
	if defects != nil && previous == nil {
		n.logger.Warn("clients will reject the API's certificate", "tls_cert_file", n.settings.TLSCertFile, "error", defects)
	} else if defects != nil {
		return fmt.Errorf("tls_cert_file = %q: the previous certificate stays in use: %w", n.settings.TLSCertFile, defects)
	}
	n.certificate.Store(&loaded)
	if previous != nil {
		n.logger.Info("loaded a new certificate", "not_after", loaded.Leaf.NotAfter)
	}
	return nil
}

func (n *Node) checkCertificateHost(chain *tls.Certificate) error {
	apiURL, err := url.Parse(n.settings.APIURL)
	if err != nil {
		return err
	}
	return chain.Leaf.VerifyHostname(apiURL.Hostname())
}

// checkPEMBlocks detects a malformed or truncated block, which pem.Decode skips.
func checkPEMBlocks(text []byte) error {
	undecodedCount := strings.Count("\n"+string(text), "\n-----BEGIN")
	for block, rest := pem.Decode(text); block != nil; block, rest = pem.Decode(rest) {
		undecodedCount--
	}
	if undecodedCount > 0 {
		return errors.New("file has a truncated or malformed PEM block")
	}
	return nil
}

// checkIssuerIsKept detects a chain that ends below an intermediate of previous, which may be nil. A chain that ends
// below one of roots has only lost a cross-signed copy of that root. If roots is nil, the system's are used.
func checkIssuerIsKept(chain, previous *tls.Certificate, roots *x509.CertPool) error {
	if previous == nil {
		return nil
	}
	// checkIntermediates reports parse errors.
	intermediates, _ := parseIntermediates(chain)
	previousIntermediates, _ := parseIntermediates(previous)
	last, _ := followSignatures(chain.Leaf, intermediates)
	if isSelfIssued(last) || !slices.ContainsFunc(previousIntermediates, func(c *x509.Certificate) bool { return hasIssuerName(c, last) && !isSelfIssued(c) }) {
		return nil
	}
	if _, err := last.Verify(x509.VerifyOptions{Roots: roots}); err != nil {
		return fmt.Errorf("chain lacks the intermediate certificate %q; if clients trust that issuer, restart the node to adopt the chain", last.Issuer)
	}
	return nil
}

func parseIntermediates(chain *tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(chain.Certificate[1:]...))
}

// followSignatures returns the last certificate of the path from leaf through intermediates, which may be in any
// order, and the intermediates that are not on that path.
func followSignatures(leaf *x509.Certificate, intermediates []*x509.Certificate) (last *x509.Certificate, unused []*x509.Certificate) {
	index := slices.IndexFunc(intermediates, func(c *x509.Certificate) bool { return isIssuer(c, leaf) })
	if index < 0 {
		return leaf, intermediates
	}
	return followSignatures(intermediates[index], slices.Concat(intermediates[:index], intermediates[index+1:]))
}

func hasIssuerName(issuer, issued *x509.Certificate) bool {
	return bytes.Equal(issuer.RawSubject, issued.RawIssuer)
}

func isSelfIssued(c *x509.Certificate) bool { return hasIssuerName(c, c) }

func isIssuer(issuer, issued *x509.Certificate) bool {
	return hasIssuerName(issuer, issued) && issuer.CheckSignature(issued.SignatureAlgorithm, issued.RawTBSCertificate, issued.Signature) == nil
}

func checkIntermediates(chain *tls.Certificate) error {
	intermediates, err := parseIntermediates(chain)
	for _, intermediate := range intermediates {
		err = errors.Join(err, checkValidityPeriod(intermediate))
	}
	last, unused := followSignatures(chain.Leaf, intermediates)
	if slices.ContainsFunc(unused, func(c *x509.Certificate) bool { return hasIssuerName(c, last) && !isSelfIssued(c) }) {
		return fmt.Errorf("the key of the intermediate certificate %q did not sign %q", last.Issuer, last.Subject)
	}
	if last == chain.Leaf && len(intermediates) > 0 {
		return fmt.Errorf("chain lacks the leaf's issuer %q", chain.Leaf.Issuer)
	}
	return err
}

func checkLeafPeriod(chain *tls.Certificate) error { return checkValidityPeriod(chain.Leaf) }

func checkValidityPeriod(c *x509.Certificate) error {
	if now := time.Now(); now.Before(c.NotBefore) || now.After(c.NotAfter) {
		return fmt.Errorf("certificate %q is valid only from %s to %s", c.Subject, c.NotBefore.Format(time.RFC3339), c.NotAfter.Format(time.RFC3339))
	}
	return nil
}

func checkServerUsage(chain *tls.Certificate) error {
	if usages := chain.Leaf.ExtKeyUsage; len(usages) > 0 && !slices.Contains(usages, x509.ExtKeyUsageServerAuth) && !slices.Contains(usages, x509.ExtKeyUsageAny) {
		return errors.New("certificate's extended key usage lacks server authentication")
	}
	return nil
}

func (n *Node) newTLSConfig() *tls.Config {
	return &tls.Config{GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return n.certificate.Load(), nil }}
}

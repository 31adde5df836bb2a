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
	defects := errors.Join(checkPEMBlocks(chainText), checkIssuerIsKept(&loaded, previous))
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

// checkIssuerIsKept detects a file that ends after the leaf. previous may be nil.
func checkIssuerIsKept(chain, previous *tls.Certificate) error {
	if len(chain.Certificate) > 1 || previous == nil || len(previous.Certificate) == 1 {
		return nil
	}
	if issuer, err := x509.ParseCertificate(previous.Certificate[1]); err == nil && isIssuer(issuer, chain.Leaf) && !isIssuer(issuer, issuer) {
		return fmt.Errorf("chain lacks the intermediate certificate %q", issuer.Subject)
	}
	return nil
}

func isIssuer(issuer, issued *x509.Certificate) bool {
	return bytes.Equal(issuer.RawSubject, issued.RawIssuer)
}

func checkIntermediates(chain *tls.Certificate) error {
	intermediates, err := x509.ParseCertificates(slices.Concat(chain.Certificate[1:]...))
	for _, intermediate := range intermediates {
		err = errors.Join(err, checkValidityPeriod(intermediate))
	}
	if len(intermediates) > 0 && !slices.ContainsFunc(intermediates, func(c *x509.Certificate) bool { return isIssuer(c, chain.Leaf) }) {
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

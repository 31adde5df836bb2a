package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"log/slog"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
)

// certificateFactory issues certificates that are valid for lifetime, and keeps their private keys.
type certificateFactory struct {
	t        *testing.T
	keys     map[*x509.Certificate]ed25519.PrivateKey
	lifetime time.Duration
}

func newCertificateFactory(t *testing.T) *certificateFactory {
	return &certificateFactory{t, make(map[*x509.Certificate]ed25519.PrivateKey), time.Hour}
}

// issueCertificate generates a key if key is nil, and returns a root if issuer is nil.
func (f *certificateFactory) issueCertificate(subject string, key ed25519.PrivateKey, issuer *x509.Certificate) *x509.Certificate {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: subject}, NotAfter: time.Now().Add(f.lifetime), IsCA: true, BasicConstraintsValid: true}
	if key == nil {
		_, key, _ = ed25519.GenerateKey(rand.Reader)
	}
	if issuer == nil {
		issuer, f.keys[template] = template, key
	}
	data, createErr := x509.CreateCertificate(rand.Reader, template, issuer, key.Public(), f.keys[issuer])
	certificate, parseErr := x509.ParseCertificate(data)
	if err := errors.Join(createErr, parseErr); err != nil {
		f.t.Fatal(err)
	}
	f.keys[certificate] = key
	return certificate
}

func (f *certificateFactory) makeChain(issuer *x509.Certificate, intermediates ...*x509.Certificate) *tls.Certificate {
	leaf := f.issueCertificate("leaf", nil, issuer)
	chain := &tls.Certificate{Leaf: leaf, Certificate: [][]byte{leaf.Raw}}
	for _, intermediate := range intermediates {
		chain.Certificate = append(chain.Certificate, intermediate.Raw)
	}
	return chain
}

// startNode returns a node that has loaded each of chains in turn, and serves the last one.
func (f *certificateFactory) startNode(chains ...*tls.Certificate) *Node {
	path := filepath.Join(f.t.TempDir(), "api.pem")
	n := &Node{settings: &config.Node{TLSCertFile: path, TLSKeyFile: path}, logger: slog.New(slog.DiscardHandler)}
	for index, chain := range chains {
		err := errors.Join(writeChain(path, chain, f.keys[chain.Leaf]), n.loadCertificate())
		if index == 0 && err != nil || !n.certificate.Load().Leaf.Equal(chain.Leaf) {
			f.t.Fatalf("chains[%d] is not adopted: %v", index, err)
		}
	}
	return n
}

// checkTaskError expects no error if expected is empty.
func checkTaskError(t *testing.T, name string, n *Node, expected string) {
	t.Helper()
	if err := n.runCertificateTask(t.Context()); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
		t.Errorf("%s: error = %v, expected %q", name, err, expected)
	}
}

func TestShorterChainOfAnUnknownIssuerIsReported(t *testing.T) {
	f := newCertificateFactory(t)
	root, newRoot := f.issueCertificate("root", nil, nil), f.issueCertificate("new root", nil, nil)
	issueIntermediates := func(suffix string, root *x509.Certificate) (lower, upper *x509.Certificate) {
		upper = f.issueCertificate("upper"+suffix, nil, root)
		return f.issueCertificate("lower"+suffix, nil, upper), upper
	}
	lower, upper := issueIntermediates("", root)
	renamedLower, renamedUpper := issueIntermediates(" 2", root)
	newLower, newUpper := issueIntermediates(" 3", newRoot)
	previous, truncated := f.makeChain(lower, lower, upper), f.makeChain(renamedLower, renamedLower)
	checkTaskError(t, "truncated", f.startNode(previous, truncated), `"CN=upper 2"`)
	checkTaskError(t, "truncated twice", f.startNode(previous, truncated, f.makeChain(renamedLower, renamedLower)), `"CN=upper 2"`)
	for name, chain := range map[string]*tls.Certificate{
		"the previous chain":                 previous,
		"renamed intermediates":              f.makeChain(renamedLower, renamedLower, renamedUpper),
		"shorter, of the same root":          f.makeChain(renamedUpper, renamedUpper),
		"of a new root":                      f.makeChain(newLower, newLower, newUpper),
		"shorter, with an appended new root": f.makeChain(newUpper, newUpper, newRoot),
	} {
		checkTaskError(t, name, f.startNode(previous, chain), "")
		checkTaskError(t, name+", after a chain with its root", f.startNode(f.makeChain(lower, lower, upper, root), chain), "")
		checkTaskError(t, name+", after a truncated chain", f.startNode(previous, truncated, chain), "")
	}
	roots := x509.NewCertPool()
	roots.AddCert(root)
	if !mayLackNewIntermediate(truncated, f.makeChain(upper, upper), roots) {
		t.Error("a chain of the same length that has left the system's roots is not reported")
	}
	if roots.AddCert(newRoot); mayLackNewIntermediate(f.makeChain(newUpper, newUpper), previous, roots) {
		t.Error("a shorter chain of another system root is reported")
	}
}

func TestExpiredIntermediateIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFactory(t)
		root, oldRoot := f.issueCertificate("root", nil, nil), f.issueCertificate("old root", nil, nil)
		issuer := f.issueCertificate("issuer", nil, root)
		f.lifetime = time.Minute
		expiring, crossSigned := f.issueCertificate("issuer", f.keys[issuer], root), f.issueCertificate("root", f.keys[root], oldRoot)
		f.lifetime = time.Hour
		n := f.startNode(f.makeChain(issuer, expiring))
		checkTaskError(t, "before the expiry", n, "")
		time.Sleep(2 * time.Minute)
		checkTaskError(t, "after the expiry", n, `"CN=issuer" is valid only`)
		checkTaskError(t, "after a restart", f.startNode(f.makeChain(issuer, expiring, root)), `"CN=issuer" is valid only`)
		checkTaskError(t, "a cross-signed copy of an appended root", f.startNode(f.makeChain(issuer, issuer, crossSigned, root)), "")
		duplicated := f.makeChain(issuer, expiring, issuer)
		if checkTaskError(t, "an expired duplicate", f.startNode(duplicated), ""); hasExpiredIntermediate(duplicated) {
			t.Error("the path has an expired intermediate, expected its valid duplicate")
		}
		roots := x509.NewCertPool()
		roots.AddCert(root)
		if err := checkIntermediateExpiry(f.makeChain(issuer, issuer, crossSigned), roots); err != nil {
			t.Errorf("a cross-signed copy of a system root: error = %v, expected nil", err)
		}
	})
}

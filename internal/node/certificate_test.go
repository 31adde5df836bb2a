package node

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// renewCertificate writes a good certificate as changed by edit, and has n load it.
func renewCertificate(t *testing.T, n *Node, edit func(*x509.Certificate)) error {
	publicKey, key, _ := ed25519.GenerateKey(rand.Reader)
	template := &x509.Certificate{DNSNames: []string{"*.example.com"}, NotAfter: time.Now().Add(time.Hour)}
	edit(template)
	certificate, certificateErr := x509.CreateCertificate(rand.Reader, template, template, publicKey, key)
	encodedKey, keyErr := x509.MarshalPKCS8PrivateKey(key)
	text := slices.Concat(pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey}))
	if err := errors.Join(certificateErr, keyErr, os.WriteFile(n.settings.TLSCertFile, text, 0o600)); err != nil {
		t.Fatal(err)
	}
	return n.loadCertificate()
}

func TestDefectiveCertificateDoesNotReplaceAGoodOne(t *testing.T) {
	for cause, addDefect := range map[string]func(*x509.Certificate){
		"not two.example.com":   func(c *x509.Certificate) { c.DNSNames = []string{"other.example.com"} },
		"to 1999-":              func(c *x509.Certificate) { c.NotAfter = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC) },
		"valid only from 2":     func(c *x509.Certificate) { c.NotBefore = c.NotAfter },
		"server authentication": func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
	} {
		var log strings.Builder
		path := filepath.Join(t.TempDir(), "api.pem")
		n := &Node{
			settings: &config.Node{APIURL: "https://two.example.com:7400", TLSCertFile: path, TLSKeyFile: path},
			logger:   slog.New(slog.NewTextHandler(&log, nil)),
		}
		// A node starts with the defect and renews with it, as it must behind a proxy that accepts it.
		if err := errors.Join(renewCertificate(t, n, addDefect), renewCertificate(t, n, addDefect), renewCertificate(t, n, func(*x509.Certificate) {})); err != nil {
			t.Fatal(err)
		}
		good := n.certificate.Load()
		if err := renewCertificate(t, n, addDefect); err == nil || !strings.Contains(err.Error(), cause) || n.certificate.Load() != good {
			t.Errorf("the renewal returns %v, expected %q and the previous certificate", err, cause)
		}
		if !strings.Contains(log.String(), cause) {
			t.Errorf("the log lacks a warning with %q:\n%s", cause, &log)
		}
	}
}

func TestDefectiveChainDoesNotReplaceAGoodOne(t *testing.T) {
	publicKey, key, _ := ed25519.GenerateKey(rand.Reader)
	encodeBlock := func(kind string, data []byte, err error) []byte {
		if err != nil {
			t.Fatal(err)
		}
		return pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: data})
	}
	issueCertificate := func(subject, issuer string, lifetime time.Duration) []byte {
		template := &x509.Certificate{Subject: pkix.Name{CommonName: subject}, DNSNames: []string{"example.com"}, NotAfter: time.Now().Add(lifetime)}
		data, err := x509.CreateCertificate(rand.Reader, template, &x509.Certificate{Subject: pkix.Name{CommonName: issuer}}, publicKey, key)
		return encodeBlock("CERTIFICATE", data, err)
	}
	path := filepath.Join(t.TempDir(), "api.pem")
	n := &Node{settings: &config.Node{APIURL: "https://example.com", TLSCertFile: path, TLSKeyFile: path}, logger: slog.New(slog.DiscardHandler)}
	renewChain := func(intermediates []byte) error {
		encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
		text := slices.Concat(encodeBlock("PRIVATE KEY", encodedKey, err), issueCertificate("leaf", "issuer", time.Hour), intermediates)
		return errors.Join(os.WriteFile(path, text, 0o600), n.loadCertificate())
	}
	intermediate := issueCertificate("issuer", "root", time.Hour)
	for cause, intermediates := range map[string][]byte{
		"truncated or malformed":    slices.Concat(intermediate, intermediate[:200]),
		"lacks the intermediate":    nil,
		"lacks the leaf's issuer":   issueCertificate("other", "root", time.Hour),
		`"CN=issuer" is valid only`: issueCertificate("issuer", "root", -time.Hour),
	} {
		if err := renewChain(slices.Concat([]byte("subject=issuer\n"), intermediate, []byte("# -----BEGIN CERTIFICATE-----\n"))); err != nil {
			t.Fatal(err)
		}
		good := n.certificate.Load()
		if err := renewChain(intermediates); err == nil || !strings.Contains(err.Error(), cause) || n.certificate.Load() != good {
			t.Errorf("the renewal returns %v, expected %q and the previous certificate", err, cause)
		}
	}
}

func TestChainIsCheckedAlongItsSignatures(t *testing.T) {
	factory := newCertificateFactory(t)
	keys, issueCertificate, makeChain := factory.keys, factory.issueCertificate, factory.makeChain
	root, roots := issueCertificate("root", nil, nil), x509.NewCertPool()
	roots.AddCert(root)
	upper := issueCertificate("upper", nil, root)
	lower := issueCertificate("lower", nil, upper)
	reissued := issueCertificate("lower", nil, issueCertificate("upper", nil, root))
	previous := makeChain(lower, lower, upper, issueCertificate("root", keys[root], issueCertificate("old root", nil, nil)))
	path := filepath.Join(t.TempDir(), "api.pem")
	n := &Node{settings: &config.Node{TLSCertFile: path, TLSKeyFile: path}, logger: slog.New(slog.DiscardHandler)}
	for name, test := range map[string]struct {
		chain         *tls.Certificate
		expectedError string
	}{
		"without the cross-signed root": {makeChain(lower, lower, upper), `lacks the intermediate certificate "CN=root" of the previous chain`},
		"with the self-signed root":     {makeChain(lower, lower, upper, root), ""},
		"without a rekeyed upper":       {makeChain(reissued, reissued), `"CN=upper" did not sign`},
		"root without a rekeyed upper":  {makeChain(reissued, reissued, root), `"CN=upper" did not sign`},
		"in another order":              {makeChain(lower, root, upper, lower), ""},
		"truncated":                     {makeChain(lower, lower), `lacks the intermediate certificate "CN=upper" of the previous chain`},
		"issued by an appended root":    {makeChain(root, root), ""},
		"lone leaf of a renamed issuer": {makeChain(issueCertificate("renamed", nil, upper)), `lacks the intermediate certificate "CN=renamed"`},
		"lone leaf of a new key":        {makeChain(reissued), `lacks the intermediate certificate "CN=lower"`},
		"old key of lower":              {makeChain(reissued, lower, upper), `"CN=lower" did not sign`},
		"old key of upper":              {makeChain(reissued, reissued, upper), `"CN=upper" did not sign`},
	} {
		n.certificate.Store(previous)
		err := errors.Join(writeChain(path, test.chain, keys[test.chain.Leaf]), n.loadCertificate())
		if repeatedErr := n.loadCertificate(); (repeatedErr == nil) != (err == nil) {
			t.Errorf("%s: the second load returns %v, expected %v", name, repeatedErr, err)
		}
		expectsAdoption := test.expectedError == "" || strings.HasSuffix(test.expectedError, "of the previous chain")
		served, options := n.certificate.Load(), x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
		intermediates, parseErr := parseIntermediates(served)
		for _, intermediate := range intermediates {
			options.Intermediates.AddCert(intermediate)
		}
		if _, verifyErr := served.Leaf.Verify(options); parseErr != nil || verifyErr != nil || served.Leaf.Equal(test.chain.Leaf) != expectsAdoption {
			t.Errorf("%s: a client gets error %v, and the leaf is new: %t", name, errors.Join(parseErr, verifyErr), served.Leaf.Equal(test.chain.Leaf))
		}
		if (err == nil) != (test.expectedError == "") || err != nil && !strings.Contains(err.Error(), test.expectedError) {
			t.Errorf("%s: error = %v, expected %q", name, err, test.expectedError)
		}
	}
	if err := checkIssuerIsKept(makeChain(root), previous, roots); err != nil {
		t.Errorf("a lone leaf of a system root: error = %v, expected nil", err)
	}
	t.Run("without a renamed upper", func(t *testing.T) {
		renamed := issueCertificate("lower 2", nil, issueCertificate("upper 2", nil, root))
		chain := makeChain(renamed, renamed)
		if err := writeChain(path, chain, keys[chain.Leaf]); err != nil {
			t.Fatal(err)
		}
		if n.certificate.Store(previous); n.loadCertificate() == nil {
			t.Error("a chain that clients cannot verify gives no error")
		}
		var violation error
		if n.certificate.Load() != previous { // The same file is complete if "upper 2" is the clients' root.
			violation = errors.New("a chain that clients cannot verify is adopted")
		}
		knownbug.ExpectFailure(t, violation)
	})
	synctest.Test(t, func(t *testing.T) {
		truncated := makeChain(lower, issueCertificate("lower", keys[lower], upper))
		n.certificate.Store(makeChain(lower, lower, issueCertificate("upper", keys[upper], root)))
		if err := writeChain(path, truncated, keys[truncated.Leaf]); err != nil {
			t.Fatal(err)
		}
		for _, delay := range []time.Duration{0, 2 * factory.lifetime, 0} {
			if time.Sleep(delay); n.loadCertificate() == nil {
				t.Errorf("a truncated file gives no error at %s", time.Now())
			}
		}
	})
	factory.lifetime = time.Minute
	expiring := issueCertificate("expiring", nil, root)
	factory.lifetime = time.Hour
	if expiry := findChainExpiry(makeChain(expiring, expiring)); !expiry.Equal(expiring.NotAfter) {
		t.Errorf("the chain expires at %s, expected the intermediate's %s", expiry, expiring.NotAfter)
	}
	factory.lifetime = -time.Hour
	if subjects := retainIntermediates(makeChain(lower, lower), makeChain(lower, lower, issueCertificate("upper", keys[upper], root))); len(subjects) > 0 {
		t.Errorf("the expired certificates %q are retained, expected none", subjects)
	}
	expiredRoot, expiredIssuer := issueCertificate("root", keys[root], reissued), issueCertificate("expired", nil, upper)
	expiredUpper := issueCertificate("upper", keys[upper], root)
	factory.lifetime = time.Hour
	n.lastCompleteChain = nil
	n.certificate.Store(makeChain(lower, lower, expiredUpper))
	if chain := makeChain(lower, lower); errors.Join(writeChain(path, chain, keys[chain.Leaf]), n.loadCertificate()) == nil {
		t.Error("a file that has only lost its expired intermediate gives no error")
	}
	if chain := makeChain(lower, lower, upper, expiredRoot); findChainExpiry(chain).Before(time.Now()) {
		t.Errorf("the next expiry is %s, expected one that the expired root does not hide", findChainExpiry(chain))
	} else if !hasExpiredIntermediate(chain) || hasExpiredIntermediate(previous) {
		t.Error("hasExpiredIntermediate must be true only for the chain with the expired root")
	}
	for chain, isValid := range map[*tls.Certificate]bool{
		makeChain(lower, lower, upper, expiredRoot): true, makeChain(expiredIssuer, expiredIssuer, upper, expiredRoot): false,
		makeChain(reissued, lower, upper, expiredRoot): false, makeChain(expiring, lower, upper, expiredRoot): false,
	} {
		n.certificate.Store(makeChain(lower, lower, upper, expiredRoot))
		if err := errors.Join(writeChain(path, chain, keys[chain.Leaf]), n.loadCertificate()); (err == nil) != isValid {
			t.Errorf("issuer %q after a chain with an expired root: error = %v, expected adoption: %t", chain.Leaf.Issuer, err, isValid)
		}
	}
}

func writeChain(path string, chain *tls.Certificate, key ed25519.PrivateKey) error {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	for _, certificate := range chain.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	return errors.Join(err, os.WriteFile(path, text, 0o600))
}

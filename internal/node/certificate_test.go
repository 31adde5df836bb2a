package node

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/ed25519"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/rsa"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/config"
)

const certificateHost = "two.example.com"

// certificateFactory issues certificates that are valid for lifetime, and keeps their private keys.
type certificateFactory struct {
	t        *testing.T
	keys     map[*x509.Certificate]ed25519.PrivateKey
	lifetime time.Duration
	// editTemplate may be nil.
	editTemplate func(*x509.Certificate)
	// hasRolloverKeyIDs adds the AuthorityKeyId that x509.CreateCertificate omits from self-issued certificates.
	hasRolloverKeyIDs bool
	nodeLog           strings.Builder
}

func newCertificateFactory(t *testing.T) *certificateFactory {
	return &certificateFactory{t: t, keys: make(map[*x509.Certificate]ed25519.PrivateKey), lifetime: time.Hour}
}

// issueCertificate generates a key if key is nil, and returns a root if issuer is nil.
func (f *certificateFactory) issueCertificate(subject string, key ed25519.PrivateKey, issuer *x509.Certificate) *x509.Certificate {
	template := &x509.Certificate{
		Subject: pkix.Name{CommonName: subject}, DNSNames: []string{certificateHost}, NotAfter: time.Now().Add(f.lifetime), IsCA: true, BasicConstraintsValid: true,
	}
	if f.editTemplate != nil {
		f.editTemplate(template)
	}
	if key == nil {
		_, key, _ = ed25519.GenerateKey(rand.Reader)
	}
	if issuer == nil {
		issuer, f.keys[template] = template, key
	}
	if f.hasRolloverKeyIDs {
		template.AuthorityKeyId = issuer.SubjectKeyId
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
	chain := &tls.Certificate{Leaf: leaf, Certificate: [][]byte{leaf.Raw}, PrivateKey: f.keys[leaf]}
	for _, intermediate := range intermediates {
		chain.Certificate = append(chain.Certificate, intermediate.Raw)
	}
	return chain
}

func (f *certificateFactory) writeChain(path string, chain *tls.Certificate) {
	encodedKey, err := x509.MarshalPKCS8PrivateKey(chain.PrivateKey)
	text := pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encodedKey})
	for _, certificate := range chain.Certificate {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate})...)
	}
	if err := errors.Join(err, os.WriteFile(path, text, 0o600)); err != nil {
		f.t.Fatal(err)
	}
}

// startNode returns a node that serves chain. It has a tls_ca_file unless roots is empty.
func (f *certificateFactory) startNode(chain *tls.Certificate, roots ...*x509.Certificate) *Node {
	path := filepath.Join(f.t.TempDir(), "api.pem")
	n := &Node{
		settings: &config.Node{APIURL: "https://" + certificateHost + ":7400", TLSCertFile: path, TLSKeyFile: path},
		logger:   slog.New(slog.NewTextHandler(&f.nodeLog, nil)),
	}
	var rootText []byte
	for _, root := range roots {
		n.settings.TLSCAFile = path + ".ca"
		rootText = append(rootText, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: root.Raw})...)
	}
	f.writeChain(path, chain)
	if err := errors.Join(os.WriteFile(path+".ca", rootText, 0o600), n.loadInitialCertificate()); err != nil {
		f.t.Fatal(err)
	}
	return n
}

// renewChain writes chain to the files of n, and runs the certificate task.
func (f *certificateFactory) renewChain(n *Node, chain *tls.Certificate) (isAdopted bool, _ error) {
	f.writeChain(n.settings.TLSCertFile, chain)
	err := n.runCertificateTask(f.t.Context())
	return n.certificate.Load().Leaf.Equal(chain.Leaf), err
}

// checkRenewal runs renewChain twice, because a report must last. It expects no error if expectedError is empty.
func (f *certificateFactory) checkRenewal(n *Node, chain *tls.Certificate, expectsAdoption bool, expectedError string) {
	f.t.Helper()
	for range 2 {
		isAdopted, err := f.renewChain(n, chain)
		if isAdopted != expectsAdoption || (err == nil) != (expectedError == "") || err != nil && !strings.Contains(err.Error(), expectedError) {
			f.t.Errorf("isAdopted = %t and error = %v, expected %t and %q", isAdopted, err, expectsAdoption, expectedError)
		}
	}
}

func TestRenewalNeedsAKeyThatClientsAccept(t *testing.T) {
	for name, test := range map[string]struct {
		generateKey   func() (crypto.Signer, error)
		expectedError string
	}{
		"P-224":    {func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P224(), rand.Reader) }, "224 bits"},
		"P-256":    {func() (crypto.Signer, error) { return ecdsa.GenerateKey(elliptic.P256(), rand.Reader) }, ""},
		"RSA-1024": {func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 1024) }, "1024 bits"},
		"RSA-2048": {func() (crypto.Signer, error) { return rsa.GenerateKey(rand.Reader, 2048) }, ""},
	} {
		t.Run(name, func(t *testing.T) {
			key, err := test.generateKey()
			if err != nil {
				t.Fatal(err)
			}
			f := newCertificateFactory(t)
			root := f.issueCertificate("root", nil, nil)
			served := f.makeChain(root)
			data, createErr := x509.CreateCertificate(rand.Reader, served.Leaf, root, key.Public(), f.keys[root])
			leaf, parseErr := x509.ParseCertificate(data)
			if err := errors.Join(createErr, parseErr); err != nil {
				t.Fatal(err)
			}
			renewed := &tls.Certificate{Leaf: leaf, Certificate: [][]byte{data}, PrivateKey: key}
			f.checkRenewal(f.startNode(served, root), renewed, test.expectedError == "", test.expectedError)
		})
	}
}

func TestCertificateFilesMayHaveAByteOrderMark(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	n, renewed := f.startNode(f.makeChain(root), root), f.makeChain(root)
	n.settings.TLSKeyFile += ".key"
	encodedKey, err := x509.MarshalPKCS8PrivateKey(renewed.PrivateKey)
	for path, block := range map[string]*pem.Block{
		n.settings.TLSCertFile: {Type: "CERTIFICATE", Bytes: renewed.Leaf.Raw},
		n.settings.TLSKeyFile:  {Type: "PRIVATE KEY", Bytes: encodedKey},
		n.settings.TLSCAFile:   {Type: "CERTIFICATE", Bytes: root.Raw},
	} {
		err = errors.Join(err, os.WriteFile(path, append([]byte("\ufeff"), pem.EncodeToMemory(block)...), 0o600))
	}
	if err := errors.Join(err, n.runCertificateTask(t.Context())); err != nil || !n.certificate.Load().Leaf.Equal(renewed.Leaf) {
		t.Errorf("the renewal is not adopted: %v", err)
	}
}

func TestDefectiveLeafDoesNotReplaceAGoodOne(t *testing.T) {
	for cause, addDefect := range map[string]func(*x509.Certificate){
		"not two.example.com":    func(c *x509.Certificate) { c.DNSNames = []string{"other.example.com"} },
		"is after 1999-":         func(c *x509.Certificate) { c.NotAfter = time.Date(1999, 1, 1, 0, 0, 0, 0, time.UTC) },
		"is before":              func(c *x509.Certificate) { c.NotBefore = c.NotAfter },
		"incompatible key usage": func(c *x509.Certificate) { c.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth} },
	} {
		f := newCertificateFactory(t)
		root := f.issueCertificate("root", nil, nil)
		good := f.makeChain(root)
		f.editTemplate = addDefect
		for _, roots := range [][]*x509.Certificate{nil, {root}} {
			f.checkRenewal(f.startNode(good, roots...), f.makeChain(root), false, cause)

			// A node starts with the defect and renews with it, as it must behind a proxy that accepts it.
			f.nodeLog.Reset()
			n := f.startNode(f.makeChain(root), roots...)
			if !strings.Contains(f.nodeLog.String(), cause) {
				t.Errorf("the log lacks a warning with %q:\n%s", cause, &f.nodeLog)
			}
			for _, chain := range []*tls.Certificate{f.makeChain(root), good} {
				if isAdopted, err := f.renewChain(n, chain); !isAdopted {
					t.Errorf("a certificate with the defect %q is not replaced: %v", cause, err)
				}
			}
		}
	}
}

func TestDefectiveChainDoesNotReplaceAGoodOne(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	upper := f.issueCertificate("upper", nil, root)
	lower := f.issueCertificate("lower", nil, upper)
	f.lifetime = -time.Hour
	expiredLower, expiredUpper := f.issueCertificate("lower", f.keys[lower], upper), f.issueCertificate("upper", f.keys[upper], root)
	f.lifetime = time.Hour
	for chain, cause := range map[*tls.Certificate]string{
		f.makeChain(lower):        `issuer "CN=lower" needs every intermediate`,
		f.makeChain(lower, upper): `issuer "CN=lower" needs every intermediate`,
		f.makeChain(lower, f.issueCertificate("lower", nil, upper), upper):        "unknown authority",
		f.makeChain(lower, expiredLower, upper):                                   "has expired",
		f.makeChain(lower, lower, expiredUpper):                                   "has expired",
		f.makeChain(lower, lower, upper, &x509.Certificate{Raw: upper.Raw[:100]}): "malformed",
	} {
		f.checkRenewal(f.startNode(f.makeChain(lower, lower, upper), root), chain, false, cause)
		f.checkRenewal(f.startNode(f.makeChain(lower, lower, upper)), chain, false, cause)
	}
}

func TestRootInTheChainCountsOnlyWithoutACAFile(t *testing.T) {
	f := newCertificateFactory(t)
	root, otherRoot := f.issueCertificate("root", nil, nil), f.issueCertificate("other root", nil, nil)
	f.checkRenewal(f.startNode(f.makeChain(root), root), f.makeChain(otherRoot, otherRoot), false, "unknown authority")
	n := f.startNode(f.makeChain(root))
	f.checkRenewal(n, f.makeChain(otherRoot, otherRoot), true, "")
	lower := f.issueCertificate("lower", nil, f.issueCertificate("other root", nil, otherRoot))
	f.checkRenewal(n, f.makeChain(lower, lower, otherRoot), false, "unknown authority")
	foreign := f.makeChain(otherRoot)
	f.checkRenewal(f.startNode(foreign, root), foreign, true, "is in use, but does not verify")
}

func TestUnknownRootNeitherStopsNorHidesARenewal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFactory(t)
		root := f.issueCertificate("root", nil, nil)
		issuer := f.issueCertificate("issuer", nil, root)
		f.lifetime = time.Minute
		initial := f.makeChain(issuer, issuer)
		n := f.startNode(initial)
		if !strings.Contains(f.nodeLog.String(), "tls_ca_file") {
			t.Errorf("the log lacks a warning that names tls_ca_file:\n%s", &f.nodeLog)
		}
		f.checkRenewal(n, initial, true, "tls_ca_file")
		f.checkRenewal(n, f.makeChain(issuer, issuer), true, "tls_ca_file")
		f.lifetime = time.Hour
		loneLeaf := f.makeChain(root)
		f.checkRenewal(n, loneLeaf, false, "tls_ca_file")
		time.Sleep(2 * time.Minute)
		f.checkRenewal(n, loneLeaf, true, "tls_ca_file")
	})
}

func TestEmptyCAFileIsAnError(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	n := f.startNode(f.makeChain(root), root)
	if err := os.Truncate(n.settings.TLSCAFile, 0); err != nil {
		t.Fatal(err)
	}
	f.checkRenewal(n, f.makeChain(root), false, "holds no PEM certificate")
}

func TestExpiredIntermediateIsReportedIfClientsNeedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFactory(t)
		root, oldRoot := f.issueCertificate("root", nil, nil), f.issueCertificate("old root", nil, nil)
		issuer := f.issueCertificate("issuer", nil, root)
		f.lifetime = time.Minute
		expiring, crossSigned := f.issueCertificate("issuer", f.keys[issuer], root), f.issueCertificate("root", f.keys[root], oldRoot)
		f.lifetime = time.Hour
		chain := f.makeChain(issuer, expiring)
		n := f.startNode(chain)
		f.checkRenewal(n, chain, true, "unknown authority")
		checkGauge(t, n, "cuvane_certificate_expiry_timestamp_seconds", expiring.NotAfter.Unix())
		checkGauge(t, n, "cuvane_certificate_intermediate_expired", 0)
		time.Sleep(2 * time.Minute)
		f.checkRenewal(n, chain, true, "has expired")
		f.checkRenewal(f.startNode(chain), chain, true, "has expired")
		checkGauge(t, n, "cuvane_certificate_expiry_timestamp_seconds", chain.Leaf.NotAfter.Unix())
		checkGauge(t, n, "cuvane_certificate_intermediate_expired", 1)
		f.checkRenewal(n, f.makeChain(issuer, issuer, crossSigned, root), true, "")
		f.checkRenewal(n, f.makeChain(issuer, expiring, issuer, root), true, "")
		f.checkRenewal(f.startNode(f.makeChain(root), root), f.makeChain(issuer, issuer, crossSigned), true, "")
	})
}

func checkGauge(t *testing.T, n *Node, name string, expected int64) {
	t.Helper()
	metrics := make(chan prometheus.Metric)
	go func() {
		defer close(metrics)
		collector{n}.collectNode(metrics, new(api.NodeStatus))
	}()
	var sample dto.Metric
	for metric := range metrics {
		if strings.Contains(metric.Desc().String(), `"`+name+`"`) {
			if err := metric.Write(&sample); err != nil {
				t.Error(err)
			}
		}
	}
	if sample.Gauge == nil || sample.Gauge.GetValue() != float64(expected) {
		t.Errorf("%s = %v, expected %d", name, sample.Gauge, expected)
	}
}

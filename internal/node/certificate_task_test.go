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
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	dto "github.com/prometheus/client_model/go"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// certificateFactory issues certificates that are valid for lifetime, and keeps their private keys.
type certificateFactory struct {
	t         *testing.T
	keys      map[*x509.Certificate]ed25519.PrivateKey
	lifetime  time.Duration
	notBefore time.Time
	// hasRolloverKeyIDs adds the AuthorityKeyId that x509.CreateCertificate omits from self-issued certificates.
	hasRolloverKeyIDs bool
}

func newCertificateFactory(t *testing.T) *certificateFactory {
	return &certificateFactory{t, make(map[*x509.Certificate]ed25519.PrivateKey), time.Hour, time.Time{}, false}
}

// issueCertificate generates a key if key is nil, and returns a root if issuer is nil.
func (f *certificateFactory) issueCertificate(subject string, key ed25519.PrivateKey, issuer *x509.Certificate) *x509.Certificate {
	template := &x509.Certificate{Subject: pkix.Name{CommonName: subject}, NotBefore: f.notBefore, NotAfter: time.Now().Add(f.lifetime), IsCA: true, BasicConstraintsValid: true}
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
	tasks := n.listTasks()
	certificateTask := tasks[slices.IndexFunc(tasks, func(candidate *task) bool { return candidate.name == "certificate" })]
	if err := certificateTask.run(t.Context()); (err == nil) != (expected == "") || err != nil && !strings.Contains(err.Error(), expected) {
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
	checkTaskError(t, "truncated twice, with other names", f.startNode(previous, truncated, f.makeChain(newLower, newLower)), `"CN=upper 3"`)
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
	f.lifetime = -time.Hour
	expired := f.issueCertificate("expired", nil, root)
	if f.lifetime = time.Hour; !mayLackNewIntermediate(truncated, f.makeChain(expired, expired), roots) {
		t.Error("a chain that has left the system's roots is not reported after the previous one has expired")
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

func TestIntermediateThatIsNotYetValidIsReported(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFactory(t)
		root := f.issueCertificate("root", nil, nil)
		f.notBefore = time.Now().Add(time.Minute)
		issuer := f.issueCertificate("issuer", nil, root)
		f.notBefore = time.Time{}
		n := f.startNode(f.makeChain(issuer, issuer))
		checkTaskError(t, "before its period", n, `"CN=issuer" is valid only`)
		time.Sleep(2 * time.Minute)
		checkTaskError(t, "within its period", n, "")
	})
}

// A key rollover certificate has its root's name as subject and as issuer, but the root's previous key signs it.
func TestLostKeyRolloverCertificateIsRetainedAndReported(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	first := f.issueCertificate("root", nil, root)
	second := f.issueCertificate("root", nil, first)
	issuer, oldIssuer := f.issueCertificate("issuer", nil, second), f.issueCertificate("old issuer", nil, root)
	complete := f.makeChain(issuer, issuer, second, first)
	for name, truncated := range map[string]*tls.Certificate{"one lost": f.makeChain(issuer, issuer, second), "both lost": f.makeChain(issuer, issuer)} {
		n := f.startNode(complete, truncated)
		checkTaskError(t, name, n, `lacks the intermediate certificate "CN=root"`)
		if count := len(n.certificate.Load().Certificate); count != len(complete.Certificate) {
			t.Errorf("%s: the node serves %d certificates, expected %d", name, count, len(complete.Certificate))
		}
		checkTaskError(t, name+", then repaired", f.startNode(complete, truncated, complete), "")
	}
	checkTaskError(t, "with the new root", f.startNode(complete, f.makeChain(issuer, issuer, f.issueCertificate("root", f.keys[second], nil))), "")
	reversed := f.issueCertificate("root", f.keys[root], first)
	checkTaskError(t, "in both directions", f.startNode(complete, f.makeChain(issuer, issuer, second, first, reversed)), "")
	checkTaskError(t, "of the old root", f.startNode(complete, f.makeChain(oldIssuer, oldIssuer)), "")
}

func TestRenewalsDistinguishTheKeysOfARoot(t *testing.T) {
	f := newCertificateFactory(t)
	f.hasRolloverKeyIDs = true
	root := f.issueCertificate("root", nil, nil)
	first, upper := f.issueCertificate("root", nil, root), f.issueCertificate("upper", nil, root)
	second, lower := f.issueCertificate("root", nil, first), f.issueCertificate("lower", nil, upper)
	firstIssuer, secondIssuer := f.issueCertificate("issuer 1", nil, first), f.issueCertificate("issuer 2", nil, second)
	renamed := f.issueCertificate("lower 2", nil, f.issueCertificate("upper 2", nil, root))
	original, rekeyed := f.makeChain(lower, lower, upper), f.makeChain(firstIssuer, firstIssuer, first)
	withoutRollover, withoutUpper := f.makeChain(firstIssuer, firstIssuer), f.makeChain(renamed, renamed)
	withoutFirst := f.makeChain(secondIssuer, secondIssuer, second)
	for name, chains := range map[string][]*tls.Certificate{
		"without the rollover certificate":           {original, withoutRollover},
		"after a chain with its root":                {f.makeChain(lower, lower, upper, root), withoutRollover},
		"after a truncated chain":                    {original, withoutUpper, withoutRollover},
		"truncated after a rollover":                 {rekeyed, withoutUpper},
		"with only the older rollover certificate":   {rekeyed, f.makeChain(secondIssuer, secondIssuer, first)},
		"of the same length after a second rollover": {f.makeChain(first, first), f.makeChain(secondIssuer, secondIssuer)},
	} {
		checkTaskError(t, name, f.startNode(chains...), "unless they have its new issuer")
	}
	for name, chains := range map[string][]*tls.Certificate{
		"repaired":                            {original, withoutRollover, rekeyed},
		"with the new root":                   {original, f.makeChain(firstIssuer, firstIssuer, f.issueCertificate("root", f.keys[first], nil))},
		"shorter, of the old key":             {rekeyed, f.makeChain(upper, upper)},
		"with an unused rollover certificate": {original, f.makeChain(lower, lower, upper, first)},
		"extended to the old key":             {withoutFirst, f.makeChain(secondIssuer, secondIssuer, second, first)},
		"reverted":                            {original, f.makeChain(second, second), original},
	} {
		checkTaskError(t, name, f.startNode(chains...), "")
	}
	previous, loneLeaf := f.makeChain(first, first), f.makeChain(upper)
	n := f.startNode(previous)
	if err := writeChain(n.settings.TLSCertFile, loneLeaf, f.keys[loneLeaf.Leaf]); err != nil {
		t.Fatal(err)
	}
	checkTaskError(t, "a lone leaf", n, "the previous certificate stays in use")
}

func TestLostRolloverCertificateIsReportedWithoutKeyIDs(t *testing.T) {
	f := newCertificateFactory(t)
	first := f.issueCertificate("root", nil, f.issueCertificate("root", nil, nil))
	firstIssuer, secondIssuer := f.issueCertificate("issuer 1", nil, first), f.issueCertificate("issuer 2", nil, f.issueCertificate("root", nil, first))
	var violation error
	if f.startNode(f.makeChain(firstIssuer, firstIssuer, first), f.makeChain(secondIssuer, secondIssuer)).runCertificateTask(t.Context()) == nil {
		violation = errors.New("a shorter chain that clients cannot verify gives no error")
	}
	knownbug.ExpectFailure(t, violation)
}

// Clients with the private root accept both renewals, but the node does not know that root.
func TestShorterChainAfterARolloverCertificateIsAccepted(t *testing.T) {
	f := newCertificateFactory(t)
	f.hasRolloverKeyIDs = true
	rollover, otherRoot := f.issueCertificate("root", nil, f.issueCertificate("root", nil, nil)), f.issueCertificate("other root", nil, nil)
	issuer, otherIssuer := f.issueCertificate("issuer", nil, rollover), f.issueCertificate("other issuer", nil, otherRoot)
	knownbug.ExpectFailure(t, f.startNode(f.makeChain(issuer, issuer, rollover), f.makeChain(otherIssuer, otherIssuer)).runCertificateTask(t.Context()))

	n, loneLeaf := f.startNode(f.makeChain(rollover, rollover)), f.makeChain(otherRoot)
	if err := writeChain(n.settings.TLSCertFile, loneLeaf, f.keys[loneLeaf.Leaf]); err != nil {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, n.runCertificateTask(t.Context()))
	checkTaskError(t, "with the root", f.startNode(f.makeChain(rollover, rollover), f.makeChain(otherRoot, otherRoot)), "")
}

func TestCertificateMetricsCoverIntermediates(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newCertificateFactory(t)
		f.lifetime = time.Minute
		issuer := f.issueCertificate("issuer", nil, f.issueCertificate("root", nil, nil))
		f.lifetime = time.Hour
		chain := f.makeChain(issuer, issuer)
		n := f.startNode(chain)
		checkGauge(t, n, "cuvane_certificate_expiry_timestamp_seconds", issuer.NotAfter.Unix())
		checkGauge(t, n, "cuvane_certificate_intermediate_expired", 0)
		time.Sleep(2 * time.Minute)
		checkGauge(t, n, "cuvane_certificate_expiry_timestamp_seconds", chain.Leaf.NotAfter.Unix())
		checkGauge(t, n, "cuvane_certificate_intermediate_expired", 1)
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

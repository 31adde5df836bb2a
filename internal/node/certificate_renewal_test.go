package node

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// chainShape is a leaf with none, some or all of its ancestors.
type chainShape struct {
	name  string
	chain *tls.Certificate
}

// listChainShapes returns every prefix of every path in a hierarchy with two private roots, and those roots.
func (f *certificateFactory) listChainShapes() (shapes []chainShape, roots *x509.CertPool) {
	roots = x509.NewCertPool()
	paths, pathIDs := make(map[string][]*x509.Certificate), make(map[string][]string)
	for _, authority := range []struct{ id, subject, issuerID string }{
		{"root", "root", ""},
		{"upper", "upper", "root"},
		{"lower", "lower", "upper"},
		{"upper2", "upper 2", "root"},
		{"lower2", "lower 2", "upper2"},
		{"rekeyedUpper", "upper", "root"},
		{"rekeyedLower", "lower", "rekeyedUpper"},
		{"rollover1", "root", "root"},
		{"issuer1", "issuer 1", "rollover1"},
		{"rollover2", "root", "rollover1"},
		{"issuer2", "issuer 2", "rollover2"},
		{"otherRoot", "other root", ""},
		{"otherUpper", "other upper", "otherRoot"},
		{"otherLower", "other lower", "otherUpper"},
	} {
		var issuer *x509.Certificate
		if authority.issuerID != "" {
			issuer = paths[authority.issuerID][0]
		}
		path := append([]*x509.Certificate{f.issueCertificate(authority.subject, nil, issuer)}, paths[authority.issuerID]...)
		ids := append([]string{authority.id}, pathIDs[authority.issuerID]...)
		paths[authority.id], pathIDs[authority.id] = path, ids
		roots.AddCert(path[len(path)-1])
		for count := range len(path) + 1 {
			shapes = append(shapes, chainShape{authority.id + "[" + strings.Join(ids[:count], ",") + "]", f.makeChain(path[0], path[:count]...)})
		}
	}
	return shapes, roots
}

// findTrustedRoot returns the one of roots with which a client verifies chain, or nil if the client rejects chain.
func findTrustedRoot(chain *tls.Certificate, roots *x509.CertPool) *x509.Certificate {
	options := x509.VerifyOptions{Roots: roots, Intermediates: x509.NewCertPool()}
	intermediates, _ := parseIntermediates(chain)
	for _, intermediate := range intermediates {
		options.Intermediates.AddCert(intermediate)
	}
	paths, err := chain.Leaf.Verify(options)
	if err != nil {
		return nil
	}
	return paths[0][len(paths[0])-1]
}

// renewChain writes chain to the files of n, which serves previous, and runs the certificate task.
func (f *certificateFactory) renewChain(n *Node, previous, chain *tls.Certificate) (isAdopted, isReported bool) {
	n.certificate.Store(previous)
	n.lastCompleteChain = nil
	if err := writeChain(n.settings.TLSCertFile, chain, f.keys[chain.Leaf]); err != nil {
		f.t.Fatal(err)
	}
	err := n.runCertificateTask(f.t.Context())
	return n.certificate.Load().Leaf.Equal(chain.Leaf), err != nil
}

func TestRenewalVerdictsMatchAClient(t *testing.T) {
	f := newCertificateFactory(t)
	f.hasRolloverKeyIDs = true
	shapes, roots := f.listChainShapes()
	var violation error
	for _, previous := range shapes {
		previousRoot, previousPath := findTrustedRoot(previous.chain, roots), slices.DeleteFunc(findPath(previous.chain), isSelfSigned)
		if previousRoot == nil {
			continue
		}
		n := f.startNode(previous.chain)
		for _, renewed := range shapes {
			root, length := findTrustedRoot(renewed.chain, roots), len(renewed.chain.Certificate)
			isAdopted, isReported := f.renewChain(n, previous.chain, renewed.chain)
			issuerName := findPathEnd(renewed.chain).Issuer.CommonName
			isIssuerNamed := slices.ContainsFunc(previousPath, func(c *x509.Certificate) bool { return c.Issuer.CommonName == issuerName })
			var isExpected bool
			switch {
			case !isIssuerNamed && !isSelfSigned(findPathEnd(renewed.chain)):
				// The absent issuer may be a root or an intermediate, so only the length decides.
				isExpected = isReported == (length < len(previousPath)) && isAdopted == (length > 1 || !isReported)
			case root == nil && length >= len(previousPath) && !slices.ContainsFunc(findPath(previous.chain), func(c *x509.Certificate) bool { return c.Subject.CommonName == issuerName }):
				if isExpected = true; !isReported {
					violation = fmt.Errorf("%s after %s: the missing rollover certificate is not reported", renewed.name, previous.name)
				}
			case root == nil:
				isExpected = isReported && (length > 1 || len(previousPath) == 1 || !isAdopted)
			case length == 1 && len(previousPath) > 1 && !isSelfIssued(previousPath[1]):
				// A lone leaf never replaces the leaf of an ordinary intermediate.
				isExpected = !isAdopted && isReported
			default:
				isExpected = isAdopted && !isReported
			}
			if !isExpected {
				t.Errorf("%s after %s: isAdopted = %v, isReported = %v, accepted by a client = %v", renewed.name, previous.name, isAdopted, isReported, root != nil)
			}
			if root != nil && findTrustedRoot(n.certificate.Load(), roots) == nil {
				t.Errorf("%s after %s: a client accepts both files, but rejects the served chain", renewed.name, previous.name)
			}
		}
	}
	t.Run("a rollover after a chain that is no longer and omits its root", func(t *testing.T) { knownbug.ExpectFailure(t, violation) })
}

func TestLoneLeafAfterARolloverIsRefusedWithoutKeyIDs(t *testing.T) {
	f := newCertificateFactory(t)
	first := f.issueCertificate("root", nil, f.issueCertificate("root", nil, nil))
	previous, loneLeaf := f.makeChain(first, first), f.makeChain(f.issueCertificate("root", nil, first))
	if isAdopted, isReported := f.renewChain(f.startNode(previous), previous, loneLeaf); isAdopted || !isReported {
		t.Errorf("isAdopted = %v, isReported = %v, expected false and true", isAdopted, isReported)
	}
}

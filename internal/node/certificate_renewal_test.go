package node

import (
	"bufio"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// chainShape is a leaf with none, some or all of its ancestors.
type chainShape struct {
	name  string
	chain *tls.Certificate
}

// listChainShapes returns every prefix of every path in a hierarchy with two private roots, and those roots.
func (f *certificateFactory) listChainShapes() (shapes []chainShape, roots []*x509.Certificate) {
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
		if issuer == nil {
			roots = append(roots, path[0])
		}
		for count := range len(path) + 1 {
			shapes = append(shapes, chainShape{authority.id + "[" + strings.Join(ids[:count], ",") + "]", f.makeChain(path[0], path[:count]...)})
		}
	}
	return shapes, roots
}

// isAcceptedByClient runs a TLS handshake between a server with chain and a client with roots.
func isAcceptedByClient(chain *tls.Certificate, roots []*x509.Certificate) bool {
	clientEnd, serverEnd := net.Pipe()
	defer clientEnd.Close()
	go func() {
		defer serverEnd.Close()
		_ = tls.Server(serverEnd, &tls.Config{Certificates: []tls.Certificate{*chain}, SessionTicketsDisabled: true}).Handshake()
	}()
	connection := &bufferedConnection{clientEnd, bufio.NewReaderSize(clientEnd, 1<<16)}
	return tls.Client(connection, &tls.Config{RootCAs: newCertPool(roots...), ServerName: certificateHost}).Handshake() == nil
}

// bufferedConnection consumes each write to a net.Pipe whole, so that the writer is free to read a TLS alert.
type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c *bufferedConnection) Read(data []byte) (int, error) { return c.reader.Read(data) }

func TestRenewalVerdictsMatchAClient(t *testing.T) {
	slowtest.SkipIfShort(t)
	for _, hasRolloverKeyIDs := range []bool{false, true} {
		f := newCertificateFactory(t)
		f.hasRolloverKeyIDs = hasRolloverKeyIDs
		shapes, roots := f.listChainShapes()
		isAccepted := make(map[string]bool)
		for _, shape := range shapes {
			isAccepted[shape.name] = isAcceptedByClient(shape.chain, roots)
		}
		if !isAccepted["lower[lower,upper]"] || isAccepted["lower[lower]"] {
			t.Fatalf("a client's verdicts are %v, expected it to accept only complete chains", isAccepted)
		}
		for _, previous := range shapes {
			if !isAccepted[previous.name] {
				continue
			}
			n := f.startNode(previous.chain, roots...)
			for _, renewed := range shapes {
				n.certificate.Store(previous.chain)
				if isAdopted, err := f.renewChain(n, renewed.chain); isAdopted != isAccepted[renewed.name] || isAdopted != (err == nil) {
					t.Errorf("%s after %s: isAdopted = %v, error = %v, accepted by a client = %v", renewed.name, previous.name, isAdopted, err, isAccepted[renewed.name])
				}
			}
		}
	}
}

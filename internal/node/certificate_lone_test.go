package node

import (
	"errors"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

func TestLoneCertificateWithoutItsIntermediateIsReported(t *testing.T) {
	f := newCertificateFactory(t)
	issuer := f.issueCertificate("issuer", nil, f.issueCertificate("root", nil, nil))
	var failure error
	if f.startNode(f.makeChain(issuer)).runCertificateTask(t.Context()) == nil {
		failure = errors.New("the certificate task succeeds, although the chain lacks its intermediate")
	}
	knownbug.ExpectFailure(t, failure)
}

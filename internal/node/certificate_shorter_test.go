package node

import "testing"

func TestRenewalWithoutItsUpperIntermediateIsHeldWithoutACAFile(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	upper := f.issueCertificate("upper", nil, root)
	lower := f.issueCertificate("lower", nil, upper)
	n := f.startNode(f.makeChain(lower, lower, upper))
	f.checkRenewal(n, f.makeChain(lower, lower), false, "needs every intermediate")
	f.checkRenewal(n, f.makeChain(lower, lower, upper), true, "tls_ca_file")

	// With the root in tls_ca_file, a shorter chain that is complete is adopted.
	f.checkRenewal(f.startNode(f.makeChain(lower, lower, upper), root), f.makeChain(upper, upper), true, "")
}

func TestIncompleteChainIsReportedAfterARestartWithoutACAFile(t *testing.T) {
	f := newCertificateFactory(t)
	lower := f.issueCertificate("lower", nil, f.issueCertificate("upper", nil, f.issueCertificate("root", nil, nil)))
	if f.startNode(f.makeChain(lower, lower)).runCertificateTask(t.Context()) == nil {
		t.Error("the certificate task succeeds, although the chain lacks its upper intermediate")
	}
}

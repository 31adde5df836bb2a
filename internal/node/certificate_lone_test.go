package node

import "testing"

func TestLoneCertificateWithoutItsIntermediateIsReported(t *testing.T) {
	f := newCertificateFactory(t)
	root := f.issueCertificate("root", nil, nil)
	incomplete := f.makeChain(f.issueCertificate("issuer", nil, root))
	f.checkRenewal(f.startNode(incomplete), incomplete, true, "needs every intermediate")
	lone, withRoot := f.makeChain(root), f.makeChain(root, root)
	f.checkRenewal(f.startNode(lone, root), lone, true, "")
	f.checkRenewal(f.startNode(withRoot), withRoot, true, "")
}

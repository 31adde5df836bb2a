package node

import (
	"bytes"
	"cmp"
	"context"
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

// runCertificateTask also reports an intermediate outside its validity period, which must not fail the node's start.
func (n *Node) runCertificateTask(context.Context) error {
	err := n.loadCertificate()
	return errors.Join(err, checkIntermediateExpiry(n.certificate.Load(), nil))
}

// loadCertificate makes new connections use the certificate in the configured files. After an error,
// such as a renewal that has replaced only one of the two files or that clients would reject, they keep
// the previous one. A file that has only lost an intermediate, or may have, is adopted, and is an error too.
func (n *Node) loadCertificate() error {
	chainText, chainErr := os.ReadFile(n.settings.TLSCertFile)
	keyText, keyErr := os.ReadFile(n.settings.TLSKeyFile)
	loaded, err := tls.X509KeyPair(chainText, keyText)
	if err := cmp.Or(chainErr, keyErr, err); err != nil {
		return fmt.Errorf("tls_cert_file = %q, tls_key_file = %q: %w", n.settings.TLSCertFile, n.settings.TLSKeyFile, err)
	}
	previous := n.certificate.Load()
	if isSameChain(previous, &loaded) {
		return n.checkMissingIssuer(&loaded)
	}
	// A defect that is not new is only logged: a proxy in front of the node may accept such a certificate.
	defects := errors.Join(checkPEMBlocks(chainText), checkIssuerIsKept(&loaded, previous, nil),
		checkPreviousIssuerKey(&loaded, previous), checkNewIntermediates(&loaded, previous))
	for _, check := range []func(*tls.Certificate) error{n.checkCertificateHost, checkLeafPeriod, checkServerUsage, checkIssuerKey, checkLeafIssuer} {
		if previous == nil || check(previous) == nil {
			defects = errors.Join(defects, check(&loaded))
		}
	}
	if defects != nil && previous == nil {
		n.logger.Warn("clients will reject the API's certificate", "tls_cert_file", n.settings.TLSCertFile, "error", defects)
	} else if defects != nil {
		return fmt.Errorf("tls_cert_file = %q: the previous certificate stays in use: %w", n.settings.TLSCertFile, defects)
	}
	completed := loaded
	retainedSubjects := retainIntermediates(&completed, previous)
	n.lastCompleteChain = cmp.Or(n.lastCompleteChain, previous)
	if isSameChain(previous, &completed) {
		return n.checkMissingIssuer(&loaded)
	} else if len(retainedSubjects) > 0 {
		n.logger.Warn("the file lacks intermediate certificates of the previous chain; the node sends them only until they expire or it restarts",
			"tls_cert_file", n.settings.TLSCertFile, "subjects", retainedSubjects)
	}
	n.certificate.Store(&completed)
	if previous != nil {
		n.logger.Info("loaded a new certificate", "not_after", findChainExpiry(&completed))
	}
	return n.checkMissingIssuer(&loaded)
}

// checkMissingIssuer reports a file whose chain ends below an intermediate of n.lastCompleteChain or of the served
// chain, also after that has expired, or that may lack a new one.
func (n *Node) checkMissingIssuer(chain *tls.Certificate) error {
	const advice = "append it to the file, or its self-signed copy if it is a root"
	if last := findPathEnd(chain); n.lastCompleteChain != nil && needsIssuer(last, nil) && !hasIntermediateFor(chain, last) {
		if hasIntermediateFor(n.lastCompleteChain, last) || hasIntermediateFor(n.certificate.Load(), last) {
			return fmt.Errorf("tls_cert_file = %q lacks the intermediate certificate %q of the previous chain, which the node sends only until "+
				"it expires or the node restarts: %s", n.settings.TLSCertFile, last.Issuer, advice)
		}
		if mayLackNewIntermediate(chain, n.lastCompleteChain, nil) {
			return fmt.Errorf("tls_cert_file = %q is in use, but clients reject it unless they have its new issuer %q: %s", n.settings.TLSCertFile, last.Issuer, advice)
		}
	}
	n.lastCompleteChain = nil
	return nil
}

// mayLackNewIntermediate reports whether chain ends below an unknown issuer, although previous, which may be nil, had more
// intermediates, had a CA with that issuer's name or led to one of roots. That issuer may also be a new private root.
// If roots is nil, the system's are used.
func mayLackNewIntermediate(chain, previous *tls.Certificate, roots *x509.CertPool) bool {
	path := findPath(chain)
	if previous == nil || reachesRoot(path, roots) || hasKnownIssuer(path, findPath(previous)) {
		return false
	}
	previousPath := slices.DeleteFunc(findPath(previous), isSelfSigned)
	isIssuerRekeyed := slices.ContainsFunc(findPath(previous)[1:], func(c *x509.Certificate) bool { return hasIssuerName(c, path[len(path)-1]) })
	return isIssuerRekeyed || len(path) < len(previousPath) || reachesRoot(previousPath, roots)
}

// hasKnownIssuer reports whether path ends below a certificate of previousPath, or leads to the issuer of its last one.
func hasKnownIssuer(path, previousPath []*x509.Certificate) bool {
	last, previousLast := path[len(path)-1], previousPath[len(previousPath)-1]
	return slices.ContainsFunc(previousPath, func(c *x509.Certificate) bool { return isIssuer(c, last) }) ||
		!isSelfSigned(previousLast) && slices.ContainsFunc(path, func(c *x509.Certificate) bool { return hasSameIssuer(c, previousLast) })
}

// hasSameIssuer compares the issuers' names, and their key identifiers if both a and b have one.
func hasSameIssuer(a, b *x509.Certificate) bool {
	return bytes.Equal(a.RawIssuer, b.RawIssuer) &&
		(len(a.AuthorityKeyId) == 0 || len(b.AuthorityKeyId) == 0 || bytes.Equal(a.AuthorityKeyId, b.AuthorityKeyId))
}

// checkIntermediateExpiry detects an intermediate on the path of chain that is expired or not yet valid, unless the path
// reaches a root before it. If roots is nil, the system's are used.
func checkIntermediateExpiry(chain *tls.Certificate, roots *x509.CertPool) error {
	path := findPath(chain)
	index := 1 + slices.IndexFunc(path[1:], func(c *x509.Certificate) bool { return checkValidityPeriod(c) != nil })
	if index == 0 || reachesRoot(path[:index], roots) {
		return nil
	}
	return fmt.Errorf("the served intermediate %w: replace it in tls_cert_file, with the root itself if it is a root's cross-signed copy",
		checkValidityPeriod(path[index]))
}

// hasIntermediateFor reports whether chain, which may be nil, has a valid or expired intermediate that issued c.
func hasIntermediateFor(chain *tls.Certificate, c *x509.Certificate) bool {
	return chain != nil && slices.ContainsFunc(findPath(chain)[1:], func(issuer *x509.Certificate) bool { return !isSelfSigned(issuer) && isIssuer(issuer, c) })
}

func isSameChain(previous, chain *tls.Certificate) bool {
	return previous != nil && slices.EqualFunc(previous.Certificate, chain.Certificate, slices.Equal)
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

// retainIntermediates appends the valid intermediates of previous, which may be nil, that continue the path of chain,
// and returns their subjects. A truncated chain cannot be told from one without its root's cross-signed copy,
// and clients accept both once they are complete again.
func retainIntermediates(chain, previous *tls.Certificate) (subjects []string) {
	path := findPath(chain)
	last := path[len(path)-1]
	if previous == nil || isSelfSigned(last) {
		return nil
	}
	candidates := slices.DeleteFunc(findPath(previous)[1:], func(c *x509.Certificate) bool {
		return isSelfSigned(c) || checkValidityPeriod(c) != nil || slices.ContainsFunc(path, c.Equal)
	})
	for _, c := range followSignatures(last, candidates)[1:] {
		chain.Certificate, subjects = append(chain.Certificate, c.Raw), append(subjects, c.Subject.String())
	}
	return subjects
}

// checkIssuerIsKept detects a lone leaf in place of previous, which may be nil, if that needed an intermediate.
// The leaf needs none if one of roots issued it, or the root above a rollover certificate that issued the previous leaf.
// If roots is nil, the system's are used.
func checkIssuerIsKept(chain, previous *tls.Certificate, roots *x509.CertPool) error {
	if previous == nil || len(chain.Certificate) > 1 {
		return nil
	}
	if path := findPath(previous); len(path) == 1 || isSelfSigned(path[1]) || isSelfIssued(path[1]) && isIssuedByRootOf(path, chain.Leaf) {
		return nil
	}
	if needsIssuer(chain.Leaf, roots) {
		return fmt.Errorf("chain lacks the intermediate certificate %q: append it to the file, even if it is a root", chain.Leaf.Issuer)
	}
	return nil
}

// isIssuedByRootOf reports whether the root to which path leads issued c. If path omits that root, key identifiers must prove it.
func isIssuedByRootOf(path []*x509.Certificate, c *x509.Certificate) bool {
	last := path[len(path)-1]
	if isSelfSigned(last) {
		return isIssuer(last, c)
	}
	return len(c.AuthorityKeyId) > 0 && len(last.AuthorityKeyId) > 0 && hasSameIssuer(c, last)
}

// checkPreviousIssuerKey detects a chain that ends below a rekeyed intermediate of previous, which may be nil.
// It leaves rollover certificates to mayLackNewIntermediate, because clients may trust another key of their name.
func checkPreviousIssuerKey(chain, previous *tls.Certificate) error {
	if previous == nil {
		return nil
	}
	last, issuers := findPathEnd(chain), findPath(previous)[1:]
	hasName := slices.ContainsFunc(issuers, func(c *x509.Certificate) bool { return hasIssuerName(c, last) && !isSelfIssued(c) })
	if hasName && !slices.ContainsFunc(issuers, last.Equal) && len(followSignatures(last, issuers)) == 1 && needsIssuer(last, nil) {
		return fmt.Errorf("the key of the previous intermediate certificate %q did not sign %q: append the new one to the file, even if it is a root",
			last.Issuer, last.Subject)
	}
	return nil
}

// needsIssuer reports whether c is neither a root nor issued by one of roots. If roots is nil, the system's are used.
func needsIssuer(c *x509.Certificate, roots *x509.CertPool) bool {
	if isSelfSigned(c) {
		return false
	}
	options := x509.VerifyOptions{Roots: roots}
	if isExpired(c) { // A report must outlast the chain with which the file is compared.
		options.CurrentTime = c.NotAfter
	}
	_, err := c.Verify(options)
	return err != nil
}

func reachesRoot(path []*x509.Certificate, roots *x509.CertPool) bool {
	return slices.ContainsFunc(path, func(c *x509.Certificate) bool { return !needsIssuer(c, roots) })
}

func parseIntermediates(chain *tls.Certificate) ([]*x509.Certificate, error) {
	return x509.ParseCertificates(slices.Concat(chain.Certificate[1:]...))
}

// followSignatures returns the path that starts with leaf and leads through intermediates, which may be in any order.
// Like a client, it prefers an issuer that is within its validity period.
func followSignatures(leaf *x509.Certificate, intermediates []*x509.Certificate) []*x509.Certificate {
	path := []*x509.Certificate{leaf}
	index := slices.IndexFunc(intermediates, func(c *x509.Certificate) bool { return isIssuer(c, leaf) && checkValidityPeriod(c) == nil })
	if index < 0 {
		index = slices.IndexFunc(intermediates, func(c *x509.Certificate) bool { return isIssuer(c, leaf) })
	}
	if index >= 0 {
		return append(path, followSignatures(intermediates[index], slices.Concat(intermediates[:index], intermediates[index+1:]))...)
	}
	return path
}

// findPath is followSignatures for chain. checkNewIntermediates reports parse errors.
func findPath(chain *tls.Certificate) []*x509.Certificate {
	intermediates, _ := parseIntermediates(chain)
	return followSignatures(chain.Leaf, intermediates)
}

func findPathEnd(chain *tls.Certificate) *x509.Certificate {
	path := findPath(chain)
	return path[len(path)-1]
}

func isExpired(c *x509.Certificate) bool { return time.Now().After(c.NotAfter) }

func hasExpiredIntermediate(chain *tls.Certificate) bool {
	return slices.ContainsFunc(findPath(chain)[1:], isExpired)
}

// findChainExpiry returns the earliest expiry of the leaf and the unexpired intermediates on the path of chain.
// An expired one may be a cross-signed root that clients ignore, so hasExpiredIntermediate reports it separately.
func findChainExpiry(chain *tls.Certificate) time.Time {
	certificates := append(slices.DeleteFunc(findPath(chain)[1:], isExpired), chain.Leaf)
	return slices.MinFunc(certificates, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
}

func hasIssuerName(issuer, issued *x509.Certificate) bool {
	return bytes.Equal(issuer.RawSubject, issued.RawIssuer)
}

func isSelfIssued(c *x509.Certificate) bool { return hasIssuerName(c, c) }

// isSelfSigned tells a root from a key rollover certificate, which is self-issued too. Clients do not verify
// a root's own signature, so its algorithm may be obsolete.
func isSelfSigned(c *x509.Certificate) bool {
	isUnverifiable := c.SignatureAlgorithm == x509.MD5WithRSA || c.SignatureAlgorithm == x509.UnknownSignatureAlgorithm
	return isIssuer(c, c) || isUnverifiable && isSelfIssued(c)
}

func isIssuer(issuer, issued *x509.Certificate) bool {
	return hasIssuerName(issuer, issued) && issuer.CheckSignature(issued.SignatureAlgorithm, issued.RawTBSCertificate, issued.Signature) == nil
}

// checkNewIntermediates detects a malformed or expired intermediate that previous, which may be nil, lacks.
func checkNewIntermediates(chain, previous *tls.Certificate) (defects error) {
	for _, encoded := range chain.Certificate[1:] {
		if previous != nil && slices.ContainsFunc(previous.Certificate, func(other []byte) bool { return bytes.Equal(other, encoded) }) {
			continue
		}
		intermediate, err := x509.ParseCertificate(encoded)
		if err == nil {
			err = checkValidityPeriod(intermediate)
		}
		defects = errors.Join(defects, err)
	}
	return defects
}

// checkIssuerKey detects an unused intermediate with the name of the path's last issuer. An unused rollover
// certificate is no defect, because clients may trust another key of its name.
func checkIssuerKey(chain *tls.Certificate) error {
	intermediates, _ := parseIntermediates(chain)
	path := followSignatures(chain.Leaf, intermediates)
	last := path[len(path)-1]
	if slices.ContainsFunc(intermediates, func(c *x509.Certificate) bool {
		return hasIssuerName(c, last) && !isSelfIssued(c) && !slices.Contains(path, c)
	}) {
		return fmt.Errorf("the key of the intermediate certificate %q did not sign %q", last.Issuer, last.Subject)
	}
	return nil
}

func checkLeafIssuer(chain *tls.Certificate) error {
	if len(chain.Certificate) > 1 && len(findPath(chain)) == 1 {
		return fmt.Errorf("chain lacks the leaf's issuer %q", chain.Leaf.Issuer)
	}
	return nil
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

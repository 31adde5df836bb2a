package devcluster

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"net"
	"os"
	"slices"
	"time"
)

// certificateAuthority issues the API certificates. Its key is never stored, so trusting its
// certificate trusts nothing but this cluster's nodes.
type certificateAuthority struct {
	certificate *x509.Certificate
	key         *ecdsa.PrivateKey
}

func createCertificateAuthority(certificateFile string) (*certificateAuthority, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	template := newCertificateTemplate("Cuvane development CA")
	template.IsCA, template.KeyUsage = true, x509.KeyUsageCertSign
	encoded, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return nil, err
	}
	certificate, err := x509.ParseCertificate(encoded)
	if err != nil {
		return nil, err
	}
	return &certificateAuthority{certificate, key}, writePEM(certificateFile, "CERTIFICATE", 0o644, encoded)
}

// issueCertificate writes a server certificate for host and for the loopback interface. The root follows it, so that
// the node can verify the chain.
func (ca *certificateAuthority) issueCertificate(host, certificateFile, keyFile string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	template := newCertificateTemplate("Cuvane development node")
	template.KeyUsage, template.ExtKeyUsage = x509.KeyUsageDigitalSignature, []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
	for _, name := range slices.Compact([]string{host, "127.0.0.1", "localhost"}) {
		if address := net.ParseIP(name); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, name)
		}
	}
	certificate, err := x509.CreateCertificate(rand.Reader, template, ca.certificate, key.Public(), ca.key)
	if err != nil {
		return err
	}
	encodedKey, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := writePEM(keyFile, "PRIVATE KEY", 0o600, encodedKey); err != nil {
		return err
	}
	return writePEM(certificateFile, "CERTIFICATE", 0o644, certificate, ca.certificate.Raw)
}

func newCertificateTemplate(commonName string) *x509.Certificate {
	return &x509.Certificate{
		Subject:               pkix.Name{CommonName: commonName},
		NotBefore:             time.Now().AddDate(0, 0, -1),
		NotAfter:              time.Now().AddDate(10, 0, 0),
		BasicConstraintsValid: true,
	}
}

func writePEM(path, blockType string, mode os.FileMode, blocks ...[]byte) error {
	var text []byte
	for _, data := range blocks {
		text = append(text, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})...)
	}
	return os.WriteFile(path, text, mode)
}

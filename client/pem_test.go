package client_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"encoding/pem"
	"net/http/httptest"
	"os"
	"path/filepath"
	"testing"

	"github.com/cuvane/cuvane/client"
)

func TestPEMFilesMayStartWithAByteOrderMark(t *testing.T) {
	encodeBlock := func(blockType string, data []byte) []byte {
		return append([]byte("\ufeff"), pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: data})...)
	}
	if _, err := client.ParseKey(encodeBlock("PRIVATE KEY", must(x509.MarshalPKCS8PrivateKey(ed25519.PrivateKey(client.GenerateKey()))))); err != nil {
		t.Error(err)
	}
	server, path := httptest.NewTLSServer(nil), filepath.Join(t.TempDir(), "ca.pem")
	defer server.Close()
	if err := os.WriteFile(path, encodeBlock("CERTIFICATE", server.Certificate().Raw), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := client.LoadRootCAs(path); err != nil {
		t.Error(err)
	}
}

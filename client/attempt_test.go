package client

import (
	"crypto/x509"
	"encoding/base64"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// An earlier release did not bound a payment's record, and an audit page holds at least one whole record.
func TestAuditPageWithARecordAbove192MiB(t *testing.T) {
	slowtest.SkipIfShort(t)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(writer, `{"records":["`)
		encoder, mebibyte := base64.NewEncoder(base64.StdEncoding, writer), make([]byte, 1<<20)
		for range 193 {
			_, _ = encoder.Write(mebibyte)
		}
		_ = encoder.Close()
		_, _ = io.WriteString(writer, `"]}`)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := newClient(Config{URLs: []string{server.URL}, RootCAs: roots, Key: GenerateKey(), HedgeDelay: time.Hour, Timeout: 5 * time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.manifest = &cluster.Manifest{ShardCount: 1}
	if page, err := c.GetAuditRecords(t.Context(), "acme", 0, 1); err != nil || len(page.Records[0]) != 193<<20 {
		t.Errorf("GetAuditRecords returned error %v, expected a record of 193 MiB", err)
	}
}

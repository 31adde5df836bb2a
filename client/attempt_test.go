package client

import (
	"crypto/x509"
	"encoding/base64"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// An earlier release did not bound a payment's record, and an audit page holds at least one whole record.
func TestAuditPageWithARecordAbove192MiB(t *testing.T) {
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
	c, err := newClient(Config{URLs: []string{server.URL}, RootCAs: roots})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	request := &call{method: http.MethodGet, target: "/v1/businesses/acme/audit/records"}
	_, err = c.exchangeMessages(t.Context(), server.URL, request, nil, func(int) error { return nil })
	if _, isTooLarge := errors.AsType[*http.MaxBytesError](err); err != nil && !isTooLarge {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, err)
}

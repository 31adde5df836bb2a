package objectstore

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/s3test"
)

// recordPutHeaders returns the headers of the second attempt at an upload of "data".
func recordPutHeaders(t *testing.T) http.Header {
	s3test.SetCredentials(t)
	attempts := make(chan http.Header, 2)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if attempts <- request.Header; len(attempts) == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	defer server.Close()
	if err := mustOpen(t, "s3://bucket?endpoint="+server.URL).Put(t.Context(), "a", []byte("data")); err != nil {
		t.Fatal(err)
	}
	<-attempts
	return <-attempts
}

func TestUploadHasTheChecksumThatObjectLockRequires(t *testing.T) {
	if actual, expected := recordPutHeaders(t).Get("Content-MD5"), "jXd/OF09/siBXSD3SWAm3A=="; actual != expected {
		t.Errorf("Content-MD5 = %q, expected %q", actual, expected)
	}
}

func TestSignatureOmitsAcceptEncoding(t *testing.T) {
	header := recordPutHeaders(t)
	if authorization := header.Get("Authorization"); !strings.Contains(authorization, "SignedHeaders=") || strings.Contains(authorization, "accept-encoding") {
		t.Errorf("Authorization = %q, expected a signature without accept-encoding", authorization)
	}
	if actual := header.Get("Accept-Encoding"); actual != "identity" {
		t.Errorf("Accept-Encoding = %q, expected identity", actual)
	}
}

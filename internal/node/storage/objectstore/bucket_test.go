package objectstore

import (
	"errors"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/s3test"
)

func readFromHandler(t *testing.T, handler http.HandlerFunc) ([]byte, error) {
	s3test.SetCredentials(t)
	server := httptest.NewServer(handler)
	defer server.Close()
	return mustOpen(t, "s3://bucket?endpoint="+server.URL).ReadRange(t.Context(), "a", 2, 4)
}

func writeRange(response http.ResponseWriter, body string) {
	response.Header().Set("Content-Range", "bytes 2-5/9")
	response.Header().Set("Content-Length", "4")
	response.WriteHeader(http.StatusPartialContent)
	_, _ = io.WriteString(response, body)
}

func TestServerFaultIsNoMissingOrShortObject(t *testing.T) {
	t.Setenv("AWS_MAX_ATTEMPTS", "1")
	for name, handler := range map[string]http.HandlerFunc{
		"denied": func(response http.ResponseWriter, _ *http.Request) { response.WriteHeader(http.StatusForbidden) },
		"unavailable": func(response http.ResponseWriter, _ *http.Request) {
			response.WriteHeader(http.StatusServiceUnavailable)
		},
		"closed connection": func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) },
		"interrupted body":  func(response http.ResponseWriter, _ *http.Request) { writeRange(response, "23") },
		"ignored range":     func(response http.ResponseWriter, _ *http.Request) { _, _ = io.WriteString(response, "012345678") },
	} {
		if _, err := readFromHandler(t, handler); err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, io.EOF) {
			t.Errorf("%s: error = %v", name, err)
		}
	}
}

func TestThrottledRequestIsRetried(t *testing.T) {
	var requestCount atomic.Int32
	data, err := readFromHandler(t, func(response http.ResponseWriter, _ *http.Request) {
		if requestCount.Add(1) == 1 {
			response.WriteHeader(http.StatusServiceUnavailable)
		} else {
			writeRange(response, "2345")
		}
	})
	if string(data) != "2345" {
		t.Errorf("data = %q, error = %v", data, err)
	}
}

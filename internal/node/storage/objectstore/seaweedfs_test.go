//go:build s3

package objectstore

import (
	"context"
	"errors"
	"io/fs"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/s3test"
)

func TestS3Server(t *testing.T) {
	server := s3test.StartServer(t)
	neighbor := mustOpen(t, server.FormatURL("operator-10"))
	mustSucceed(t, neighbor.Put(t.Context(), "a/1", []byte("x")))
	checkAgainstMap(t, mustOpen(t, server.FormatURL("operator-1")))

	missing := mustOpen(t, strings.Replace(server.FormatURL(""), "s3://", "s3://missing-", 1))
	if _, err := missing.ReadRange(t.Context(), "a/1", 0, 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("missing bucket: error = %v, expected fs.ErrNotExist", err)
	}

	t.Setenv("AWS_SECRET_ACCESS_KEY", "wrong")
	if _, err := mustOpen(t, server.FormatURL("operator-10")).ReadRange(t.Context(), "a/1", 0, 1); err == nil || !strings.Contains(err.Error(), "SignatureDoesNotMatch") {
		t.Errorf("wrong secret: error = %v, expected SignatureDoesNotMatch", err)
	}

	mustSucceed(t, server.Process.Signal(syscall.SIGSTOP))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	var err error
	for err == nil { // The signal takes effect asynchronously.
		_, err = neighbor.ReadRange(ctx, "a/1", 0, 1)
	}
	if !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("paused server: error = %v, expected a timeout", err)
	}
}

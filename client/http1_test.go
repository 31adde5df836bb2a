package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"sync"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func TestPollsLeaveHTTP1ConnectionsForOtherCalls(t *testing.T) {
	const callCount = 1100
	var seenPaths sync.Map
	arrivals := make(chan struct{}, callCount+2)
	server := httptest.NewTLSServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if _, isSeen := seenPaths.LoadOrStore(request.URL.Path, true); !isSeen {
			arrivals <- struct{}{}
		}
		if request.URL.Query().Has("wait") {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, `{"status":"pending_approval"}`)
	}))
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := newClient(Config{URLs: []string{server.URL}, RootCAs: roots, Key: GenerateKey(), HedgeDelay: time.Hour, Timeout: api.MaxWait})
	if err != nil {
		t.Fatal(err)
	}
	defer c.Close()
	c.manifest = &cluster.Manifest{ShardCount: 1}
	ctx, cancel := context.WithTimeout(t.Context(), api.MaxWait)
	defer cancel()
	if _, err := c.GetPayment(ctx, "acme", "travel", "first", 0); err != nil {
		t.Fatal(err)
	}
	for index := range callCount {
		go func() { _, _ = c.GetPayment(ctx, "acme", "travel", fmt.Sprint("order-", index), api.MaxWait) }()
	}
	for count := range callCount + 1 {
		select {
		case <-arrivals:
		case <-ctx.Done():
			t.Fatalf("%d calls reached the server, expected %d", count, callCount+1)
		}
	}
}

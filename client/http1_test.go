package client

import (
	"context"
	"crypto/x509"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

func newHTTP1Client(t *testing.T, handler http.HandlerFunc) *Client {
	server := httptest.NewTLSServer(handler)
	t.Cleanup(server.Close)
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	c, err := newClient(Config{URLs: []string{server.URL}, RootCAs: roots, Key: GenerateKey(), HedgeDelay: time.Hour, Timeout: api.MaxWait})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	c.manifest = &cluster.Manifest{ShardCount: 1}
	return c
}

func TestPollsLeaveHTTP1ConnectionsForOtherCalls(t *testing.T) {
	const callCount = 1100
	var seenPaths sync.Map
	arrivals := make(chan struct{}, callCount+2)
	c := newHTTP1Client(t, func(writer http.ResponseWriter, request *http.Request) {
		if _, isSeen := seenPaths.LoadOrStore(request.URL.Path, true); !isSeen {
			arrivals <- struct{}{}
		}
		if request.URL.Query().Has("wait") {
			<-request.Context().Done()
		}
		fmt.Fprint(writer, `{"status":"pending_approval"}`)
	})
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

func TestPollWithoutAConnectionReturnsTheStatusAfterItsWait(t *testing.T) {
	var readCount atomic.Int32
	c := newHTTP1Client(t, func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Query().Has("wait") {
			t.Errorf("%s exceeds maxHTTP1PollCount", request.URL)
		}
		if strings.HasSuffix(request.URL.Path, "/order") && readCount.Add(1) == 1 {
			fmt.Fprint(writer, `{"status":"pending_approval"}`)
		} else {
			fmt.Fprint(writer, `{"status":"approved"}`)
		}
	})
	c.polls.usesHTTP1.Store(true)
	c.polls.count.Store(maxHTTP1PollCount)
	if payment, err := c.GetPayment(t.Context(), "acme", "travel", "order", 100*time.Millisecond); err != nil || payment.Status != api.StatusApproved {
		t.Errorf("GetPayment = %+v, %v, expected the status approved", payment, err)
	}
}

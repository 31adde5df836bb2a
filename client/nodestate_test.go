package client

import (
	"context"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"
)

// newClientOfHungNode returns a client whose only node passes each request to observeRequest and never answers it.
func newClientOfHungNode(t *testing.T, timeout time.Duration, observeRequest func(*http.Request)) *Client {
	server := httptest.NewTLSServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		observeRequest(request)
		<-t.Context().Done()
	}))
	t.Cleanup(server.Close)
	config := Config{URLs: []string{server.URL}, RootCAs: x509.NewCertPool(), HedgeDelay: time.Hour, Timeout: timeout}
	config.RootCAs.AddCert(server.Certificate())
	c, err := newClient(config)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func callHealthRoute(ctx context.Context, c *Client) error {
	return c.execute(ctx, &call{method: http.MethodGet, target: "/healthz", isPublic: true}, func(*response) error { return nil })
}

func TestCallRefreshesAnOldListOfNodes(t *testing.T) {
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	c := newClientOfHungNode(t, time.Hour, func(request *http.Request) {
		if request.URL.Path == "/v1/cluster" {
			cancel()
		}
	})
	c.refreshedAt.Store(new(time.Now().Add(-2 * maxDiscoveryInterval)))
	_ = callHealthRoute(ctx, c)
	if <-ctx.Done(); !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the client did not read /v1/cluster, although refreshedAt was older than maxDiscoveryInterval")
	}
}

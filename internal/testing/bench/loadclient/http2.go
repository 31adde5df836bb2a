package loadclient

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"time"

	"github.com/cuvane/cuvane/api"
)

// exchangeHTTP2 is exchange on the SDK's transport.
func (n *node) exchangeHTTP2(r *request) (response Response, leaderURL string, err error) {
	ctx, cancel := context.WithTimeout(context.Background(), r.timeout)
	defer cancel()
	outgoing, err := http.NewRequestWithContext(ctx, r.method, n.url+r.target, bytes.NewReader(r.body))
	if err != nil {
		return Response{}, "", err
	}
	for _, field := range r.headers {
		outgoing.Header[field.name] = []string{field.value}
	}
	sent := time.Now()
	incoming, err := n.http2.RoundTrip(outgoing, r.timeout)
	if err != nil {
		return Response{}, "", fmt.Errorf("%s: %w", n.url, err)
	}
	defer incoming.Body.Close()
	body, err := io.ReadAll(http.MaxBytesReader(nil, incoming.Body, maxResponseSize))
	if err != nil {
		return Response{}, "", fmt.Errorf("%s: %w", n.url, err)
	}
	return Response{Status: incoming.StatusCode, Body: body, Sent: sent, Received: time.Now()}, incoming.Header.Get(api.HeaderLeader), nil
}

package notify

import (
	"context"
	"log/slog"
	"net/http"
	"sync/atomic"
	"testing"
	"time"
)

func TestHangingEndpointsKeepWithinTheirConnections(t *testing.T) {
	const maxConnections, eventCount = 30, 2 * maxRunningDeliveries
	ctx, cancel := context.WithCancel(t.Context())
	var hangingCount atomic.Int64
	hang := func(*Message) int {
		hangingCount.Add(1)
		<-ctx.Done()
		return http.StatusOK
	}
	healthy := startReceiver(t, acceptAll)
	settings := writeConfig(t, formatEndpoint("first", startReceiver(t, hang).URL)+formatEndpoint("second", startReceiver(t, hang).URL)+formatEndpoint("acme", healthy.URL))
	service := &Service{Config: settings, Source: fakeSource{eventCount: eventCount}, StartedAt: eventTime, Logger: slog.New(slog.DiscardHandler), MaxConnections: maxConnections}
	result, startedAt := make(chan error), time.Now()
	go func() { result <- service.Run(ctx) }()
	waitUntil(t, "the healthy endpoint has all messages", func() bool { return healthy.distinctCount.Load() == eventCount })
	// Each timeout frees a connection for another request.
	if count, limit := hangingCount.Load(), int64(1+time.Since(startedAt)/requestTimeout)*maxConnections*2/3; count > limit {
		t.Errorf("the hanging endpoints have got %d requests, expected at most %d", count, limit)
	}
	cancel()
	must(0, <-result)
}

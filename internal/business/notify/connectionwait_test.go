package notify

import (
	"context"
	"log/slog"
	"net/http"
	"testing"
	"time"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestWaitForAConnectionUsesNoneOfTheTimeout(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	const eventCount = 8
	slow := startReceiver(t, func(*Message) int {
		time.Sleep(requestTimeout/eventCount + 100*time.Millisecond)
		return http.StatusOK
	})
	settings := writeConfig(t, formatEndpoint("acme", slow.URL))
	service := &Service{Config: settings, Source: fakeSource{eventCount: eventCount}, StartedAt: eventTime, Logger: slog.New(slog.DiscardHandler), MaxConnections: 1}
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- service.Run(ctx) }()
	waitUntil(t, "all messages are confirmed", func() bool { return readSavedSequence(settings, settings.Endpoints[0].getID()) == eventCount })
	if count := slow.attemptCount.Load(); count != eventCount {
		t.Errorf("the receiver got %d requests, expected %d", count, eventCount)
	}
	cancel()
	must(0, <-result)
}

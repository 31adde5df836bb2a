package notify

import (
	"context"
	"errors"
	"log/slog"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

type growingSource struct{ eventCount atomic.Uint64 }

func (s *growingSource) GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (*api.Page[api.Event], uint64, error) {
	return fakeSource{eventCount: s.eventCount.Load()}.GetAlertPage(ctx, business, cursor, wait)
}

// isDelayedByHangingAttempts reports whether a message has to wait for the timeout of earlier ones, whose attempts hang
// from the first or the second on.
func isDelayedByHangingAttempts(t *testing.T, isFirstAttemptRejected bool) bool {
	const hangingMessageCount, connectionCount = 4, 2
	var rejected sync.Map
	var hangingCount atomic.Int64
	ctx, cancel := context.WithCancel(t.Context())
	r := startReceiver(t, func(message *Message) int {
		if message.Data.Sequence > hangingMessageCount {
			return http.StatusOK
		}
		if _, isRetry := rejected.Swap(message.Data.Sequence, true); isRetry || !isFirstAttemptRejected {
			hangingCount.Add(1)
			<-ctx.Done()
		}
		return http.StatusInternalServerError
	})
	source, result := new(growingSource), make(chan error)
	source.eventCount.Store(hangingMessageCount)
	service := &Service{Config: writeConfig(t, formatEndpoint("acme", r.URL)), Source: source, StartedAt: eventTime, Logger: slog.New(slog.DiscardHandler), MaxConnections: connectionCount}
	go func() { result <- service.Run(ctx) }()
	defer func() { cancel(); must(0, <-result) }()
	waitUntil(t, "an attempt hangs", func() bool { return hangingCount.Load() > 0 })
	time.Sleep(4 * minRetryDelay) // All retries become due.
	source.eventCount.Add(1)
	waitUntil(t, "the message arrives, or all connections hang", func() bool { return r.distinctCount.Load() > 0 || hangingCount.Load() >= connectionCount })
	return r.distinctCount.Load() == 0
}

func TestHangingRetriesDelayNoLaterMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	if isDelayedByHangingAttempts(t, true) {
		t.Error("the retries use all connections")
	}
}

func TestHangingFirstAttemptsDelayNoLaterMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	t.Parallel()
	var violation error
	if isDelayedByHangingAttempts(t, false) {
		violation = errors.New("the first attempts use all connections")
	}
	knownbug.ExpectFailure(t, violation)
}

package notify

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

func TestNoNumberOfRejectedMessagesBlocksALaterOne(t *testing.T) {
	slowtest.SkipIfShort(t)
	const eventCount = 2 * (maxRunningDeliveries + maxFailedDeliveries)
	var isRepaired atomic.Bool
	r := startReceiver(t, func(message *Message) int {
		if message.Data.Sequence < eventCount && !isRepaired.Load() {
			return http.StatusForbidden
		}
		return http.StatusOK
	})
	settings := writeConfig(t, formatEndpoint("acme", r.URL))
	startService(t, settings, fakeSource{eventCount: eventCount})
	waitUntil(t, "the last message is delivered", func() bool { return r.distinctCount.Load() == 1 })
	isRepaired.Store(true)
	waitUntil(t, "the cursor is at the end", func() bool { return readSavedSequence(settings, "acme") == eventCount })
	if count := r.distinctCount.Load(); count != eventCount {
		t.Errorf("got %d distinct IDs, expected %d", count, eventCount)
	}
}

func TestRetryAfterBlocksNoLaterMessage(t *testing.T) {
	const eventCount = 2 * maxRunningDeliveries
	var attemptCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) {
		attemptCount.Add(1)
		writer.Header().Set("Retry-After", "3600")
		writer.WriteHeader(http.StatusServiceUnavailable)
	}))
	defer server.Close()
	startService(t, writeConfig(t, formatEndpoint("acme", server.URL)), fakeSource{eventCount: eventCount})
	waitUntil(t, "each message has had one attempt", func() bool { return attemptCount.Load() == eventCount })
}

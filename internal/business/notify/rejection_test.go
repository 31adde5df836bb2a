package notify

import (
	"net/http"
	"sync/atomic"
	"testing"
)

func TestNoNumberOfRejectedMessagesBlocksALaterOne(t *testing.T) {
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

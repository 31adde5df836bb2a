package notify

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// busySource has one more event at each poll.
type busySource struct{ eventCount *atomic.Uint64 }

func (s busySource) GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (*api.Page[api.Event], uint64, error) {
	return fakeSource{eventCount: s.eventCount.Add(1)}.GetAlertPage(ctx, business, cursor, wait)
}

func TestSteadyAlertsDoNotProlongADeferral(t *testing.T) {
	slowtest.SkipIfShort(t)
	const outageEventCount = 2 * (maxRunningDeliveries + maxFailedDeliveries)
	var isRepaired atomic.Bool
	r := startReceiver(t, func(message *Message) int {
		if message.Data.Sequence > outageEventCount {
			isRepaired.Store(true)
			time.Sleep(2 * minPollInterval) // Some attempt runs at every poll.
		}
		if !isRepaired.Load() {
			return http.StatusBadGateway
		}
		return http.StatusOK
	})
	settings, source := writeConfig(t, formatEndpoint("acme", r.URL)), busySource{new(atomic.Uint64)}
	source.eventCount.Store(outageEventCount)
	startService(t, settings, source)
	waitUntil(t, "the cursor passes the outage", func() bool { return readSavedSequence(settings, "acme") >= outageEventCount })
}

func TestEndOfADeferralRepeatsNoDeliveredMessage(t *testing.T) {
	slowtest.SkipIfShort(t)
	const eventCount = 4 * (maxRunningDeliveries + maxFailedDeliveries)
	var isRepaired atomic.Bool
	r := startReceiver(t, func(message *Message) int {
		if message.Data.Sequence%2 == 1 && !isRepaired.Load() {
			return http.StatusTooManyRequests
		}
		return http.StatusOK
	})
	settings := writeConfig(t, formatEndpoint("acme", r.URL))
	startService(t, settings, fakeSource{eventCount: eventCount})
	waitUntil(t, "every second message is delivered", func() bool { return r.distinctCount.Load() == eventCount/2 })
	isRepaired.Store(true)
	waitUntil(t, "the cursor is at the end", func() bool { return readSavedSequence(settings, "acme") == eventCount })
	// A restart interrupts the running retries, of which the endpoint may have accepted some.
	if distinctCount, count := r.distinctCount.Load(), r.acceptedCount.Load(); distinctCount != eventCount || count > eventCount+2*maxRunningRetries {
		t.Errorf("got %d distinct IDs in %d messages, expected %d and few repetitions", distinctCount, count, eventCount)
	}
}

package notify

import (
	"context"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

// busySource has one more event at each poll.
type busySource struct{ eventCount *atomic.Uint64 }

func (s busySource) GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (*api.Page[api.Event], uint64, error) {
	return fakeSource{eventCount: s.eventCount.Add(1)}.GetAlertPage(ctx, business, cursor, wait)
}

func TestSteadyAlertsDoNotProlongADeferral(t *testing.T) {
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

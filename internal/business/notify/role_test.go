package notify

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/testing/slowtest"
)

// approverSource omits all events from its first page, as for a key that becomes a reader afterwards.
type approverSource struct{ pageCount atomic.Int64 }

func (s *approverSource) GetAlertPage(ctx context.Context, business string, cursor api.EventCursor, wait time.Duration) (*api.Page[api.Event], uint64, error) {
	page, next, err := fakeSource{eventCount: 3}.GetAlertPage(ctx, business, cursor, wait)
	if s.pageCount.Add(1) == 1 {
		page.Items, page.IsPaymentsOnly = nil, true
	}
	return page, next, err
}

func TestPageOfAnApproverAdvancesOnlyACursorOfPayments(t *testing.T) {
	slowtest.SkipIfShort(t)
	for filter, expectedCount := range map[string]int64{"": 3, `events = ["payment.refused", "cap.warning"]`: 3, `events = ["payment.refused"]`: 0} {
		r := startReceiver(t, acceptAll)
		settings := writeConfig(t, formatEndpoint("acme", r.URL)+filter)
		stop := startService(t, settings, new(approverSource))
		waitUntil(t, "the cursor is at the end", func() bool { return readSavedSequence(settings, "acme") == 3 })
		if stop(); r.distinctCount.Load() != expectedCount {
			t.Errorf("filter %q: got %d messages, expected %d", filter, r.distinctCount.Load(), expectedCount)
		}
	}
}

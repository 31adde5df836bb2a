package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// A recovery's events have the time of the last surviving entry, however old that is.
func TestEventsSinceATimeIncludeThoseOfALaterRecovery(t *testing.T) {
	f := newFixture(t)
	f.reserve("open", 300)
	f.now += (30 * time.Hour).Milliseconds()
	before := time.UnixMilli(f.now)
	f.recoverShard(logformat.Recovery{})
	first := must(f.openLister(admin1.key).ListAlerts(api.EventCursor{Since: before}, 10)).Items
	expectEqual(t, "events since before the recovery", len(first), 2)
	expectEqual(t, "the freeze and the failure", []any{first[0].Change.LostSince.IsZero(), first[1].Payment.Status}, []any{false, api.StatusFailed})
	between := time.UnixMilli(f.now + 1)
	expectEqual(t, "events since after it", len(must(f.openLister(admin1.key).ListAlerts(api.EventCursor{Since: between}, 10)).Items), 0)

	f.recoverShard(logformat.Recovery{})
	both := must(f.openLister(admin1.key).ListAlerts(api.EventCursor{Since: before}, 10)).Items
	expectEqual(t, "recovery_id of the first freeze", both[0].RecoveryID, first[0].RecoveryID)
	expectEqual(t, "the second has a later one", both[2].RecoveryID > both[0].RecoveryID, true)
}

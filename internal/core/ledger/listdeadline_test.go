package ledger

import (
	"fmt"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestLatePageOfEvictedEventsEndsEarlyAndMakesProgress(t *testing.T) {
	const paymentCount = 10
	f := newFixture(t)
	for i := range paymentCount {
		f.finish(f.reserve(fmt.Sprint("p", i), 1))
	}
	evicting, _ := f.replayWithEvictions()
	lister := must(evicting.OpenLister(admin1.key, "acme", f.now))
	lister.IsLate = func() bool { return true }
	expectEqual(t, "audit records", len(must(lister.ListAuditRecords(0, 100)).Records), 1)
	expectEqual(t, "events", len(must(lister.ListEvents(1, 100)).Items), 1)
	for _, filter := range []api.PaymentFilter{{}, {Wallet: "w"}} {
		itemCount, cursor := 0, ""
		for pageCount := 0; pageCount == 0 || cursor != ""; pageCount++ {
			page := must(lister.ListPayments(filter, cursor, 100))
			if itemCount, cursor = itemCount+len(page.Items), page.NextCursor; len(page.Items) > 1 || pageCount > 3*paymentCount {
				t.Fatalf("page %d of filter %+v has %d items, expected at most one in each of a few pages", pageCount, filter, len(page.Items))
			}
		}
		expectEqual(t, "payments", itemCount, paymentCount)
	}
}

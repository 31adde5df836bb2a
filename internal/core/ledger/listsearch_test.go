package ledger

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
)

func TestLateSearchForUntilContinuesOnTheNextPage(t *testing.T) {
	const paymentCount = 20
	f := newFixture(t)
	var times []int64
	for i := range paymentCount {
		f.now += time.Hour.Milliseconds()
		times = append(times, f.now)
		f.finish(f.reserve(fmt.Sprint("p", i), 1))
	}
	evicting, _ := f.replayWithEvictions()
	lister := must(evicting.OpenLister(admin1.key, "acme", f.now))
	lister.IsLate = func() bool { return true }
	searchPageCount := 0
	for expectedCount, until := range times {
		for _, wallet := range []string{"", "w"} {
			itemCount, cursor := 0, ""
			for pageCount := 0; pageCount == 0 || cursor != "" && pageCount < 5*paymentCount; pageCount++ {
				page := must(lister.ListPayments(api.PaymentFilter{Wallet: wallet, Until: time.UnixMilli(until)}, cursor, 100))
				if itemCount, cursor = itemCount+len(page.Items), page.NextCursor; strings.HasPrefix(cursor, "s") {
					searchPageCount++
				}
			}
			if itemCount != expectedCount || cursor != "" {
				t.Errorf("wallet %q has %d payments before number %d, and cursor %q remains", wallet, itemCount, expectedCount, cursor)
			}
		}
	}
	if searchPageCount < paymentCount {
		t.Errorf("%d pages have ended in the search, expected several for each list", searchPageCount)
	}
	if _, err := lister.ListPayments(api.PaymentFilter{}, "s1", 100); err == nil {
		t.Error("a list without until has accepted the cursor of a search")
	}
}

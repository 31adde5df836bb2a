package ledger

import (
	"slices"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func TestPagesListEachDiscardedChangeOnce(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	var expectedIDs []string
	proposeEdits := func() {
		for increment := range api.Amount(5) {
			pending := f.expect(f.editWallet(func(p *api.WalletPolicy) { p.DailyCap += increment + 1 }), "pending").Pending
			expectedIDs = append(expectedIDs, pending.ID.String())
		}
	}
	proposeEdits()
	f.expect(f.call(admin1, "POST", "/wallets/w/freeze", nil), "ok") // It supersedes the first edits, and the others expire.
	proposeEdits()
	f.advance(record.ProposalLifetime * time.Millisecond)
	slices.Sort(expectedIDs)
	listPage := func(caller actor, cursor string, limit int) (api.Page[api.DiscardedChange], error) {
		lister := must(f.OpenLister(caller.key, "acme", f.now))
		defer lister.Close()
		return lister.ListDiscardedChanges(cursor, limit)
	}
	for limit := 1; limit <= len(expectedIDs)+1; limit++ {
		var ids []string
		for cursor := ""; ; {
			page := must(listPage(admin1, cursor, limit))
			expectEqual(t, "page is within its limit", len(page.Items) <= limit, true)
			for _, change := range page.Items {
				ids = append(ids, change.ID.String())
			}
			if cursor = page.NextCursor; cursor == "" {
				break
			}
		}
		expectEqual(t, "IDs", ids, expectedIDs)
	}
	expectEqual(t, "result for an invalid cursor", summarizeError(getError(listPage(admin1, "xy", 1))), "invalid_request")
	expectEqual(t, "result for an approver", summarizeError(getError(listPage(approver1, "", 1))), "forbidden")
}

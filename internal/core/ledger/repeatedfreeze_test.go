package ledger

import (
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func (f *fixture) listRepeatedFreezes(caller actor) (freezes []api.RepeatedFreeze, err error) {
	lister := must(f.OpenLister(caller.key, "acme", f.now))
	defer lister.Close()
	for cursor := ""; ; {
		page, err := lister.ListRepeatedFreezes(cursor, 1)
		if freezes, cursor = append(freezes, page.Items...), page.NextCursor; err != nil || cursor == "" {
			return freezes, err
		}
	}
}

func TestLatestRepeatedFreezeOfEachAdminIsListed(t *testing.T) {
	for version, expectedCount := range map[logformat.EntryVersion]int{logformat.EntryVersion5: 0, logformat.EntryVersion6: 3} {
		f := newFixtureOfVersion(t, version)
		latestTimes := make(map[api.RepeatedFreeze]time.Time)
		sendFreeze := func(admin actor, wallet, path string) {
			f.advance(time.Second)
			f.expect(f.call(admin, "POST", path, nil), "ok")
			latestTimes[api.RepeatedFreeze{Wallet: wallet, Admin: admin.key}] = record.ConvertTime(f.now)
		}
		sendFreeze(admin1, "", "/freeze")
		sendFreeze(admin1, "w", "/wallets/w/freeze")
		expectEqual(t, "count after the first freezes", len(must(f.listRepeatedFreezes(admin1))), 0)
		sendFreeze(admin2, "", "/freeze")
		for _, admin := range []actor{admin2, admin1, admin1} {
			sendFreeze(admin, "w", "/wallets/w/freeze")
		}
		f.expect(f.call(platform, "POST", "/freeze", nil), "ok")
		freezes := must(f.listRepeatedFreezes(admin1))
		expectEqual(t, "count", len(freezes), expectedCount)
		for _, freeze := range freezes {
			expectEqual(t, "time", freeze.Time, latestTimes[api.RepeatedFreeze{Wallet: freeze.Wallet, Admin: freeze.Admin}])
		}
		expectEqual(t, "result for an approver", summarizeError(getError(f.listRepeatedFreezes(approver1))), "forbidden")
	}
}

func TestDiscardedEditKeepsItsContentUntilItIsSentAgain(t *testing.T) {
	f := newFixture(t)
	f.confirmKeys(admin2)
	f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
	proposeUnfreeze := func() api.Hash {
		f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
		f.advance(time.Second)
		return f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Frozen = false }), "pending").Pending.ID
	}
	getDiscarded := func(id api.Hash) (*api.DiscardedChange, error) {
		lister := must(f.OpenLister(admin1.key, "acme", f.now))
		defer lister.Close()
		return lister.GetDiscardedChange(id.String())
	}
	id := proposeUnfreeze()
	f.expect(f.call(admin2, "POST", "/wallets/w/freeze", nil), "ok")
	discarded := must(getDiscarded(id))
	expectEqual(t, "proposer", discarded.Proposer, admin1.key)
	expectEqual(t, "ID of the content", record.NewWalletChange("acme", "w", discarded.WalletPolicy).ID, id)
	expectEqual(t, "ID of the second proposal", proposeUnfreeze(), id)
	expectEqual(t, "result while it is pending", summarizeError(getError(getDiscarded(id))), "not_found")
}

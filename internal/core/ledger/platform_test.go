package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestPlatformOnlyFreezes(t *testing.T) {
	f, lifted := newFixture(t), newBusinessPolicy()
	f.expect(f.call(unauthorized, "POST", "/freeze", nil), "forbidden")
	f.expect(f.call(platform, "POST", "/wallets/w/freeze", nil), "forbidden")
	freeze := f.sign(platform, "POST", "/freeze", nil)
	expectEqual(t, "answer", f.submit(freeze).Freeze, &api.BusinessFreeze{Version: 2, Frozen: true})
	f.expect(f.reserve("frozen", 1), "business_frozen")
	lifted.Version, lifted.FreezeID = 3, must(f.GetBusiness(admin1.key, "acme", f.now)).FreezeID
	f.expect(f.call(platform, "PUT", "", lifted), "forbidden")
	f.expect(f.call(platform, "POST", "/wallets/w/close", nil), "forbidden")
	f.expect(f.call(platform, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}), "forbidden")
	f.expect(f.call(admin1, "PUT", "", lifted), "ok")
	f.expect(f.submit(freeze), "version_conflict")
}

func TestPlatformListsBusinesses(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(platform, "PUT", "2", newBusinessPolicy()), "ok")
	f.expect(f.call(platform, "POST", "2/freeze", nil), "ok")
	lister := f.openLister(platform.key)
	first := must(lister.ListBusinesses("", 1))
	expectEqual(t, "first page", first.Items, []api.BusinessSummary{{ID: "acme"}})
	expectEqual(t, "second page", must(lister.ListBusinesses(first.NextCursor, 1)), api.Page[api.BusinessSummary]{Items: []api.BusinessSummary{{ID: "acme2", Frozen: true}}})
	_, err := f.openLister(admin1.key).ListBusinesses("", 1)
	expectEqual(t, "an admin's result", summarizeError(err), "forbidden")
}

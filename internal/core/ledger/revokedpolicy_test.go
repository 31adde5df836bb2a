package ledger

import (
	"slices"
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestRevocationBeyondTheQuotaStoresNoWholePolicy(t *testing.T) {
	for _, isEdited := range []bool{true, false} { // Otherwise the last stored policy is in a creation.
		f := newFixture(t)
		f.mirror = nil // The test charges the primary instead of sending that many bytes.
		if isEdited {
			f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Payees = listDistinctPayees(1000) }), "ok")
		}
		b := f.store.LoadBusiness("acme")
		f.addChangeBytes(b, nil, 2*MaxChangeBytesPerDay)
		f.addChangeBytes(b, makeReserveOwner(admin1.key, urgencyRemoval), UrgentChangeBytes)
		var expected, inHistory, inEvents []api.WalletPolicy
		for _, key := range []api.Key{agent2.key, agent1.key} {
			f.expect(f.call(admin1, "POST", "/agent-rotations", api.AgentRotation{OldKey: key, Wallets: []string{"w"}}), "ok")
			b = f.store.LoadBusiness("acme")
			if _, size := f.store.LoadEvent(b, b.EventCount); size > recordOverhead {
				t.Errorf("the event of the derived policy has %d bytes", size)
			}
			expected = append(expected, f.store.LoadWallet(b, "w").Policy.WalletPolicy)
		}
		lister := must(f.OpenLister(admin1.key, "acme", f.now))
		for _, change := range slices.Backward(must(lister.ListHistory("w", "", "", 2)).Items) {
			inHistory = append(inHistory, *change.WalletPolicy)
		}
		for _, event := range must(lister.ListEvents(0, api.MaxPageSize)).Items {
			if event.Change != nil && event.Change.Cause != (api.Hash{}) {
				inEvents = append(inEvents, *event.Change.WalletPolicy)
			}
		}
		expectEqual(t, "history, events and error", []any{inHistory, inEvents, lister.Close()}, []any{expected, expected, nil})
	}
}

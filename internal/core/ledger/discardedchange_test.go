package ledger

import (
	"strings"
	"testing"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
)

func (f *fixture) getDiscardedChange(caller actor, idPrefix string) (*api.DiscardedChange, error) {
	lister := must(f.OpenLister(caller.key, "acme", f.now))
	defer lister.Close()
	return lister.GetDiscardedChange(idPrefix)
}

func TestDiscardedChangeKeepsItsReason(t *testing.T) {
	sendTwice := func(path string, document any) func(*fixture) {
		return func(f *fixture) {
			f.call(admin1, "POST", path, document)
			f.expect(f.call(admin2, "POST", path, document), "ok")
		}
	}
	expire := func(f *fixture) { f.advance(record.ProposalLifetime * time.Millisecond) }
	for name, c := range map[string]struct {
		discard func(*fixture)
		reason  api.DiscardReason
		version uint64
	}{
		"edit": {func(f *fixture) {
			other := f.editWallet(func(p *api.WalletPolicy) { p.DailyCap++ }).Pending
			f.expect(f.call(admin2, "PUT", "/wallets/w/policy", other.WalletPolicy), "ok")
			expectEqual(f.t, "result for the change in effect", summarizeError(getError(f.getDiscardedChange(admin1, other.ID.String()))), "not_found")
		}, api.DiscardSuperseded, 3},
		"rotation":        {sendTwice("/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: []string{"w"}}), api.DiscardSuperseded, 3},
		"closure":         {sendTwice("/wallets/w/close", nil), api.DiscardSuperseded, 3},
		"repeated freeze": {sendTwice("/wallets/w/freeze", nil), api.DiscardFreeze, 0},
		"expiry":          {expire, api.DiscardExpired, 0},
		"removal after the expiry": {func(f *fixture) {
			expire(f)
			f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		}, api.DiscardExpired, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t)
			f.confirmKeys(admin2)
			f.editBusiness(func(p *api.BusinessPolicy) { p.AdminQuorum = 2 })
			f.call(admin1, "POST", "/wallets/w/freeze", nil)
			pending := f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Frozen = false }), "pending").Pending
			id := pending.ID
			expectEqual(t, "result while pending", summarizeError(getError(f.getDiscardedChange(admin1, id.String()))), "not_found")
			c.discard(f)
			expected := &api.DiscardedChange{
				ID: id, Kind: api.ChangeWalletPolicy, Wallet: "w", Reason: c.reason, Version: c.version, Time: record.ConvertTime(f.now),
			}
			if name != "expiry" { // No entry has ended that change yet.
				expected.Proposer, expected.WalletPolicy = admin1.key, pending.WalletPolicy
			}
			for _, idPrefix := range []string{id.String(), strings.ToUpper(id.String()[:25])} {
				expectEqual(t, "change", must(f.getDiscardedChange(admin1, idPrefix)), expected)
			}
			for idPrefix, code := range map[string]string{
				"000000": "not_found", "": "invalid_request", "xy": "invalid_request", id.String() + "00": "invalid_request",
			} {
				expectEqual(t, "result for "+idPrefix, summarizeError(getError(f.getDiscardedChange(admin1, idPrefix))), code)
			}
			expectEqual(t, "result for an approver", summarizeError(getError(f.getDiscardedChange(approver1, id.String()))), "forbidden")
		})
	}
}

package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestDerivedPolicyHasTheSendersOfItsCause(t *testing.T) {
	f, ids := newFixture(t), listIDs("v", 19)
	f.createWallets(newWalletPolicy(), ids...)
	f.expect(f.call(admin2, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent1.key, Wallets: ids}), "ok")
	f.expect(f.call(admin3, "POST", "/agent-rotations", api.AgentRotation{OldKey: agent2.key, Wallets: ids}), "ok")
	f.expect(f.call(admin1, "POST", "/wallets/"+ids[0]+"/close", nil), "ok")
	lister, senderByVersion, derivedCount := f.openLister(admin1.key), map[uint64]actor{2: admin2, 3: admin3, 4: admin1}, 0
	for _, walletID := range append(ids, "") {
		for _, change := range collectPages(func(cursor string) (api.Page[api.Change], error) { return lister.ListHistory(walletID, "", cursor, 7) }) {
			if change.WalletPolicy != nil {
				derivedCount++
				expectEqual(t, "senders and quorum", []any{change.SentBy, change.Required}, []any{listKeys(senderByVersion[change.WalletPolicy.Version]), 1})
			}
		}
	}
	expectEqual(t, "derived policies", derivedCount, 2*(2*len(ids)+1))
}

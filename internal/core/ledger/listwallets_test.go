package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
)

func TestWalletPageEndsBeforeALargePolicy(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "a")), "ok")
	f.editWallet(func(p *api.WalletPolicy) {
		for i := range 6000 {
			payee := newPayee(1)
			payee.Bytes[10], payee.Bytes[11], payee.Bytes[12] = byte(i), byte(i>>8), ^payee.Bytes[12]
			p.Payees = append(p.Payees, payee)
		}
	})
	page := must(f.openLister(admin1.key).ListAllWallets("", "", "", 50))
	expectEqual(t, "cursor for limit 50", page.NextCursor, "w")
	expectEqual(t, "first wallet at the cursor", must(f.openLister(admin1.key).ListAllWallets("", "", "w", 50)).Items[0].ID, "w")
	expectEqual(t, "cursor for limit 100", must(f.openLister(admin1.key).ListAllWallets("", "", "", 100)).NextCursor, "")
}

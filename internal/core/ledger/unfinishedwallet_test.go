package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestRecoveryMarksWalletsWithoutAnAddress(t *testing.T) {
	f := newFixture(t)
	f.expect(f.call(admin1, "POST", "/wallets", newCreation(newWalletPolicy(), "unfinished")), "ok")
	f.applyApprovedFreeze(2, 2, 7)
	f.sendKeyMessages(f.meta.LastKeyBatch, logformat.KeyDealing, 1, 2, 3)
	f.sendKeyMessages(f.meta.LastKeyBatch, logformat.KeyConfirmation, 1, 2, 3)
	f.createWallets(newWalletPolicy(), "later")
	for id, expected := range map[string]bool{"w": false, "unfinished": true, "later": false} {
		expectEqual(t, "address_may_have_changed of "+id, must(f.GetWallet(admin1.key, "acme", id, f.now)).AddressMayHaveChanged, expected)
	}
}

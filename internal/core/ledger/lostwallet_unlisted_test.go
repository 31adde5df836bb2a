package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

// The wallet's latest policy lists the payee, which may have been unlisted at the lost payment.
func TestLostPaymentOfARecreatedWalletCountsAsUnlisted(t *testing.T) {
	for _, isBusinessLost := range []bool{false, true} {
		f := newEmptyFixture(t, 1)
		if isBusinessLost {
			f.recoverShard(logformat.Recovery{})
		}
		f.expect(f.call(platform, "PUT", "", newBusinessPolicy()), "ok")
		if !isBusinessLost {
			f.recoverShard(logformat.Recovery{})
		}
		document, lost := newWalletPolicy(), newLostPayment("lost", 50)
		document.UnlistedPayees = &api.UnlistedPayees{PerPaymentLimit: 50, DailyCap: 50}
		f.createWallets(document, "w")
		f.expect(f.call(admin1, "POST", "/freeze", nil), "ok")
		f.expect(f.reconcile(lost), "ok")
		f.expectUnlistedBudget(50, 0)
		lost.IsUnlistedPayee = new(false)
		f.expect(f.reconcile(lost), "ok")
		f.expectUnlistedBudget(0, 0)
	}
}

func TestPayeeThatWasListedBetweenTwoRecoveriesCountsAsListedInTheSecond(t *testing.T) {
	f, second := newFixture(t), newLostPayment("second", 7)
	f.editScopedCaps(func(p *api.WalletPolicy) {
		p.Payees, p.UnlistedPayees = []api.Address{newPayee(0)}, &api.UnlistedPayees{PerPaymentLimit: 50, DailyCap: 50}
	})
	f.recoverShard(logformat.Recovery{})
	f.reconcileAndUnfreeze(newLostPayment("first", 5))
	second.Payee = newPayee(1)
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(0), second.Payee} })
	f.recoverShard(logformat.Recovery{})
	f.expect(f.reconcile(second), "ok")
	f.expectUnlistedBudget(0, 0)
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = []api.Address{newPayee(0)} })
	f.reconcileAndUnfreeze()
	f.expectUnlistedBudget(7, 0)
}

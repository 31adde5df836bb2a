package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
	"github.com/cuvane/cuvane/internal/testing/knownbug"
)

// The lost log added the payee and then paid it, and the line has no unlisted_payee.
func TestLostPaymentToAPayeeOfALostEditUsesNoUnlistedCap(t *testing.T) {
	f, lost := newFixture(t), newLostPayment("lost", 100)
	lost.Payee = newPayee(unlistedPayee + 1)
	f.setUnlistedPayees(&api.UnlistedPayees{PerPaymentLimit: 100, DailyCap: 100})
	f.recoverShard(logformat.Recovery{})
	f.editScopedCaps(func(p *api.WalletPolicy) { p.Payees = append(p.Payees, lost.Payee) })
	f.reconcileAndUnfreeze(lost)
	knownbug.ExpectFailure(t, compareSummary(f.pay(agent1, "allowed", unlistedPayee, 1), "signing"))
}

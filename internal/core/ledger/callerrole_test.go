package ledger

import (
	"testing"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/logformat"
)

func TestPreparerFindsTheRoleOfACaller(t *testing.T) {
	f := newFixture(t)
	f.expect(f.editWallet(func(p *api.WalletPolicy) { p.Agents = listKeys(agent1) }), "ok")
	for name, test := range map[string]struct {
		caller           actor
		kind             logformat.RequestKind
		business, wallet string
		expected         bool
	}{
		"an agent's payment":           {agent1, logformat.PutPayment, "acme", "w", true},
		"an agent's cancellation":      {agent1, logformat.CancelPayment, "acme", "w", true},
		"an admin's freeze":            {admin1, logformat.FreezeWallet, "acme", "w", true},
		"an approver's decision":       {approver1, logformat.DecidePayment, "acme", "w", true},
		"the platform's freeze":        {platform, logformat.FreezeBusiness, "acme", "", true},
		"a removed agent's payment":    {agent2, logformat.PutPayment, "acme", "w", false},
		"an admin's payment":           {admin1, logformat.PutPayment, "acme", "w", false},
		"a payment of another wallet":  {agent1, logformat.PutPayment, "acme", "missing", false},
		"a freeze of another business": {admin1, logformat.FreezeBusiness, "missing", "", false},
		"a stranger's freeze":          {unauthorized, logformat.FreezeWallet, "acme", "w", false},
	} {
		request := &logformat.Request{Kind: test.kind, Business: test.business, Wallet: test.wallet}
		request.Key, request.Timestamp = test.caller.key, f.now
		expectEqual(t, name, f.GetPreparer().HasRole(request), test.expected)
	}
}

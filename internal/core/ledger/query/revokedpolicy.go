package query

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/ledger/record"
	"github.com/cuvane/cuvane/internal/core/ledger/state"
)

// restoreContent calls DeriveContent if event's change needs it. It reads at most one event for each agent of the
// wallet's last stored policy.
func (r *Lister) restoreContent(b *state.Business, event *record.Event) {
	c := event.Change
	if c.RevokedAgent == nil {
		return
	}
	var agents []api.Key
	for event.Change.RevokedAgent != nil {
		agents = append(agents, *event.Change.RevokedAgent)
		if event = r.readEvent(b, event.Links.InWallet); event == nil || event.Change == nil || len(agents) > api.MaxAgents {
			r.store.Fail(fmt.Errorf("load the policy before change %s: %w", c.ID, state.ErrMissingKey))
			return
		}
	}
	stored := r.store.DescribeChange(event.Change, event.Time)
	previous := stored.WalletPolicy
	if index := slices.IndexFunc(stored.Wallets, func(created api.NewWallet) bool { return created.ID == c.Wallet }); index >= 0 {
		previous = &stored.Wallets[index].Policy
	}
	for _, agent := range slices.Backward(agents[1:]) {
		previous = record.RevokeAgent(previous, agent)
	}
	if err := c.DeriveContent(b.ID, previous); err != nil {
		r.store.Fail(err)
	}
	r.spend(len(agents)*pointReadCost, len(c.Content))
}

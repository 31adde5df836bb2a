package ledger

import (
	"fmt"
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// DeriveContent gives a change with RevokedAgent its policy, which follows from the wallet's previous one.
func (c *ChangeRecord) DeriveContent(businessID string, previous *api.WalletPolicy) error {
	if document := revokeAgent(previous, *c.RevokedAgent); document != nil {
		if derived := newWalletChange(businessID, c.Wallet, document); derived.ID == c.ID {
			c.content = derived.content
			return nil
		}
	}
	return fmt.Errorf("revoking agent %s of wallet %.160q does not give the policy of change %s", *c.RevokedAgent, c.Wallet, c.ID)
}

// revokeAgent returns nil if document is nil or lacks agent.
func revokeAgent(document *api.WalletPolicy, agent api.Key) *api.WalletPolicy {
	if document == nil {
		return nil
	}
	return (&policy.Wallet{WalletPolicy: *document}).DeriveRotated(&api.AgentRotation{OldKey: agent})
}

// restoreContent calls DeriveContent if event's change needs it. It reads at most one event for each agent of the
// wallet's last stored policy.
func (r *Lister) restoreContent(b *business, event *Event) {
	c := event.Change
	if c.RevokedAgent == nil {
		return
	}
	var agents []api.Key
	for event.Change.RevokedAgent != nil {
		agents = append(agents, *event.Change.RevokedAgent)
		if event = r.readEvent(b, event.links.inWallet); event == nil || event.Change == nil || len(agents) > api.MaxAgents {
			r.fail(fmt.Errorf("load the policy before change %s: %w", c.ID, errMissingKey))
			return
		}
	}
	stored := r.describeChange(event.Change, event.Time)
	previous := stored.WalletPolicy
	if index := slices.IndexFunc(stored.Wallets, func(created api.NewWallet) bool { return created.ID == c.Wallet }); index >= 0 {
		previous = &stored.Wallets[index].Policy
	}
	for _, agent := range slices.Backward(agents[1:]) {
		previous = revokeAgent(previous, agent)
	}
	if err := c.DeriveContent(b.id, previous); err != nil {
		r.fail(err)
	}
	r.spend(len(agents)*pointReadCost, len(c.content))
}

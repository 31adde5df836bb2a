package record

import (
	"fmt"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/policy"
)

// DeriveContent gives a change with RevokedAgent its policy, which follows from the wallet's previous one.
func (c *Change) DeriveContent(businessID string, previous *api.WalletPolicy) error {
	if document := RevokeAgent(previous, *c.RevokedAgent); document != nil {
		if derived := NewWalletChange(businessID, c.Wallet, document); derived.ID == c.ID {
			c.Content = derived.Content
			return nil
		}
	}
	return fmt.Errorf("revoking agent %s of wallet %.160q does not give the policy of change %s", *c.RevokedAgent, c.Wallet, c.ID)
}

// RevokeAgent returns nil if document is nil or lacks agent.
func RevokeAgent(document *api.WalletPolicy, agent api.Key) *api.WalletPolicy {
	if document == nil {
		return nil
	}
	return (&policy.Wallet{WalletPolicy: *document}).DeriveRotated(&api.AgentRotation{OldKey: agent})
}

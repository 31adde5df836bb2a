package ledger

import "github.com/cuvane/cuvane/api"

// ComputeChangeID returns the ID that a change's content determines, or zero if it lacks its content.
// An admin who co-signs a change by ID checks with it that a node has not swapped the content.
func ComputeChangeID(businessID string, change *api.Change) api.Hash {
	switch {
	case change.Kind == api.ChangeBusinessPolicy && change.BusinessPolicy != nil:
		return newBusinessChange(businessID, change.BusinessPolicy).ID
	case change.Kind == api.ChangeWalletPolicy && change.WalletPolicy != nil:
		return newWalletChange(businessID, change.Wallet, change.WalletPolicy).ID
	case change.Kind == api.ChangeCreateWallets:
		return newCreationChange(businessID, change.Wallets).ID
	}
	return api.Hash{}
}

package review

import (
	"slices"

	"github.com/cuvane/cuvane/api"
)

// DiscardsEdit reports whether the cluster discards pending when change takes effect.
func DiscardsEdit(change, pending *api.Change) bool {
	switch {
	case pending.ID == change.ID:
		return false
	case pending.BusinessPolicy != nil:
		return change.BusinessPolicy != nil
	case pending.WalletPolicy == nil:
		return false
	case change.Batch != nil:
		return slices.Contains(change.Batch.Close, pending.Wallet)
	case change.Rotation != nil:
		return slices.Contains(change.Rotation.Wallets, pending.Wallet)
	}
	return change.Wallet == pending.Wallet && (change.WalletPolicy != nil || change.Kind == api.ChangeCloseWallet)
}

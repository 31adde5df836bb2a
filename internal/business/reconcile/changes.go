package reconcile

import (
	"iter"
	"slices"

	"github.com/cuvane/cuvane/api"
)

// UseChanges makes s answer from changes, which are all of the business's, oldest first. s.Wallets then supplies only addresses.
func (s *Source) UseChanges(changes []api.Change) {
	wallets, histories := make(map[string]api.Wallet), make(map[string][]api.Change)
	for _, change := range changes {
		for i, created := range change.Wallets {
			if histories[created.ID] == nil {
				wallets[created.ID] = api.Wallet{ID: created.ID, Chain: created.Chain, Policy: created.Policy}
				histories[created.ID] = []api.Change{{Kind: change.Kind, Wallets: change.Wallets[i : i+1]}}
			}
		}
		if w := wallets[change.Wallet]; change.WalletPolicy != nil {
			w.Policy = *change.WalletPolicy
			wallets[w.ID], histories[w.ID] = w, append(histories[w.ID], change)
		}
	}
	s.Wallets = addAddresses(wallets, s.Wallets)
	s.ListHistory = func(walletID string, kind api.ChangeKind) iter.Seq2[api.Change, error] {
		selected := changes
		if walletID != "" {
			selected = histories[walletID]
		}
		return func(yield func(api.Change, error) bool) {
			for _, change := range slices.Backward(selected) {
				if (kind == "" || change.Kind == kind) && !yield(change, nil) {
					return
				}
			}
		}
	}
}

// addAddresses yields each of wallets, with its address if listed has that.
func addAddresses(wallets map[string]api.Wallet, listed iter.Seq2[api.Wallet, error]) iter.Seq2[api.Wallet, error] {
	return func(yield func(api.Wallet, error) bool) {
		for item, err := range listed {
			if err != nil {
				yield(item, err)
				return
			}
			if w, exists := wallets[item.ID]; exists {
				w.Address, w.AddressMayHaveChanged = item.Address, item.AddressMayHaveChanged
				wallets[w.ID] = w
			}
		}
		for _, w := range wallets {
			if !yield(w, nil) {
				return
			}
		}
	}
}

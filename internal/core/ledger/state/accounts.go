package state

import (
	"slices"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain"
)

// MaxCachedPayeeCount keeps the search linear and the cache at 1 KiB.
const MaxCachedPayeeCount = 16

// accountCache holds results of chain.Chain.DeriveAccount for one wallet, because a derivation costs
// more than the rest of an evaluation.
type accountCache struct {
	own    chain.Account
	Payees []payeeAccount
	// oldestIndex is the entry of payees to replace next.
	oldestIndex int
}

type payeeAccount struct {
	owner   [32]byte
	account chain.Account
}

// MakeTransfer returns the transfer that intent describes.
func (w *Wallet) MakeTransfer(intent *api.Intent) chain.Transfer {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.makeTransfer(intent)
}

func (w *Wallet) makeTransfer(intent *api.Intent) chain.Transfer {
	transfer := chain.Transfer{Wallet: w.Address, Payee: intent.Payee, Amount: intent.Amount}
	if w.IsReady() && intent.Payee.Chain == w.Address.Chain {
		if w.Accounts.own == (chain.Account{}) {
			w.Accounts.own = w.Chain.DeriveAccount(w.Address)
		}
		if transfer.Source = w.Accounts.own; transfer.Source != (chain.Account{}) { // Otherwise the chain has no accounts.
			transfer.Destination = w.findPayeeAccount(intent.Payee)
		}
	}
	return transfer
}

func (w *Wallet) findPayeeAccount(payee api.Address) chain.Account {
	c := &w.Accounts
	if index := slices.IndexFunc(c.Payees, func(p payeeAccount) bool { return p.owner == payee.Bytes }); index >= 0 {
		return c.Payees[index].account
	}
	derived := payeeAccount{payee.Bytes, w.Chain.DeriveAccount(payee)}
	if len(c.Payees) < MaxCachedPayeeCount {
		c.Payees = append(c.Payees, derived)
	} else {
		c.Payees[c.oldestIndex], c.oldestIndex = derived, (c.oldestIndex+1)%MaxCachedPayeeCount
	}
	return derived.account
}

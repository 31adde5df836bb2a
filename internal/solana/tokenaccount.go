package solana

import (
	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/chain"
)

// DeriveAccount returns the owner's associated USDC account.
func (*Chain) DeriveAccount(owner api.Address) chain.Account {
	return chain.Account(deriveTokenAccount(owner.Bytes))
}

// completeTransfer derives the accounts that transfer lacks.
func (s *Chain) completeTransfer(transfer *chain.Transfer) {
	if transfer.Source == (chain.Account{}) {
		transfer.Source = s.DeriveAccount(transfer.Wallet)
	}
	if transfer.Destination == (chain.Account{}) {
		transfer.Destination = s.DeriveAccount(transfer.Payee)
	}
}

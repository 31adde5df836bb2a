package client

import "github.com/cuvane/cuvane/api"

// WithAddress returns a copy of w with another address. The tests' cluster has no Base wallets.
func (w *Wallet) WithAddress(address api.Address) *Wallet {
	copied := *w
	copied.address = address
	return &copied
}

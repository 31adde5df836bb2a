package server

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// renewAddressProofs gives each of wallets that is not reshared yet a proof of the newest key epoch, because clients accept no
// other. It returns a copy if it changes any, and false if no three operators have signed in time.
func (s *Server) renewAddressProofs(c *call, wallets []api.Wallet) (_ []api.Wallet, isComplete bool) {
	if len(wallets) == 0 {
		return wallets, true
	}
	epoch := api.KeyEpoch(len(s.config.Backend.ListSuccessors()))
	isStale := func(w api.Wallet) bool { return w.Address != api.Address{} && w.Proof.Epoch < epoch }
	if !slices.ContainsFunc(wallets, isStale) {
		return wallets, true
	}
	wallets = slices.Clone(wallets)
	results, staleCount := make(chan error, len(wallets)), 0
	for i := range wallets {
		if w := &wallets[i]; isStale(*w) {
			staleCount++
			s.config.Backend.CollectReceipt(c.shard, receipt.NewAddressLeaf(c.business, w), func(signed *api.Receipt, err error) {
				if err == nil {
					w.Proof = api.AddressProof{Epoch: signed.Epoch, Path: signed.Path, Signatures: signed.Signatures}
				}
				results <- err
			})
		}
	}
	for timeout := time.After(time.Until(c.deadline)); staleCount > 0; staleCount-- {
		select {
		case err := <-results:
			if err != nil {
				return nil, false
			}
		case <-timeout:
			return nil, false
		}
	}
	return wallets, true
}

// renewProofsInResult is renewAddressProofs for the result of any read.
func (s *Server) renewProofsInResult(c *call, result any) (_ any, isComplete bool) {
	switch value := result.(type) {
	case *api.Wallet:
		wallets, isComplete := s.renewAddressProofs(c, []api.Wallet{*value})
		if !isComplete {
			return nil, false
		}
		return &wallets[0], true
	case api.Page[api.Wallet]:
		value.Items, isComplete = s.renewAddressProofs(c, value.Items)
		return value, isComplete
	}
	return result, true
}

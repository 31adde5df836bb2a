package server

import (
	"slices"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/receipt"
)

// renewAddressProofs gives each of wallets that is not reshared yet a proof of the newest key epoch, because clients accept no
// other. It returns a copy if it changes any, and false if no three operators have signed in time.
func (s *Server) renewAddressProofs(c *call, wallets []api.Wallet) (_ []api.Wallet, isComplete bool) {
	if len(wallets) == 0 {
		return wallets, true
	}
	manifests := s.config.Backend.GetManifests()
	epoch := manifests.GetNewest().Epoch
	isStale := func(w api.Wallet) bool { return w.Address != api.Address{} && w.Proof.Epoch < epoch }
	if !slices.ContainsFunc(wallets, isStale) {
		return wallets, true
	}
	wallets = slices.Clone(wallets)
	results, staleCount := make(chan bool, len(wallets)), 0
	for i := range wallets {
		if w := &wallets[i]; isStale(*w) {
			staleCount++
			leaf, proof := receipt.NewAddressLeaf(c.business, w, manifests)
			s.config.Backend.CollectReceipt(c.shard, leaf, func(signed *api.Receipt, err error) {
				isSigned := err == nil && signed.Epoch == epoch
				if isSigned {
					proof.Path, proof.Signatures = signed.Path, signed.Signatures
					w.Proof, w.UnconfirmedOperators = proof, cluster.SelectOperators(proof.Holders).ListMissingNumbers()
				}
				results <- isSigned
			})
		}
	}
	for timeout := time.After(time.Until(c.deadline)); staleCount > 0; staleCount-- {
		select {
		case isSigned := <-results:
			if !isSigned {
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

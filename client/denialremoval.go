package client

import (
	"context"
	"slices"
	"sync"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

func isSolanaAddress(address api.Address) bool { return address.Chain == api.ChainSolana }

// checkRemoval returns an error if shard would still deny a removed address, through an entry that the change does not name.
func (d *denialChange) checkRemoval(ctx context.Context, shard cluster.Shard, summary *api.DeniedPayees) error {
	if !slices.ContainsFunc(d.removed, isSolanaAddress) {
		return nil
	}
	current, err := d.fetchList(ctx, shard, summary)
	if err != nil {
		return err
	}
	check, _ := d.removalChecks.LoadOrStore(current, sync.OnceValue(func() error {
		return checkCounterparts(d.client.manifest.Solana, denylist.New(d.removed), current.Apply(nil, slices.Concat(d.removed, d.added)))
	}))
	return check.(func() error)()
}

func checkCounterparts(network cluster.SolanaNetwork, removed, remaining *denylist.List) error {
	accounts := solana.NewForNetwork(network)
	for _, owner := range slices.Concat(removed.ListAddresses(), remaining.ListAddresses()) {
		if !isSolanaAddress(owner) {
			continue
		}
		account := api.Address{Chain: api.ChainSolana, Bytes: accounts.DeriveAccount(owner)}
		if removed.Contains(owner) && remaining.Contains(account) || remaining.Contains(owner) && removed.Contains(account) {
			return api.NewProblem(api.ProblemInvalidRequest, "%s is the USDC account of %s, and either denies the other, so nothing was removed: pass both", account, owner)
		}
	}
	return nil
}

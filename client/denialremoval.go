package client

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/policy/denylist"
)

// removalCheckTimeout bounds how long a shard that is down delays a removal on the others.
const removalCheckTimeout = 2 * time.Second

func isSolanaAddress(address api.Address) bool { return address.Chain == api.ChainSolana }

// checkRemovalOnAllShards lets any shard's list reject the removal before another shard applies it. A shard that gives no
// answer here is checked before its own change.
func (d *denialChange) checkRemovalOnAllShards(ctx context.Context) error {
	if !slices.ContainsFunc(d.removed, isSolanaAddress) {
		return nil
	}
	summaryContext, cancel := context.WithTimeout(ctx, removalCheckTimeout)
	defer cancel()
	return d.client.runOnAllShards(func(shard cluster.Shard) error {
		if summary, err := d.fetchSummary(summaryContext, shard); err == nil {
			if err := d.checkRemoval(ctx, shard, summary); getProblemCode(err) == api.ProblemInvalidRequest {
				return err
			}
		}
		return nil
	})
}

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
			return api.NewProblem(api.ProblemInvalidRequest, "%s is the USDC account of %s, and either denies the other: pass both", account, owner)
		}
	}
	return nil
}

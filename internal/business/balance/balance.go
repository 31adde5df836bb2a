// Package balance reads wallets' USDC balances from a user's RPC servers. The cluster reads no chain.
// A balance that could not be read is unknown, and never zero.
package balance

import (
	"context"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// maxConcurrentBatches stays below the calls a second that providers' free plans allow.
const maxConcurrentBatches = 8

// Balance is the result of one read.
type Balance struct {
	// Amount is nil if the balance is unknown, and Error then names the cause.
	Amount *api.Amount `json:"balance"`
	Error  string      `json:"balance_error,omitzero"`
	// Block is the block or slot that Amount is from. It may not be finalized.
	Block uint64 `json:"-"`
}

// IsBelow reports whether the balance is known, and less than limit.
func (b Balance) IsBelow(limit api.Amount) bool { return b.Amount != nil && *b.Amount < limit }

type server struct {
	rpc *chainrpc.Client
	// isChecked says that the server has the cluster's network. Another network would report every balance as zero.
	isChecked atomic.Bool
}

// Reader is safe for concurrent use. A nil Reader has no servers.
type Reader struct {
	manifest *cluster.Manifest
	servers  map[api.Chain]*server
}

// NewReader makes no call. A chain without a URL has only unknown balances.
func NewReader(manifest *cluster.Manifest, urls map[api.Chain]string) *Reader {
	reader := &Reader{manifest, make(map[api.Chain]*server)}
	for chain, url := range urls {
		if url != "" {
			reader.servers[chain] = &server{rpc: chainrpc.New(url)}
		}
	}
	return reader
}

// GetManifest returns the manifest that names the networks.
func (r *Reader) GetManifest() *cluster.Manifest { return r.manifest }

// ConnectServer returns the client of chain's server, once that has shown that it serves the cluster's network.
func (r *Reader) ConnectServer(ctx context.Context, chain api.Chain) (_ *chainrpc.Client, err error) {
	if r == nil || r.servers[chain] == nil {
		return nil, fmt.Errorf("no RPC URL is set for %s: run `cuvane profile set NAME --%[1]s-rpc-url URL`", chain)
	}
	s := r.servers[chain]
	switch {
	case s.isChecked.Load():
	case chain == api.ChainBase:
		err = s.rpc.CheckChainID(ctx, r.manifest.Base.ChainID)
	default:
		err = s.rpc.CheckGenesisHash(ctx, r.manifest.Solana)
	}
	if err != nil {
		return nil, fmt.Errorf("the %s RPC server: %w", chain, err)
	}
	s.isChecked.Store(true)
	return s.rpc, nil
}

// FetchBalance is FetchBalances for one owner.
func (r *Reader) FetchBalance(ctx context.Context, owner api.Address) Balance {
	return r.FetchBalances(ctx, []api.Address{owner})[0]
}

// FetchWalletBalances is FetchBalances for the addresses of wallets.
func (r *Reader) FetchWalletBalances(ctx context.Context, wallets []api.Wallet) []Balance {
	owners := make([]api.Address, len(wallets))
	for i := range wallets {
		owners[i] = wallets[i].Address
	}
	return r.FetchBalances(ctx, owners)
}

// FetchBalances returns the recent balance of each of owners, which may be on either chain. A failed call makes only
// the balances of its batch unknown.
func (r *Reader) FetchBalances(ctx context.Context, owners []api.Address) []Balance {
	balances, indexesByChain := make([]Balance, len(owners)), make(map[api.Chain][]int)
	for i, owner := range owners {
		if owner.Chain.AddressSize() == 0 {
			balances[i].Error = "the wallet has no confirmed address"
		} else {
			indexesByChain[owner.Chain] = append(indexesByChain[owner.Chain], i)
		}
	}
	var chains errgroup.Group
	for chain, indexes := range indexesByChain {
		chains.Go(func() error {
			r.fillBalances(ctx, chain, owners, indexes, balances)
			return nil
		})
	}
	_ = chains.Wait() // The errors are in balances.
	return balances
}

// fillBalances sets the elements of balances at indexes, whose owners are on chain.
func (r *Reader) fillBalances(ctx context.Context, chain api.Chain, owners []api.Address, indexes []int, balances []Balance) {
	rpc, err := r.ConnectServer(ctx, chain)
	if err != nil {
		for _, index := range indexes {
			balances[index].Error = err.Error()
		}
		return
	}
	var batches errgroup.Group
	batches.SetLimit(maxConcurrentBatches)
	for batch := range slices.Chunk(indexes, chainrpc.BalanceBatchSize) {
		batches.Go(func() error {
			batchOwners := make([]api.Address, len(batch))
			for i, index := range batch {
				batchOwners[i] = owners[index]
			}
			amounts, block, err := rpc.FetchUSDCBalances(ctx, r.manifest, batchOwners, chainrpc.SelectRecentBlock(chain))
			for i, index := range batch {
				if err != nil {
					balances[index].Error = fmt.Sprintf("the %s RPC server: %v", chain, err)
				} else {
					balances[index] = Balance{Amount: &amounts[i], Block: block}
				}
			}
			return nil
		})
	}
	_ = batches.Wait() // The errors are in balances.
}

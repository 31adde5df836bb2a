package settlement

import (
	"context"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/business/chainrpc"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// NewChainChecker is like [NewChecker] for one chain, and shares the connections and the rate limit of rpc, and the blocks in cache.
// The result must not get an EIP-1559 transaction.
func NewChainChecker(ctx context.Context, manifest *cluster.Manifest, chain api.Chain, rpc *chainrpc.Client, cache *BlockCache) (_ *Checker, err error) {
	var checker chainChecker
	if chain == api.ChainSolana {
		checker, err = newSolanaChecker(ctx, rpc, manifest.Solana, cache)
	} else {
		checker, err = newBaseChecker(ctx, rpc, manifest.Base, nil)
	}
	return &Checker{map[api.Chain]chainChecker{chain: checker}}, err
}

// GetEvidenceBlock follows CheckTransfer. It returns a finalized block or slot that is no earlier than that of the
// transaction in a final result.
func (c *Checker) GetEvidenceBlock(transfer *Transfer) uint64 {
	return c.chains[transfer.Wallet.Chain].getEvidenceBlock(transfer)
}

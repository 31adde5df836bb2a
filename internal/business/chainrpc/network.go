package chainrpc

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/internal/core/chain/solana"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// CheckGenesisHash returns an error unless the server serves the given Solana network.
func (c *Client) CheckGenesisHash(ctx context.Context, network cluster.SolanaNetwork) error {
	return c.compareGenesisHash(ctx, network, false)
}

// CheckBlockhashSource is CheckGenesisHash, but also accepts a local validator, whose genesis hash is of no public network.
func (c *Client) CheckBlockhashSource(ctx context.Context, network cluster.SolanaNetwork) error {
	return c.compareGenesisHash(ctx, network, true)
}

func (c *Client) compareGenesisHash(ctx context.Context, network cluster.SolanaNetwork, allowsLocal bool) error {
	genesisHash, err := Call[string](ctx, c, "getGenesisHash")
	if err != nil {
		return err
	}
	return solana.CheckGenesisHash(network, genesisHash, allowsLocal)
}

// CheckChainID returns an error unless the server serves the EVM chain with the expected ID.
func (c *Client) CheckChainID(ctx context.Context, expected uint64) error {
	chainID, err := Call[hexutil.Uint64](ctx, c, "eth_chainId")
	if err == nil && uint64(chainID) != expected {
		return fmt.Errorf("the server has another network than the cluster's: chain ID is %d, expected %d", uint64(chainID), expected)
	}
	return err
}

package chainrpc

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

var genesisHashes = map[cluster.SolanaNetwork]string{
	cluster.SolanaMainnet: "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d",
	cluster.SolanaDevnet:  "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG",
}

// testnetGenesisHash is that of Solana's third public network, which no cluster signs for.
const testnetGenesisHash = "4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY"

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
	isPublic := genesisHash == testnetGenesisHash || slices.Contains(slices.Collect(maps.Values(genesisHashes)), genesisHash)
	if err == nil && genesisHash != genesisHashes[network] && (isPublic || !allowsLocal) {
		return fmt.Errorf("the server has another network than the cluster's: genesis hash is %.50q, expected %q", genesisHash, genesisHashes[network])
	}
	return err
}

// CheckChainID returns an error unless the server serves the EVM chain with the expected ID.
func (c *Client) CheckChainID(ctx context.Context, expected uint64) error {
	chainID, err := Call[hexutil.Uint64](ctx, c, "eth_chainId")
	if err == nil && uint64(chainID) != expected {
		return fmt.Errorf("the server has another network than the cluster's: chain ID is %d, expected %d", uint64(chainID), expected)
	}
	return err
}

package chainrpc

import (
	"context"
	"fmt"

	"github.com/ethereum/go-ethereum/common/hexutil"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

var genesisHashes = map[cluster.SolanaNetwork]string{
	cluster.SolanaMainnet: "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d",
	cluster.SolanaDevnet:  "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG",
}

// CheckGenesisHash returns an error unless the server serves the given Solana network.
func (c *Client) CheckGenesisHash(ctx context.Context, network cluster.SolanaNetwork) error {
	genesisHash, err := Call[string](ctx, c, "getGenesisHash")
	if err == nil && genesisHash != genesisHashes[network] {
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

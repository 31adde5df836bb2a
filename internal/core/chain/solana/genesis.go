package solana

import (
	"fmt"

	"github.com/cuvane/cuvane/internal/core/cluster"
)

const (
	mainnetGenesisHash = "5eykt4UsFv8P8NJdTREpY1vzqKqZKvdpKuc147dw2N9d"
	devnetGenesisHash  = "EtWTRABZaYq6iMfeYKouRu166VU2xqa1wcaWoxPkrZBG"
	// testnetGenesisHash is that of Solana's third public network, which no cluster signs for.
	testnetGenesisHash = "4uhcVJyU9pJkvQyS88uRDiswHXSCkY3zQawwpjk2NsNY"
)

// CheckGenesisHash returns an error unless a server's genesisHash is that of network. With allowsLocal it also accepts a
// local validator, whose genesis hash is of no public network.
func CheckGenesisHash(network cluster.SolanaNetwork, genesisHash string, allowsLocal bool) error {
	expected := mainnetGenesisHash
	if network == cluster.SolanaDevnet {
		expected = devnetGenesisHash
	}
	isPublic := genesisHash == mainnetGenesisHash || genesisHash == devnetGenesisHash || genesisHash == testnetGenesisHash
	if genesisHash != expected && (isPublic || !allowsLocal) {
		return fmt.Errorf("the server has another network than the cluster's: genesis hash is %.50q, expected %q", genesisHash, expected)
	}
	return nil
}

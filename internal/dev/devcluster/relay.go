package devcluster

import (
	"math"

	"github.com/google/renameio/v2"
	"github.com/pelletier/go-toml/v2"
)

// RelayPath is where the mock chain's process serves the relay of a development cluster.
const RelayPath = "/relay"

// writeRelayConfig configures a relay that sends to the mock chain, without a limit on fees.
func writeRelayConfig(path string, description *Description) error {
	var urls []string
	for _, node := range description.Nodes {
		urls = append(urls, node.URL)
	}
	settings := map[string]any{"cluster_id": description.ClusterID, "urls": urls, "ca_file": description.CAFile, "data_dir": "relay-data"}
	for _, chain := range []string{"solana", "base"} {
		settings[chain] = map[string]any{"rpc_url": description.VerifierURL + "/" + chain, "daily_budget": int64(math.MaxInt64)}
	}
	data, err := toml.Marshal(settings)
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, data, 0o644)
}

package devcluster

import (
	"fmt"
	"os"
	"path/filepath"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/google/renameio/v2"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
)

// Description is the content of dev.json: what a client needs to use a cluster.
type Description struct {
	ClusterID       api.Hash `json:"cluster_id"`
	CAFile          string   `json:"ca_file"`
	PlatformKeyFile string   `json:"platform_key_file"`
	ManifestFile    string   `json:"manifest_file,omitempty"`
	VerifierURL     string   `json:"verifier_url"`
	RelayURL        string   `json:"relay_url,omitempty"`
	SellerURL       string   `json:"seller_url,omitempty"`
	// Nodes lists node 1 of operators 1 to 5, then node 2 of each, and so on.
	Nodes []Node `json:"nodes"`
}

// Node describes one node of a cluster.
type Node struct {
	Operator cluster.Operator `json:"operator"`
	Number   uint8            `json:"node"`
	URL      string           `json:"url"`
	// PID is that of the node's latest process, or 0 if none was started.
	PID         int    `json:"pid"`
	ConfigFile  string `json:"config_file"`
	DataDir     string `json:"data_dir"`
	AnchorFile  string `json:"anchor_file,omitempty"`
	LogFile     string `json:"log_file,omitempty"`
	PeerAddress string `json:"peer_address,omitempty"`
	MetricsURL  string `json:"metrics_url,omitempty"`
}

// GetID returns the node's ID.
func (n Node) GetID() cluster.NodeID { return cluster.NewNodeID(n.Operator, max(n.Number, 1)) }

// LoadDescription reads a file in the form of dev.json and ignores unknown fields. Relative paths
// of the CA, the platform key and the manifest are relative to the file.
func LoadDescription(path string) (*Description, error) {
	var description Description
	if err := readJSON(path, &description); err != nil {
		return nil, err
	}
	if description.ClusterID == (api.Hash{}) || len(description.Nodes) == 0 {
		return nil, fmt.Errorf("%s: cluster_id and nodes are required", path)
	}
	for _, file := range []*string{&description.CAFile, &description.PlatformKeyFile, &description.ManifestFile} {
		if *file != "" && !filepath.IsAbs(*file) {
			*file = filepath.Join(filepath.Dir(path), *file)
		}
	}
	return &description, nil
}

func readJSON(path string, value any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, value); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}

// writeJSON is atomic, because scripts poll for dev.json.
func writeJSON(path string, value any) error {
	data, err := json.Marshal(value, jsontext.WithIndent("  "))
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(data, '\n'), 0o644)
}

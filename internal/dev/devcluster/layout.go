package devcluster

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"path/filepath"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/dev/mockchain/chainapi"
	"github.com/cuvane/cuvane/internal/node/config"
)

// Names in a cluster's directory. Each operator also has a subdirectory.
const (
	descriptionName = "dev.json"
	layoutName      = "layout.json"
	lockName        = ".lock"
	manifestName    = "manifest.json"
	caName          = "ca.pem"
	platformKeyName = "platform.key"
	relayConfigName = "relay.toml"
	verifierLogName = "verifier.log"

	layoutVersion = 1
)

// layout holds what the manifest and the configuration files do not. Its file is written last, and
// so marks a complete cluster.
type layout struct {
	Version          int    `json:"version"`
	NodesPerOperator int    `json:"nodes_per_operator"`
	VerifierAddress  string `json:"verifier_address"`
	// IsRemote is set for a cluster that was created for other hosts.
	IsRemote bool `json:"remote"`
}

func (l layout) listNodeIDs() []cluster.NodeID {
	var ids []cluster.NodeID
	for number := 1; number <= l.NodesPerOperator; number++ {
		for operator := range cluster.AllOperators.All() {
			ids = append(ids, cluster.NewNodeID(operator, uint8(number)))
		}
	}
	return ids
}

// directory is the absolute path of a cluster's directory.
type directory string

func (d directory) getPath(name string) string { return filepath.Join(string(d), name) }

func (d directory) getOperatorPath(operator cluster.Operator, name string) string {
	return filepath.Join(string(d), fmt.Sprintf("operator-%d", operator), name)
}

func (d directory) getNodePath(id cluster.NodeID, suffix string) string {
	return d.getOperatorPath(id.Operator(), formatNodeFileName(id, suffix))
}

func formatNodeFileName(id cluster.NodeID, suffix string) string {
	return fmt.Sprintf("node-%d%s", id.Number(), suffix)
}

// describe builds the description from the files on disk, which a user may have edited.
func (d directory) describe(layout layout) (*Description, error) {
	manifest, err := config.LoadManifest(d.getPath(manifestName))
	if err != nil {
		return nil, err
	}
	description := &Description{
		ClusterID:       api.Hash(manifest.ComputeClusterID()),
		CAFile:          d.getPath(caName),
		PlatformKeyFile: d.getPath(platformKeyName),
		ManifestFile:    d.getPath(manifestName),
		VerifierURL:     "http://" + layout.VerifierAddress,
		RelayURL:        "http://" + layout.VerifierAddress + RelayPath,
		SellerURL:       "http://" + layout.VerifierAddress + chainapi.SellerPath,
	}
	for _, id := range layout.listNodeIDs() {
		node := Node{Operator: id.Operator(), Number: id.Number(), ConfigFile: d.getNodePath(id, ".toml"), LogFile: d.getNodePath(id, ".log")}
		settings, err := config.Load(node.ConfigFile)
		if err != nil {
			return nil, err
		}
		node.URL, node.PeerAddress = settings.APIURL, settings.PeerAddress
		node.DataDir, node.AnchorFile = settings.DataDir, settings.AnchorFile
		if host, port, err := net.SplitHostPort(settings.MetricsListen); err == nil {
			apiURL, _ := url.Parse(settings.APIURL) // Load has validated it.
			node.MetricsURL = "http://" + net.JoinHostPort(cmp.Or(host, apiURL.Hostname()), port)
		}
		description.Nodes = append(description.Nodes, node)
	}
	return description, nil
}

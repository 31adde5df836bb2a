package epoch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"

	"github.com/cuvane/cuvane/api"
	"github.com/cuvane/cuvane/client"
	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
	"github.com/cuvane/cuvane/internal/operator/health"
)

// OwnNode holds the arguments of a command that runs on the machine of a node.
type OwnNode struct {
	Node *config.Node
	// Client reaches that node.
	Client client.Config
	// KeyBackup is a copy of the operator's new key file.
	KeyBackup string
}

// loadCurrentKeyring requires the operator's key of the newest epoch.
func (o *OwnNode) loadCurrentKeyring() (*config.Keyring, error) {
	keyring, err := o.Node.LoadKeyring()
	if err == nil && !keyring.Credentials.IsCurrent() {
		return nil, fmt.Errorf("no file beside key_file = %q has the key of operator %d in the current key epoch, %d",
			o.Node.KeyFile, keyring.Store.GetOperator(), keyring.Credentials.Manifests.GetNewest().Epoch)
	}
	return keyring, err
}

// loadKeyBackup requires a second copy of the operator's key in manifest.
func (o *OwnNode) loadKeyBackup(keyring *config.Keyring, manifest *cluster.Manifest) (*keyfile.Keys, error) {
	passphrase, err := o.Node.ReadPassphrase()
	if err != nil {
		return nil, err
	}
	keys, err := keyfile.Load(o.KeyBackup, passphrase)
	if err != nil {
		return nil, fmt.Errorf("--key-backup: %w", err)
	}
	if operator := keyring.Store.GetOperator(); keys.Operator != operator || keys.CheckManifest(manifest) != nil {
		return nil, fmt.Errorf("--key-backup %s has the identity key %x: expected the new key %x", o.KeyBackup, keys.Identity.Public(), manifest.Operators[operator-1].IdentityKey)
	}
	if info, err := os.Stat(o.KeyBackup); err != nil || keyring.IsLoadedFile(info) {
		return nil, cmp.Or(err, fmt.Errorf("--key-backup %s is the file that the node uses: expected a copy on other storage", o.KeyBackup))
	}
	return keys, nil
}

// collectReport returns the statuses of a cluster whose newest manifest has storedHash. The list of nodes is that of the
// operator's own node, so no other operator can answer for them.
func (o *OwnNode) collectReport(ctx context.Context, storedHash api.Hash) (*health.Report, error) {
	c, err := client.Connect(ctx, o.Client)
	if err != nil {
		return nil, fmt.Errorf("the node must be running at api_url = %q: %w", o.Node.APIURL, err)
	}
	defer c.Close()
	if c.GetManifestHash() != storedHash {
		return nil, fmt.Errorf("the cluster has manifest %s, but this node has stored %s: wait until it is ready", c.GetManifestHash(), storedHash)
	}
	caller, description := newNodeCaller(&o.Client, nil, o.Client.Timeout), new(api.Cluster)
	defer caller.CloseIdleConnections()
	if err := caller.callNode(ctx, "GET", o.Node.APIURL, "/v1/cluster", nil, description); err != nil {
		return nil, err
	}
	return health.CollectFrom(ctx, c, description)
}

// explainMissingVoters adds a line for each unreachable node to err. A rejected certificate comes first, because its node may be a voter.
func explainMissingVoters(report *health.Report, err error) error {
	lines := []error{err}
	var rejected []string
	for _, node := range report.Nodes {
		if node.Status == nil {
			lines = append(lines, fmt.Errorf("node %s is unreachable: %s", node.GetName(), node.Error))
		}
		if strings.Contains(node.Error, "x509:") {
			rejected = append(rejected, node.GetName())
		}
	}
	if rejected != nil {
		lines = slices.Insert(lines, 0, fmt.Errorf("the TLS certificates of nodes %v do not verify: if their operators use private CAs, pass those with --ca-file", rejected))
	}
	return errors.Join(lines...)
}

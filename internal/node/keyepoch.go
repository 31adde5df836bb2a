package node

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/secrets"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/storage"
)

const (
	keyFilePollInterval = 500 * time.Millisecond
	// JoiningEpochFile is the file in data_dir with the key epoch in which the data's operator joined. It is absent for epoch 0.
	JoiningEpochFile = "joining-epoch"
)

// loadKeyring refuses a node that has neither seeds nor a later epoch's key, and so could never open a seal.
func (n *Node) loadKeyring() (err error) {
	if n.keyring, err = n.settings.LoadKeyring(); err != nil {
		return err
	}
	credentials := n.keyring.Credentials
	n.manifest, n.clusterID = credentials.Manifests.GetFirst(), credentials.Manifests.GetClusterID()
	n.id = cluster.NewNodeID(n.keyring.Store.GetOperator(), n.settings.NodeNumber)
	if credentials.Manifest.Epoch == 0 && n.keyring.Store.FindKeyFile(n.manifest).Seeds == nil {
		return fmt.Errorf("key_file = %q has no mask seeds: for a new cluster, run `cuvane operator init` first; "+
			"if the cluster exists, restore a copy of the key file from after that command", n.settings.KeyFile)
	}
	return nil
}

func (n *Node) loadNewKeyFiles(context.Context) error {
	paths, problems := n.keyring.LoadNewFiles()
	n.logKeyFileProblems(problems)
	if len(paths) > 0 {
		n.logger.Info("loaded key files", "paths", paths)
		n.set.Activate(n.set.GetCredentials().Manifests)
	}
	return nil
}

func (n *Node) logKeyFileProblems(problems []error) {
	for _, problem := range problems {
		n.logger.Warn("skipped a file beside key_file", "error", problem)
	}
}

func (n *Node) saveManifests(manifests *cluster.ManifestChain) error {
	err := n.settings.SaveManifestChain(manifests)
	if err != nil {
		n.fail(fmt.Errorf("store the certificate of key epoch %d: %w", manifests.GetNewest().Epoch, err))
	}
	return err
}

// checkCredentials returns nil if the node has its operator's key in the newest manifest.
func (n *Node) checkCredentials() error {
	credentials := n.set.GetCredentials()
	switch newest := credentials.Manifests.GetNewest(); {
	case credentials.HasDeparted():
		return fmt.Errorf("this operator is not part of key epoch %d: stop the node once all shards have switched, "+
			"and keep its key files until all have retired the earlier epochs", newest.Epoch)
	case !credentials.IsCurrent() && n.keyring.AwaitsPassphrase():
		return fmt.Errorf("key epoch %d needs the key file with identity key %x, and passphrase_file or passphrase_command does not decrypt "+
			"a file beside key_file: see the log", newest.Epoch, newest.Operators[n.id.Operator()-1].IdentityKey)
	case !credentials.IsCurrent():
		return fmt.Errorf("key epoch %d needs the key file with identity key %x: put it beside key_file, under that name with a final number such as .%d",
			newest.Epoch, newest.Operators[n.id.Operator()-1].IdentityKey, newest.Epoch+1)
	}
	return nil
}

// ClaimDataDirectory returns an error if store has the replicas of another holder of the operator's slot. A newcomer would
// vote under their IDs, which its predecessor may still use (K7).
func ClaimDataDirectory(settings *config.Node, store *storage.Store, credentials *secrets.Credentials) error {
	path, own := filepath.Join(settings.DataDir, JoiningEpochFile), fmt.Sprint(credentials.GetJoiningEpoch())
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		content, err = []byte("0"), nil
	}
	switch stored := strings.TrimSpace(string(content)); {
	case err != nil || stored == own:
		return err
	case len(store.ListShards()) > 0:
		return fmt.Errorf("data_dir = %q has the replicas of the operator that joined in key epoch %.20s, but key_file is of the one that joined in epoch %s: "+
			"use an empty data_dir and a new anchor_file", settings.DataDir, stored, own)
	}
	return StoreJoiningEpoch(settings, credentials)
}

// StoreJoiningEpoch marks data_dir as that of the holder of credentials.
func StoreJoiningEpoch(settings *config.Node, credentials *secrets.Credentials) error {
	return config.WriteFileDurably(filepath.Join(settings.DataDir, JoiningEpochFile), fmt.Appendln(nil, credentials.GetJoiningEpoch()), 0o600)
}

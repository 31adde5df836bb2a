// Package ceremony creates a cluster. The five operators agree on the ten mask seeds over the
// network, and each then makes its first node a voter of every shard.
//
// The key file records the progress: no seeds, then pending seeds, then seeds. A node runs only in
// the last state. An operator bootstraps only when the other four have just confirmed the seeds,
// which they never do once they have finished. So no copy of a key file, however old, makes an
// operator a voter with an empty log in a cluster that has run.
package ceremony

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/lib/secretinput"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/keyfile"
)

// ErrAlreadyCreated is the error of Run for a key file whose cluster has been created.
var ErrAlreadyCreated = errors.New("the cluster has already been created")

// Options configures Run.
type Options struct {
	// Node is the configuration of the operator's node number 1.
	Node *config.Node
	// Bootstrap writes the first voters to Node's data directory. After an interruption it is
	// called again, unless SkipPeers is set.
	Bootstrap func(*config.Node) error
	// SkipPeers completes a run that was interrupted after it stored the seeds, for the case that
	// the other operators have finished and no longer answer.
	SkipPeers bool
	Logger    *slog.Logger
}

// Run takes this operator's part in creating the cluster and returns the cluster's ID. It waits
// for all four other operators. An interrupted run can be repeated.
func Run(ctx context.Context, options Options) (cluster.ID, error) {
	node := options.Node
	manifest, keys, err := node.LoadCredentials()
	if err != nil {
		return cluster.ID{}, err
	}
	if err := checkPreconditions(options, keys); err != nil {
		return cluster.ID{}, err
	}
	passphrase, err := secretinput.ReadPassphrase(node.PassphraseFile, node.PassphraseCommand)
	if err != nil {
		return cluster.ID{}, err
	}
	keys.ClusterID = manifest.ComputeClusterID()

	if !options.SkipPeers {
		exchange := exchange{agreement: newAgreement(keys, keys.ClusterID), logger: options.Logger}
		exchange.storeSeeds = func(seeds map[cluster.OperatorSet][32]byte) error {
			if keys.PendingSeeds != nil && !maps.EqualFunc(keys.PendingSeeds, seeds, areEqual) {
				return errors.New("the seeds differ from those of the interrupted run: an operator deviates from the protocol")
			}
			if err := options.Bootstrap(node); err != nil {
				return fmt.Errorf("bootstrap: %w", err)
			}
			keys.PendingSeeds = seeds
			return keyfile.Update(node.KeyFile, passphrase, keys)
		}
		if err := exchange.run(ctx, node, manifest); err != nil {
			return cluster.ID{}, explainResumption(err, keys)
		}
	}
	keys.Seeds, keys.PendingSeeds = keys.PendingSeeds, nil
	return keys.ClusterID, keyfile.Update(node.KeyFile, passphrase, keys)
}

func checkPreconditions(options Options, keys *keyfile.Keys) error {
	switch node := options.Node; {
	case keys.Seeds != nil:
		return fmt.Errorf("%w (ID %s): run `cuvane node`, which refills an empty data_dir from the other operators",
			ErrAlreadyCreated, keys.ClusterID)
	case node.NodeNumber != 1:
		return fmt.Errorf("node_number = %d: expected 1; further nodes need only `cuvane node`", node.NodeNumber)
	case options.SkipPeers && keys.PendingSeeds == nil:
		return fmt.Errorf("key_file = %q has no seeds yet, so the other operators are needed", node.KeyFile)
	}
	return nil
}

func explainResumption(err error, keys *keyfile.Keys) error {
	if keys.PendingSeeds == nil {
		return err
	}
	return fmt.Errorf("%w; run this command again, with --skip-peers if another operator's run has finished", err)
}

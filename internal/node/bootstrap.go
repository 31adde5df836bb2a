package node

import (
	"cmp"
	"errors"
	"fmt"
	"log/slog"

	"github.com/cuvane/cuvane/internal/core/cluster"
	"github.com/cuvane/cuvane/internal/core/shard"
	"github.com/cuvane/cuvane/internal/node/config"
	"github.com/cuvane/cuvane/internal/node/connlimit"
	"github.com/cuvane/cuvane/internal/node/storage"
)

func openStore(settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger, onFailure func(error)) (*storage.Store, error) {
	store, err := openConfiguredStore(settings, manifest, storage.Options{Logger: logger, OnFailure: onFailure})
	if errors.Is(err, storage.ErrIncompleteLogs) {
		return nil, fmt.Errorf("%w: finish the recovery with `cuvane operator recover apply`. If `approve` says that none is needed, "+
			"start once with --discard-incomplete, which sets those replicas aside and rebuilds them", err)
	}
	return store, err
}

func discardIncompleteShards(settings *config.Node, manifest *cluster.Manifest, logger *slog.Logger) error {
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return err
	}
	for _, shard := range store.ListIncompleteShards() {
		err = cmp.Or(err, store.QuarantineShard(shard))
	}
	return errors.Join(err, store.Close())
}

// openConfiguredStore completes options with the node's paths and file limit.
func openConfiguredStore(settings *config.Node, manifest *cluster.Manifest, options storage.Options) (*storage.Store, error) {
	descriptors, err := connlimit.ReadBudget()
	if err != nil {
		return nil, err
	}
	options.DataDir, options.AnchorFile, options.MaxStateFiles = settings.DataDir, settings.AnchorFile, descriptors.StateFiles
	options.ArchiveDirectories, options.IndexFilterSize = ListArchiveDirectories(settings), settings.GetIndexFilterBytes()
	return OpenClusterStore(manifest, settings.GetHistoryURL(), options)
}

// VouchForDisk records the operator's statement that a stopped node's data was not restored from a
// backup or an image. The anchor ties it to the current boot, so it cannot cover a later restore.
func VouchForDisk(settings *config.Node, logger *slog.Logger) (err error) {
	keyring, err := settings.LoadKeyring()
	if err != nil {
		return err
	}
	manifest := keyring.Credentials.Manifests.GetFirst()
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenExisting, Logger: logger})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()
	if len(store.ListShards()) == 0 {
		return fmt.Errorf("data_dir = %q holds no replica to vouch for", settings.DataDir)
	}
	return store.ConfirmTrust()
}

// Bootstrap makes an operator's node number 1 a voter in every shard of a new cluster. Only cluster
// creation may call it. It leaves the shards of an interrupted call unchanged, so it can be repeated.
func Bootstrap(settings *config.Node) (err error) {
	if settings.NodeNumber != 1 {
		return fmt.Errorf("node_number is %d, but a cluster is created on each operator's node 1", settings.NodeNumber)
	}
	manifest, keys, err := settings.LoadCredentials()
	if err != nil {
		return err
	}
	store, err := openConfiguredStore(settings, manifest, storage.Options{Mode: storage.OpenOrCreate})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, store.Close()) }()

	if err := store.CreateShards(manifest.ShardCount); err != nil {
		return err
	}
	results := make(chan error, manifest.ShardCount)
	for id := range cluster.Shard(manifest.ShardCount) {
		log, _, err := store.OpenShard(id)
		if err != nil {
			return err
		}
		stored, err := log.Load()
		switch {
		case err != nil:
			return err
		case stored.LastIndex > 1:
			return fmt.Errorf("data_dir = %q holds %d log entries of shard %d: a new cluster needs an empty directory", settings.DataDir, stored.LastIndex, id)
		case stored.Metadata != nil:
			results <- nil
		default:
			log.Append(shard.Bootstrap(keys.Operator), func(err error) { results <- err })
		}
	}
	for range manifest.ShardCount {
		if err := <-results; err != nil {
			return err
		}
	}
	return store.ConfirmTrust()
}
